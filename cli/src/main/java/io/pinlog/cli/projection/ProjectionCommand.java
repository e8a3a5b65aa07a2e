package io.pinlog.cli.projection;

import static io.pinlog.client.Futures.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.auto.service.AutoService;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ApplicationState;
import io.pinlog.api.v1.BuildProgress;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ProjectionManifest;
import io.pinlog.api.v1.ProjectionResponse;
import io.pinlog.api.v1.ProjectionView;
import io.pinlog.cli.ClientCommand;
import io.pinlog.cli.TextTable;
import io.pinlog.cli.TopLevelCommand;
import io.pinlog.client.DeployClient;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.ProjectionClient;
import io.pinlog.server.http.ApiJson;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code pinlog projection}. */
@AutoService(TopLevelCommand.class)
@Command(
    name = "projection",
    description = "Inspect and rebuild projections.",
    subcommands = {
      ProjectionCommand.ListCommand.class,
      ProjectionCommand.ShowCommand.class,
      ProjectionCommand.WaitCommand.class,
      ProjectionCommand.RebuildCommand.class
    })
public final class ProjectionCommand implements TopLevelCommand {
  @Command(name = "list", description = "List the deployed projections with their lag.")
  static final class ListCommand extends ClientCommand {
    @Override
    protected void runCommand(PinlogClient client) {
      TextTable table = new TextTable("NAME", "APPLICATION", "TYPE", "VERSION", "LAG MS", "STATUS");
      List<JsonNode> views = new ArrayList<>();
      for (ApplicationState state : await(new DeployClient(client).listApplications())) {
        for (ProjectionManifest projection : state.getDeployment().getProjectionsList()) {
          ProjectionView view = await(new ProjectionClient(client).getStatus(projection.getName()));
          views.add(ApiJson.formatProjection(view));
          table.addRow(
              projection.getName(),
              state.getDeployment().getApplication(),
              projection.getStreamType(),
              view.getPartitions(0).getVersion(),
              view.getLagMs(),
              formatStatus(view.getPartitionsList()));
        }
      }
      printResult(Map.of("projections", views), table.toString());
    }
  }

  @Command(name = "show", description = "Show a projection's watermarks and rows.")
  static final class ShowCommand extends ClientCommand {
    @Parameters(index = "0", paramLabel = "NAME", description = "The projection.")
    private String name = "";

    @Parameters(
        index = "1",
        arity = "0..1",
        paramLabel = "KEY",
        description = "Show only this row.")
    private @Nullable String key;

    @Option(names = "--after", paramLabel = "KEY", description = "Start after this row.")
    private @Nullable String afterKey;

    @Option(
        names = "--limit",
        paramLabel = "N",
        description = "The most rows to show. Default: 100.")
    private int maxRowCount = 100;

    @Option(
        names = "--allow-incomplete",
        description = "Show the rows even if they are incomplete.")
    private boolean allowsIncomplete;

    @Override
    protected void runCommand(PinlogClient client) {
      ProjectionClient projections =
          allowsIncomplete
              ? new ProjectionClient(client).allowIncomplete()
              : new ProjectionClient(client);
      ProjectionView view = await(projections.getStatus(name));
      String sqlSchema = view.getPartitions(0).getSqlSchema();
      if (key != null) {
        view = await(projections.getRow(name, key));
      } else if (sqlSchema.isEmpty()) {
        view = await(projections.listRows(name, afterKey, maxRowCount));
      }
      TextTable partitions = new TextTable("PARTITION", "WATERMARK", "LAG MS", "STATUS");
      view.getPartitionsList()
          .forEach(
              partition ->
                  partitions.addRow(
                      partition.getGroupId(),
                      partition.getWatermark(),
                      partition.getLagMs(),
                      formatStatus(List.of(partition))));
      TextTable rows = new TextTable("KEY", "VALUE");
      view.getRowsList().forEach(row -> rows.addRow(row.getKey(), row.getValue().toStringUtf8()));
      printResult(
          ApiJson.formatProjection(view),
          partitions
              + "\n\n"
              + (sqlSchema.isEmpty()
                  ? rows.toString()
                  : "The rows are in SQL schema " + sqlSchema + ".")
              + (view.hasNextKey()
                  ? "\n\nMore rows follow; continue with --after and the last key."
                  : ""));
    }
  }

  @Command(name = "wait", description = "Wait until a projection has applied a record.")
  static final class WaitCommand extends ClientCommand {
    @Parameters(index = "0", paramLabel = "NAME", description = "The projection.")
    private String name = "";

    @Parameters(index = "1", paramLabel = "STREAM", description = "The stream ID, as TYPE/KEY.")
    private String streamId = "";

    @Parameters(
        index = "2",
        paramLabel = "POSITION",
        description = "The position that the signal or append returned.")
    private long position;

    @Option(
        names = "--timeout",
        paramLabel = "SECONDS",
        description = "How long to wait. Default: 30.")
    private int timeoutSeconds = 30;

    @Option(
        names = "--allow-incomplete",
        description = "Succeed even if the projection's SQL tables are incomplete.")
    private boolean allowsIncomplete;

    @Override
    protected void runCommand(PinlogClient client) {
      ProjectionClient projections = new ProjectionClient(client);
      ProjectionView view =
          await(
              (allowsIncomplete ? projections.allowIncomplete() : projections)
                  .awaitRecord(name, streamId, position, Duration.ofSeconds(timeoutSeconds)));
      printResult(
          ApiJson.formatProjection(view),
          "Projection %s has applied %s at position %d.".formatted(name, streamId, position));
    }
  }

