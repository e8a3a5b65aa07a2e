package io.pinlog.cli.stream;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.HandoffRequest;
import io.pinlog.cli.ClientCommand;
import io.pinlog.cli.TextTable;
import io.pinlog.client.Futures;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.StoreClient;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "handoff",
    description =
        "Give a stream, or every stream of a type, to a new writer, and fence the old one.")
final class HandoffCommand extends ClientCommand {
  record StreamResult(String streamId, String owner, long epoch) {}

  record PartitionEpoch(int firstSlot, long epoch) {}

  record StreamTypeResult(String streamType, String owner, List<PartitionEpoch> partitions) {}

  @Parameters(paramLabel = "TYPE[/KEY]", description = "The stream or the stream type.")
  private String scope = "";

  @Option(names = "--owner", required = true, paramLabel = "NAME", description = "The new writer.")
  private String owner = "";

  @Option(
      names = "--expected-epoch",
      paramLabel = "EPOCH",
      description = "For one stream: fail unless this is its current epoch (0 if it has no owner).")
  private @Nullable Long expectedEpoch;

  @Override
  protected void runCommand(PinlogClient client) {
    StoreClient store = new StoreClient(client);
    if (scope.contains("/")) {
      long epoch =
          expectedEpoch == null
              ? Futures.await(store.acquireStream(scope, owner))
              : Futures.await(
                      store.handOff(
                          HandoffRequest.newBuilder()
                              .setRequestId(UUID.randomUUID().toString())
                              .setStreamId(scope)
                              .setNewOwner(owner)
                              .setExpectedEpoch(expectedEpoch)
                              .build()))
                  .getEpoch();
      printResult(
          new StreamResult(scope, owner, epoch),
          "%s owns %s under epoch %d".formatted(owner, scope, epoch));
      return;
    }
    if (expectedEpoch != null) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "--expected-epoch needs a stream ID, because a stream type has one epoch per partition");
    }
    List<PartitionEpoch> partitions = new ArrayList<>();
    TextTable table = new TextTable("FIRST SLOT", "EPOCH");
    Futures.await(store.acquireStreamType(scope, owner))
        .epochsByFirstSlot()
        .forEach(
            (slot, epoch) -> {
              partitions.add(new PartitionEpoch(slot, epoch));
              table.addRow(slot, epoch);
            });
    printResult(
        new StreamTypeResult(scope, owner, partitions),
        owner + " owns every stream of type " + scope + "\n" + table);
  }
}
