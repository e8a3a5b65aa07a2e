package io.pinlog.server.http;

import static io.netty.handler.codec.http.HttpMethod.DELETE;
import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.PUT;

import com.fasterxml.jackson.databind.JsonNode;
import io.pinlog.api.v1.SearchIndex;

/** The routes that manage search indexes. */
final class IndexRoutes {
  private IndexRoutes() {}

  static void addRoutes(RouteTable routes) {
    routes.addJsonRoute(GET, "/v1/indexes", IndexRoutes::listIndexes, "type");
    routes.addJsonRoute(PUT, "/v1/indexes/{type}/{name}", IndexRoutes::createIndex);
    routes.addJsonRoute(DELETE, "/v1/indexes/{type}/{name}", IndexRoutes::deleteIndex);
  }

  private static JsonNode listIndexes(HttpCall call) {
    return JsonText.MAPPER
        .createObjectNode()
        .set(
            "indexes",
            ApiJson.formatList(
                call.forwarder().getSearchClient().listIndexes(call.query().getString("type", "")),
                SearchJson::formatIndex));
  }

  private static JsonNode createIndex(HttpCall call) {
    var index =
        SearchIndex.newBuilder()
            .setStreamType(call.getPathValue(1))
            .setName(call.getPathValue(2))
            .addAllFields(call.parseBody("fields").getStrings("fields"));
    return SearchJson.formatIndex(call.forwarder().getSearchClient().createIndex(index.build()));
  }

  private static JsonNode deleteIndex(HttpCall call) {
    call.forwarder().getSearchClient().deleteIndex(call.getPathValue(1), call.getPathValue(2));
    return JsonText.MAPPER.createObjectNode();
  }
}