  @Command(
      name = "rebuild",
      description =
          "Recompute a projection from the histories. Reads use the old rows until it ends.")
  static final class RebuildCommand extends ClientCommand {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    /** An error that lasts this long is not a failover. */
    private static final int MAX_FAILING_POLL_COUNT = 20;

    @Parameters(paramLabel = "NAME", description = "The projection.")
    private String name = "";

    @Option(
        names = "--replace-tables",
        description =
            "After a restore: empty a JDBC projection's tables, whichever cluster wrote them, and fill them from this one.")
    private boolean replacesTables;

    @Option(
        names = "--allow-incomplete",
        description =
            "With --replace-tables: accept tables that lack deleted streams. The previous ones stay in another schema.")
    private boolean allowsIncomplete;

    @Option(names = "--cancel", description = "Discard the rebuild that is in progress.")
    private boolean cancels;

    @Override
    protected void runCommand(PinlogClient client) throws InterruptedException {
      ProjectionClient projections = new ProjectionClient(client);
      if (cancels && replacesTables) {
        throw new PinlogException(
            ErrorCode.INVALID_ARGUMENT, "Expected --cancel or --replace-tables, found both");
      } else if (allowsIncomplete && !replacesTables) {
        throw new PinlogException(
            ErrorCode.INVALID_ARGUMENT,
            "Expected --replace-tables with --allow-incomplete, found none");
      } else if (cancels) {
        printResult(
            ApiJson.formatProjection(await(projections.cancelRebuild(name))),
            "Projection " + name + " has no pending build.");
        return;
      }
      long previousGeneration = await(projections.getStatus(name)).getPartitions(0).getGeneration();
      ProjectionClient replacer = allowsIncomplete ? projections.allowIncomplete() : projections;
      ProjectionView view =
          await(replacesTables ? replacer.replaceTables(name) : projections.startRebuild(name));
      if (replacesTables && !view.getPartitions(0).getSqlSchema().isEmpty()) {
        printResult(
            ApiJson.formatProjection(view),
            "The tables of projection "
                + name
                + " start again empty. `pinlog projection show` gives their lag.");
        return;
      }
      view = awaitRebuild(projections, view);
      // A build's ID is the generation that started it.
      if (view.getPartitions(0).getBuildId() <= previousGeneration) {
        throw new PinlogException(
            ErrorCode.CONFLICT,
            "The rebuild of %s was cancelled, by a command or because it lacks a deleted stream, and the previous rows stay. See `pinlog release history`."
                .formatted(name));
      }
      printResult(ApiJson.formatProjection(view), "Projection " + name + " is rebuilt.");
    }

    private ProjectionView awaitRebuild(ProjectionClient projections, ProjectionView started)
        throws InterruptedException {
      ProjectionView view = started;
      int failingPollCount = 0;
      while (view.getPartitionsList().stream().anyMatch(ProjectionResponse::getRebuilding)) {
        List<BuildProgress> builds = listNewBuilds(view.getPartitionsList());
        Optional<String> error = findText(builds, BuildProgress::getError);
        failingPollCount = error.isPresent() ? failingPollCount + 1 : 0;
        if (failingPollCount >= MAX_FAILING_POLL_COUNT) {
          throw new PinlogException(
              ErrorCode.LOGIC_FAILED,
              "The rebuild of %s is stalled: %s".formatted(name, error.orElseThrow()));
        }
        printProgress(
            "Rebuilding: %d of %d partitions left"
                .formatted(
                    builds.stream().filter(build -> build.getLagMs() > 0).count(),
                    view.getPartitionsCount()));
        Thread.sleep(POLL_INTERVAL);
        view = await(projections.getStatus(name));
      }
      return view;
    }
  }

  private static String formatStatus(List<ProjectionResponse> partitions) {
    List<String> parts = new ArrayList<>();
    findText(partitions, ProjectionResponse::getError)
        .ifPresent(error -> parts.add("stalled: " + error));
    findText(partitions, ProjectionResponse::getIncompleteReason)
        .ifPresent(reason -> parts.add("incomplete: " + reason));
    if (partitions.stream().anyMatch(ProjectionResponse::getRebuilding)) {
      List<BuildProgress> builds = listNewBuilds(partitions);
      parts.add(
          "rebuilding"
              + builds.stream()
                  .findFirst()
                  .map(build -> " as version " + build.getVersion())
                  .orElse("")
              + findText(builds, BuildProgress::getError)
                  .map(error -> ", which is blocked: " + error)
                  .orElse(""));
    }
    if (parts.isEmpty()) {
      parts.add("running");
    }
    findText(partitions, ProjectionResponse::getWarning)
        .ifPresent(warning -> parts.add("warning: " + warning));
    return String.join("; ", parts);
  }

  /** Returns the build that will replace the rows of each partition that has one. */
  private static List<BuildProgress> listNewBuilds(List<ProjectionResponse> partitions) {
    return partitions.stream()
        .filter(partition -> partition.getRebuilding() && partition.getBuildsCount() > 0)
        .map(partition -> partition.getBuildsList().getLast())
        .toList();
  }

  private static <T> Optional<String> findText(List<T> items, Function<T, String> field) {
    return items.stream().map(field).filter(text -> !text.isEmpty()).findFirst();
  }
}
