package io.pinlog.cli.workflow;

import io.pinlog.api.Deliveries;
import io.pinlog.api.v1.Delivery;
import io.pinlog.api.v1.FailDeliveryRequest;
import io.pinlog.cli.ClientCommand;
import io.pinlog.client.DeliveryClient;
import io.pinlog.client.Futures;
import io.pinlog.client.PinlogClient;
import io.pinlog.server.http.DeliveryJson;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "fail-delivery",
    description =
        "Finally refuse a pending signal between workflows, so that later ones can proceed.")
final class FailDeliveryCommand extends ClientCommand {
  @Parameters(
      index = "0",
      paramLabel = "SENDER",
      description = "The sending workflow, as TYPE/KEY.")
  private String senderId = "";

  @Parameters(
      index = "1",
      paramLabel = "DELIVERY",
      description = "POSITION:INDEX, as `pinlog workflow deliveries` shows it.")
  private String deliveryId = "";

  @Option(
      names = "--reason",
      paramLabel = "TEXT",
      description = "A reason to store with the refusal.")
  private String reason = "";

  @Option(
      names = "--request-id",
      paramLabel = "ID",
      description = "Makes a refusal final for every attempt with this ID.")
  private String requestId = "";

  @Override
  protected void runCommand(PinlogClient client) {
    Delivery refusal =
        Futures.await(
            new DeliveryClient(client)
                .failDelivery(
                    FailDeliveryRequest.newBuilder()
                        .setId(Deliveries.parseId(senderId, deliveryId))
                        .setReason(reason)
                        .setRequestId(requestId)
                        .build()));
    printResult(
        DeliveryJson.formatDelivery(refusal),
        "%s from %s to %s is refused: %s"
            .formatted(
                refusal.getType(),
                senderId,
                refusal.getReceiverId(),
                refusal.getFailure().getMessage()));
  }
}
