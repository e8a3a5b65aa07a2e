package io.pinlog.cli.deploy;

import static io.pinlog.client.Futures.await;

import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.EngineVersions;
import io.pinlog.api.Hashes;
import io.pinlog.api.v1.ApplicationState;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ReplayMismatch;
import io.pinlog.api.v1.StreamTypeDeployment;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.api.v1.VersionCount;
import io.pinlog.cli.ClientCommand;
import io.pinlog.cli.TextTable;
import io.pinlog.client.DeployClient;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.VersionCounts;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;

@Command(
    name = "list",
    description =
        "List each logic version with its release and stream counts, and the binding table.")
final class ReleaseListCommand extends ClientCommand {
  record Version(
      String application,
      long generation,
      String type,
      int logicVersion,
      int schemaVersion,
      String release,
      @Nullable String shadowRelease,
      boolean suspended,
      int newStreamPercent,
      long openCount,
      long closedCount,
      long parkedCount,
      int engineVersion,
      boolean replayMismatch) {}

  record Result(
      List<Version> versions,
      List<BindingRow> bindings,
      Map<String, List<String>> rollbackReleases) {}

  @Override
  protected void runCommand(PinlogClient client) {
    VersionCounts counts = await(VersionCounts.fetchCounts(client));
    List<Version> versions = new ArrayList<>();
    Map<String, List<String>> rollbackReleases = new TreeMap<>();
    List<BindingRow> bindings = new ArrayList<>();
    StringBuilder footer = new StringBuilder();
    TextTable table =
        new TextTable(
            "APPLICATION",
            "GENERATION",
            "TYPE",
            "VERSION",
            "RELEASE",
            "SHADOW",
            "NEW STREAMS",
            "OPEN",
            "CLOSED",
            "PARKED");
    for (ApplicationState state : await(new DeployClient(client).listApplications())) {
      Deployment deployment = state.getDeployment();
      bindings.addAll(
          BindingRow.listRows(
              deployment.getApplication(), deployment.getBindingTable().getBindingsList()));
      rollbackReleases.put(
          deployment.getApplication(),
          state.getRollbackReleasesList().stream().map(Hashes::formatHex).toList());
      if (state.getRollbackReleasesCount() > 0) {
        footer
            .append("\nReleases of ")
            .append(deployment.getApplication())
            .append(" kept only for rollback:");
        state
            .getRollbackReleasesList()
            .forEach(release -> footer.append(' ').append(RolloutText.formatRelease(release)));
      }
      state.getReplayMismatchesList().forEach(found -> footer.append(describeMismatch(found)));
      for (StreamTypeDeployment type : deployment.getStreamTypesList()) {
        for (VersionAssignment assignment : Deployments.listAssignments(type)) {
          int version = assignment.getLogicVersion();
          VersionCount count = counts.getCount(type.getStreamType(), version);
          boolean suspended = Deployments.findAssignment(type, version) == null;
          int percent = getNewStreamPercent(type, version);
          ByteString shadow = assignment.getShadowRelease();
          versions.add(
              new Version(
                  deployment.getApplication(),
                  deployment.getGeneration(),
                  type.getStreamType(),
                  version,
                  assignment.getSchemaVersion(),
                  Hashes.formatHex(assignment.getRelease()),
                  shadow.isEmpty() ? null : Hashes.formatHex(shadow),
                  suspended,
                  percent,
                  count.getOpenCount(),
                  count.getClosedCount(),
                  count.getParkedCount(),
                  EngineVersions.getVersion(assignment),
                  state.getReplayMismatchesList().stream()
                      .anyMatch(
                          found ->
                              found.getStreamType().equals(type.getStreamType())
                                  && found.getLogicVersion() == version)));
          table.addRow(
              deployment.getApplication(),
              deployment.getGeneration(),
              type.getStreamType(),
              version,
              RolloutText.formatRelease(assignment.getRelease()),
              RolloutText.formatRelease(shadow),
              suspended ? "suspended" : percent + "%",
              count.getOpenCount(),
              count.getClosedCount(),
              count.getParkedCount());
        }
      }
    }
    footer.append(describeFirstEngineVersions(versions));
    printResult(
        new Result(versions, bindings, rollbackReleases),
        table.toString() + footer + BindingRow.formatTable(bindings));
  }

  private static String describeFirstEngineVersions(List<Version> versions) {
    List<String> names =
        versions.stream()
            .filter(version -> version.engineVersion() == EngineVersions.FIRST_VERSION)
            .filter(
                version ->
                    version.newStreamPercent() > 0
                        || version.openCount() + version.parkedCount() > 0)
            .map(version -> version.type() + " version " + version.logicVersion())
            .toList();
    return names.isEmpty()
        ? ""
        : "\nLive on engine version 1, whose sets ignore equals: %s. `pinlog deploy JAR --dry-run` names the affected collections of a version."
            .formatted(String.join(", ", names));
  }

  private static String describeMismatch(ReplayMismatch mismatch) {
    return "\nWarning: version %d of %s is not deterministic. Node %s could not reproduce a record at %s; its log names the stream."
        .formatted(
            mismatch.getLogicVersion(),
            mismatch.getStreamType(),
            mismatch.getNodeAddress(),
            Instant.ofEpochMilli(mismatch.getTimeMs()));
  }

  private static int getNewStreamPercent(StreamTypeDeployment type, int version) {
    if (version == type.getStartVersion()) {
      return 100 - type.getRampPercent();
    }
    return version == type.getRampVersion() ? type.getRampPercent() : 0;
  }
}
