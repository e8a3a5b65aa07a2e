package io.pinlog.cli.stream;

import com.google.auto.service.AutoService;
import com.google.common.primitives.Ints;
import io.pinlog.api.v1.ConsumerGroup;
import io.pinlog.api.v1.ConsumerGroupStatus;
import io.pinlog.api.v1.PollGroupRequest;
import io.pinlog.cli.ClientCommand;
import io.pinlog.cli.JsonOutput;
import io.pinlog.cli.TextTable;
import io.pinlog.cli.TopLevelCommand;
import io.pinlog.cli.retention.PeriodConverter;
import io.pinlog.client.ConsumerGroupClient;
import io.pinlog.client.PinlogClient;
import io.pinlog.server.http.ConsumerGroupJson;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code pinlog consumer-group}. */
@AutoService(TopLevelCommand.class)
@Command(
    name = "consumer-group",
    description = "Manage and consume subscriptions whose checkpoints the cluster stores.",
    subcommands = {
      ConsumerGroupCommands.CreateGroup.class,
      ConsumerGroupCommands.UpdateGroup.class,
      ConsumerGroupCommands.ListGroups.class,
      ConsumerGroupCommands.DeleteGroup.class,
      ConsumerGroupCommands.PollGroup.class,
      ConsumerGroupCommands.AcknowledgeBatch.class
    })
public final class ConsumerGroupCommands implements TopLevelCommand {
  enum Start {
    EARLIEST,
    LATEST
  }

  abstract static class NamedCommand extends ClientCommand {
    @Parameters(index = "0", paramLabel = "NAME", description = "The consumer group.")
    String name = "";
  }

  abstract static class DefinitionCommand extends NamedCommand {
    @Option(
        names = "--ack-timeout",
        paramLabel = "PERIOD",
        converter = PeriodConverter.class,
        description = "How long a batch stays leased, up to 1h. A new group has 30s.")
    private @Nullable Duration ackTimeout;

    @Option(
        names = "--holds-deletions",
        arity = "1",
        paramLabel = "true|false",
        description = "Whether deletions wait for the group. They do for a new group.")
    private @Nullable Boolean holdsDeletions;

    void putGroup(ConsumerGroupClient groups, ConsumerGroup.Builder group) {
      if (ackTimeout != null) {
        group.setAckTimeoutMs(Ints.saturatedCast(ackTimeout.toMillis()));
      }
      if (holdsDeletions != null) {
        group.setHoldsDeletions(holdsDeletions);
      }
      ConsumerGroupStatus status = groups.putGroup(group.build());
      printResult(ConsumerGroupJson.formatGroup(status), formatStatuses(List.of(status)));
    }
  }

  @Command(
      name = "create",
      description = "Create a consumer group.",
      footer = "Example: pinlog consumer-group create billing --types claim --from latest")
  static final class CreateGroup extends DefinitionCommand {
    @Option(
        names = "--types",
        split = ",",
        paramLabel = "TYPE",
        description = "The stream types. Default: all.")
    private List<String> streamTypes = new ArrayList<>();

    @Option(
        names = "--from",
        paramLabel = "earliest|latest",
        description = "Whether the group gets the existing records. Default: earliest.")
    private Start start = Start.EARLIEST;

    @Override
    protected void runCommand(PinlogClient client) {
      putGroup(
          new ConsumerGroupClient(client),
          ConsumerGroup.newBuilder()
              .setName(name)
              .addAllStreamTypes(streamTypes.stream().map(String::strip).toList())
              .setFromLatest(start == Start.LATEST));
    }
  }

  @Command(name = "update", description = "Change a group's options. Its checkpoints stay.")
  static final class UpdateGroup extends DefinitionCommand {
    @Override
    protected void runCommand(PinlogClient client) {
      ConsumerGroupClient groups = new ConsumerGroupClient(client);
      putGroup(groups, groups.getGroup(name).getGroup().toBuilder());
    }
  }

