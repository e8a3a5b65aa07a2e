package io.pinlog.cli.retention;

import static io.pinlog.client.Futures.await;

import com.google.auto.service.AutoService;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RetentionPolicies;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.RetentionPolicy;
import io.pinlog.api.v1.RetentionPreview;
import io.pinlog.api.v1.RetentionStatus;
import io.pinlog.api.v1.RetentionStatusList;
import io.pinlog.cli.ClientCommand;
import io.pinlog.cli.TextTable;
import io.pinlog.cli.TopLevelCommand;
import io.pinlog.client.DeployClient;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.RetentionClient;
import io.pinlog.server.http.ApiJson;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code pinlog retention}. */
@AutoService(TopLevelCommand.class)
@Command(
    name = "retention",
    description = "Delete or archive closed workflows automatically.",
    subcommands = {
      PolicyCommand.SetPolicy.class,
      PolicyCommand.GetPolicy.class,
      PolicyCommand.ListPolicies.class,
      PolicyCommand.RemovePolicy.class
    })
public final class PolicyCommand implements TopLevelCommand {
  @Command(name = "set", description = "Replace a workflow type's policy. Deletion starts at once.")
  static final class SetPolicy extends ClientCommand {
    @Parameters(paramLabel = "TYPE", description = "The workflow type.")
    private String streamType = "";

    @Option(
        names = "--closed-after",
        required = true,
        paramLabel = "PERIOD",
        converter = PeriodConverter.class,
        description = "How long a closed workflow is kept, such as 90d. Units: s, min, h, d.")
    private Duration closedAfter = Duration.ZERO;

    @Option(
        names = "--archive",
        paramLabel = "URL",
        description =
            "Copy each history to file:///DIRECTORY or s3://BUCKET/PREFIX first. Default: no archive.")
    private @Nullable String archive;

    @Option(
        names = "--notice-period",
        paramLabel = "PERIOD",
        converter = PeriodConverter.class,
        description = "How long subscriptions can learn of a deletion. Default: 7d.")
    private Duration noticePeriod = Duration.ZERO;

    @Option(
        names = "--dry-run",
        description = "Count what the policy would delete now, and change nothing.")
    private boolean dryRun;

    @Override
    protected void runCommand(PinlogClient client) {
      RetentionPolicy policy =
          RetentionPolicy.newBuilder()
              .setStreamType(streamType)
              .setClosedAfterMs(closedAfter.toMillis())
              .setArchiveUrl(getArchiveUrl())
              .setNoticePeriodMs(noticePeriod.toMillis())
              .build();
      RetentionClient retention = new RetentionClient(client);
      if (policy.getArchiveUrl().isEmpty()) {
        warnOfProjections(client);
      }
      if (dryRun) {
        RetentionPreview preview = await(retention.previewPolicy(policy));
        printResult(
            ApiJson.formatMessage(preview),
            "Would delete %,d workflows with %,d records and %,d bytes, and keep %,d expired ones that cannot be deleted yet."
                .formatted(
                    preview.getStreamCount(),
                    preview.getRecordCount(),
                    preview.getByteCount(),
                    preview.getBlockedCount()));
      } else {
        RetentionStatus status = await(retention.setPolicy(policy));
        printResult(ApiJson.formatMessage(status), formatStatuses(List.of(status)));
      }
    }

    /**
     * An empty value, as from an unset shell variable, must not mean deletion without an archive.
     */
    private String getArchiveUrl() {
      if (archive == null) {
        return "";
      } else if (archive.isBlank()) {
        throw new PinlogException(
            ErrorCode.INVALID_ARGUMENT, "Expected a URL after --archive, found an empty value");
      }
      return archive.startsWith("/") ? Path.of(archive).toUri().toString() : archive;
    }

    private void warnOfProjections(PinlogClient client) {
      await(new DeployClient(client).listApplications()).stream()
          .flatMap(application -> application.getDeployment().getProjectionsList().stream())
          .filter(
              projection ->
                  projection.getStreamType().equals(streamType)
                      && !projection.getForgetsDeletedStreams())
          .forEach(
              projection ->
                  printProgress(
                      "Without --archive, a rebuild or a new version of projection %s will lack the expired workflows, and need forgetsDeletedStreams."
                          .formatted(projection.getName())));
    }
  }

  @Command(name = "get", description = "Print a workflow type's policy and its progress.")
  static final class GetPolicy extends ClientCommand {
    @Parameters(paramLabel = "TYPE", description = "The workflow type.")
    private String streamType = "";

    @Override
    protected void runCommand(PinlogClient client) {
      RetentionStatus status = await(new RetentionClient(client).getPolicy(streamType));
      printResult(ApiJson.formatMessage(status), formatStatuses(List.of(status)));
    }
  }

  @Command(name = "list", description = "List the policies and their progress.")
  static final class ListPolicies extends ClientCommand {
    @Override
    protected void runCommand(PinlogClient client) {
      List<RetentionStatus> statuses = await(new RetentionClient(client).listPolicies());
      printResult(
          ApiJson.formatMessage(RetentionStatusList.newBuilder().addAllPolicies(statuses).build()),
          formatStatuses(statuses));
    }
  }

  @Command(name = "remove", description = "Keep every workflow of a type from now on.")
  static final class RemovePolicy extends ClientCommand {
    @Parameters(paramLabel = "TYPE", description = "The workflow type.")
    private String streamType = "";

    @Override
    protected void runCommand(PinlogClient client) {
      await(new RetentionClient(client).removePolicy(streamType));
      printResult(
          Map.of("removed", streamType), "Workflows of type " + streamType + " no longer expire");
    }
  }

  private static String formatStatuses(List<RetentionStatus> statuses) {
    TextTable table =
        new TextTable("TYPE", "CLOSED AFTER", "NOTICE PERIOD", "ARCHIVE", "LAG", "PROBLEM");
    for (RetentionStatus status : statuses) {
      RetentionPolicy policy = status.getPolicy();
      table.addRow(
          policy.getStreamType(),
          RetentionPolicies.isActive(policy)
              ? PeriodConverter.formatPeriod(policy.getClosedAfterMs())
              : "removed",
          PeriodConverter.formatPeriod(RetentionPolicies.getNoticePeriodMs(policy)),
          policy.getArchiveUrl().isEmpty() ? "none" : policy.getArchiveUrl(),
          PeriodConverter.formatPeriod(status.getLagMs()),
          status.getOutdatedPartitionCount() > 0
              ? status.getOutdatedPartitionCount() + " partitions lack the last change; repeat it"
              : status.getProblem());
    }
    return table.toString();
  }
}
