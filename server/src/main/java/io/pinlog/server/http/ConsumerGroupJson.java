package io.pinlog.server.http;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.pinlog.api.v1.ConsumerBatch;
import io.pinlog.api.v1.ConsumerGroup;
import io.pinlog.api.v1.ConsumerGroupStatus;
import java.util.List;

/** The JSON forms of consumer groups, which the HTTP API and the command line share. */
public final class ConsumerGroupJson {
  private ConsumerGroupJson() {}

  public static ObjectNode formatGroups(List<ConsumerGroupStatus> statuses) {
    return JsonText.MAPPER
        .createObjectNode()
        .set("groups", ApiJson.formatList(statuses, ConsumerGroupJson::formatGroup));
  }

  public static ObjectNode formatGroup(ConsumerGroupStatus status) {
    ConsumerGroup group = status.getGroup();
    ObjectNode json = JsonText.MAPPER.createObjectNode().put("name", group.getName());
    json.set("types", ApiJson.formatList(group.getStreamTypesList(), TextNode::valueOf));
    json.set(
        "unknownTypes", ApiJson.formatList(status.getUnknownStreamTypesList(), TextNode::valueOf));
    return json.put("from", group.getFromLatest() ? "latest" : "earliest")
        .put("ackTimeoutMs", group.getAckTimeoutMs())
        .put("holdsDeletions", group.getHoldsDeletions())
        .put("lagMs", status.getLagMs())
        .put("pendingPartitionCount", status.getPendingPartitionCount())
        .put("leasedPartitionCount", status.getLeasedPartitionCount())
        .put("absentPartitionCount", status.getAbsentPartitionCount())
        .put("problem", status.getProblem());
  }

  public static ObjectNode formatBatch(ConsumerBatch batch) {
    ObjectNode json = JsonText.MAPPER.createObjectNode();
    json.set("changes", ApiJson.formatList(batch.getChangesList(), ApiJson::formatChange));
    return json.put("receipt", batch.getReceipt().isEmpty() ? null : batch.getReceipt())
        .put("attempt", batch.getAttempt());
  }
}