  @Command(name = "list", description = "List the consumer groups, with their lag.")
  static final class ListGroups extends ClientCommand {
    @Override
    protected void runCommand(PinlogClient client) {
      List<ConsumerGroupStatus> statuses = new ConsumerGroupClient(client).listGroups();
      printResult(ConsumerGroupJson.formatGroups(statuses), formatStatuses(statuses));
    }
  }

  @Command(name = "delete", description = "Delete a consumer group and its checkpoints.")
  static final class DeleteGroup extends NamedCommand {
    @Override
    protected void runCommand(PinlogClient client) {
      ConsumerGroupClient groups = new ConsumerGroupClient(client);
      // A misspelled name must not look like a success.
      ConsumerGroupStatus status = groups.getGroup(name);
      groups.deleteGroup(name);
      printResult(ConsumerGroupJson.formatGroup(status), "Deleted the consumer group " + name);
    }
  }

  @Command(
      name = "poll",
      description = "Lease one batch, and print it as JSON. Acknowledge it with its receipt.")
  static final class PollGroup extends NamedCommand {
    @Option(names = "--limit", paramLabel = "COUNT", description = "Default: 100 records.")
    private int maxRecordCount;

    @Option(
        names = "--wait",
        paramLabel = "PERIOD",
        converter = PeriodConverter.class,
        description = "How long to wait for a record, such as 30s.")
    private Duration timeout = Duration.ZERO;

    @Option(names = "--upcast", description = "Add each input in its current shape.")
    private boolean upcast;

    @Override
    protected void runCommand(PinlogClient client) throws InterruptedException {
      PollGroupRequest request =
          PollGroupRequest.newBuilder()
              .setMaxRecordCount(maxRecordCount)
              .setWaitMs(Ints.saturatedCast(timeout.toMillis()))
              .setUpcast(upcast)
              .build();
      JsonOutput.printJson(
          ConsumerGroupJson.formatBatch(
              new ConsumerGroupClient(client).openConsumer(name).pollBatch(request, () -> false)));
    }
  }

  @Command(name = "ack", description = "Store the checkpoint after a batch.")
  static final class AcknowledgeBatch extends NamedCommand {
    @Parameters(index = "1", paramLabel = "RECEIPT", description = "The batch's receipt.")
    private String receipt = "";

    @Override
    protected void runCommand(PinlogClient client) {
      new ConsumerGroupClient(client).openConsumer(name).acknowledgeBatch(receipt);
      printResult(Map.of(), "Acknowledged the batch");
    }
  }

  private static String formatStatuses(List<ConsumerGroupStatus> statuses) {
    TextTable table =
        new TextTable("GROUP", "TYPES", "ACK TIMEOUT", "HOLDS DELETIONS", "LAG", "STATUS");
    for (ConsumerGroupStatus status : statuses) {
      ConsumerGroup group = status.getGroup();
      table.addRow(
          group.getName(),
          group.getStreamTypesCount() == 0 ? "(all)" : String.join(",", group.getStreamTypesList()),
          PeriodConverter.formatPeriod(group.getAckTimeoutMs()),
          group.getHoldsDeletions() ? "yes" : "no",
          status.getLagMs() + " ms",
          describeStatus(status));
    }
    return table.toString();
  }

  private static String describeStatus(ConsumerGroupStatus status) {
    if (status.getAbsentPartitionCount() > 0) {
      return "interrupted: create or delete it again";
    } else if (!status.getProblem().isEmpty()) {
      return status.getProblem();
    } else if (status.getUnknownStreamTypesCount() > 0) {
      return "no such type yet: " + String.join(",", status.getUnknownStreamTypesList());
    }
    return status.getPendingPartitionCount() == 0
        ? "caught up"
        : "partitions: %d pending, %d leased"
            .formatted(status.getPendingPartitionCount(), status.getLeasedPartitionCount());
  }
}
