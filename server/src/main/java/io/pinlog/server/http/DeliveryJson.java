package io.pinlog.server.http;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.pinlog.api.Deliveries;
import io.pinlog.api.v1.Delivery;
import io.pinlog.api.v1.DeliveryId;
import io.pinlog.api.v1.ListDeliveriesResponse;

/** The JSON forms of deliveries, which the HTTP API and the command line share. */
public final class DeliveryJson {
  private DeliveryJson() {}

  public static ObjectNode formatPage(ListDeliveriesResponse page) {
    ObjectNode json = JsonNodeFactory.instance.objectNode();
    json.set(
        "deliveries", ApiJson.formatList(page.getDeliveriesList(), DeliveryJson::formatDelivery));
    return json.put(
        "cursor", page.getCursor().isEmpty() ? null : ApiJson.formatCursor(page.getCursor()));
  }

  public static ObjectNode formatDelivery(Delivery delivery) {
    ObjectNode json =
        formatId(delivery.getId())
            .put("receiver", delivery.getReceiverId())
            .put("type", delivery.getType())
            .put("schemaVersion", delivery.getSchemaVersion())
            .put("status", delivery.getStatus().name().replace("DELIVERY_", ""))
            .put("timeMs", delivery.getTimeMs());
    return delivery.hasFailure()
        ? json.set("failure", ApiJson.formatFailure(delivery.getFailure()))
        : json;
  }

  static ObjectNode formatId(DeliveryId id) {
    return JsonNodeFactory.instance
        .objectNode()
        .put("sender", id.getSenderId())
        .put("deliveryId", Deliveries.formatId(id));
  }
}
