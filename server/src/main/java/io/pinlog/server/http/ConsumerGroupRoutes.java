package io.pinlog.server.http;

import static io.netty.handler.codec.http.HttpMethod.DELETE;
import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.POST;
import static io.netty.handler.codec.http.HttpMethod.PUT;

import com.fasterxml.jackson.databind.JsonNode;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.BatchRequest;
import io.pinlog.api.v1.ConsumerGroup;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.PollGroupRequest;
import io.pinlog.client.ConsumerGroupClient;
import io.pinlog.client.GroupConsumer;
import java.util.function.BiConsumer;

/** The routes that manage and consume consumer groups. */
final class ConsumerGroupRoutes {
  private static final String PATH = "/v1/consumer-groups/{name}";

  private ConsumerGroupRoutes() {}

  static void addRoutes(RouteTable routes) {
    routes.addJsonRoute(
        GET,
        "/v1/consumer-groups",
        call -> ConsumerGroupJson.formatGroups(getClient(call).listGroups()));
    routes.addJsonRoute(
        GET,
        PATH,
        call -> ConsumerGroupJson.formatGroup(getClient(call).getGroup(call.getPathValue(1))));
    routes.addJsonRoute(PUT, PATH, ConsumerGroupRoutes::putGroup);
    routes.addJsonRoute(DELETE, PATH, ConsumerGroupRoutes::deleteGroup);
    routes.addJsonRoute(POST, PATH + "/poll", ConsumerGroupRoutes::pollBatch, "waitMs");
    routes.addJsonRoute(
        POST, PATH + "/ack", call -> updateBatch(call, GroupConsumer::acknowledgeBatch));
    routes.addJsonRoute(
        POST, PATH + "/extend", call -> updateBatch(call, GroupConsumer::extendBatch));
    routes.addJsonRoute(
        POST, PATH + "/release", call -> updateBatch(call, GroupConsumer::releaseBatch));
  }

  private static JsonNode putGroup(HttpCall call) {
    InputFields body = call.parseBody("types", "from", "ackTimeoutMs", "holdsDeletions");
    ConsumerGroup.Builder group =
        ConsumerGroup.newBuilder()
            .setName(call.getPathValue(1))
            .addAllStreamTypes(body.getStrings("types"))
            .setFromLatest(StreamRoutes.isFromLatest(body))
            .setAckTimeoutMs(body.getInt("ackTimeoutMs", 0));
    if (body.hasField("holdsDeletions")) {
      group.setHoldsDeletions(body.getFlag("holdsDeletions"));
    }
    return ConsumerGroupJson.formatGroup(getClient(call).putGroup(group.build()));
  }

  private static JsonNode deleteGroup(HttpCall call) {
    getClient(call).deleteGroup(call.getPathValue(1));
    return JsonText.MAPPER.createObjectNode();
  }

  private static JsonNode pollBatch(HttpCall call) {
    InputFields body = call.parseBody("limit", "waitMs", "upcast");
    if (body.hasField("waitMs") && call.query().hasField("waitMs")) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT, "Expected waitMs in the query or in the body, found both");
    }
    PollGroupRequest request =
        PollGroupRequest.newBuilder()
            .setName(call.getPathValue(1))
            .setMaxRecordCount(body.getInt("limit", 0))
            .setWaitMs(body.getInt("waitMs", call.query().getInt("waitMs", 0)))
            .setUpcast(body.getFlag("upcast"))
            .build();
    return ConsumerGroupJson.formatBatch(
        call.forwarder().getGroupConsumers().pollBatch(request, call.isAbandoned()));
  }

  private static JsonNode updateBatch(HttpCall call, BiConsumer<GroupConsumer, String> update) {
    BatchRequest request =
        BatchRequest.newBuilder()
            .setName(call.getPathValue(1))
            .setReceipt(call.parseBody("receipt").getString("receipt"))
            .build();
    return ApiJson.formatMessage(call.forwarder().getGroupConsumers().updateBatch(request, update));
  }

  private static ConsumerGroupClient getClient(HttpCall call) {
    return call.forwarder().getGroupConsumers().getClient();
  }
}
