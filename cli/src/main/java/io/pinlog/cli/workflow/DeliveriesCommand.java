package io.pinlog.cli.workflow;

import io.pinlog.api.Deliveries;
import io.pinlog.api.v1.Delivery;
import io.pinlog.api.v1.ListDeliveriesRequest;
import io.pinlog.api.v1.ListDeliveriesResponse;
import io.pinlog.cli.ClientCommand;
import io.pinlog.cli.TextTable;
import io.pinlog.client.DeliveryClient;
import io.pinlog.client.PinlogClient;
import io.pinlog.server.http.ApiJson;
import io.pinlog.server.http.DeliveryJson;
import java.time.Instant;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "deliveries",
    description = "List the signals between workflows that are pending, or were finally refused.")
final class DeliveriesCommand extends ClientCommand {
  @Option(
      names = "--refused",
      description = "List the refused signals instead of the pending ones.")
  private boolean refused;

  @Option(
      names = "--sender",
      paramLabel = "TYPE[/KEY]",
      description = "Only from this workflow type or workflow.")
  private String sender = "";

  @Option(
      names = "--receiver",
      paramLabel = "TYPE[/KEY]",
      description = "Only to this workflow type or workflow.")
  private String receiver = "";

  @Mixin private PageOptions paging = new PageOptions();

  @Override
  protected void runCommand(PinlogClient client) {
    var request =
        ListDeliveriesRequest.newBuilder()
            .setRefused(refused)
            .setSender(sender)
            .setReceiver(receiver)
            .setCursor(paging.parseCursor())
            .setMaxDeliveryCount(paging.getLimit());
    ListDeliveriesResponse page =
        new DeliveryClient(client).readPages(request.build(), Integer.MAX_VALUE);
    TextTable table =
        new TextTable(
            "SENDER",
            "DELIVERY",
            "RECEIVER",
            "SIGNAL",
            "SCHEMA",
            refused ? "REFUSED" : "SENT",
            "CAUSE");
    for (Delivery delivery : page.getDeliveriesList()) {
      table.addRow(
          delivery.getId().getSenderId(),
          Deliveries.formatId(delivery.getId()),
          delivery.getReceiverId(),
          delivery.getType(),
          delivery.getSchemaVersion(),
          Instant.ofEpochMilli(delivery.getTimeMs()),
          delivery.hasFailure()
              ? delivery.getFailure().getCode() + ": " + delivery.getFailure().getMessage()
              : "");
    }
    printResult(DeliveryJson.formatPage(page), table.toString());
    if (!page.getCursor().isEmpty()) {
      printProgress(
          "More deliveries may match. Continue with --cursor "
              + ApiJson.formatCursor(page.getCursor()));
    }
  }
}
