package io.pinlog.cli.deploy;

import static io.pinlog.client.Futures.await;

import io.pinlog.api.BindingKeys;
import io.pinlog.api.Deployments;
import io.pinlog.api.Hashes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.ApplicationState;
import io.pinlog.api.v1.Binding;
import io.pinlog.api.v1.BindingKey;
import io.pinlog.api.v1.BindingKind;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.LoadStreamResponse;
import io.pinlog.api.v1.ReleaseManifest;
import io.pinlog.api.v1.UpcasterManifest;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.cli.ClientCommand;
import io.pinlog.client.DeployClient;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.StoreClient;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "explain",
    description = "Show the release of a stream's logic, handlers, converters and projectors.")
final class ReleaseExplainCommand extends ClientCommand {
  record Result(
      String streamId,
      String application,
      long generation,
      int logicVersion,
      String release,
      @Nullable String shadowRelease,
      boolean suspended,
      List<BindingRow> bindings) {}

  @Parameters(paramLabel = "STREAM", description = "The stream's ID, as TYPE/KEY.")
  private String streamId = "";

  @Override
  protected void runCommand(PinlogClient client) {
    LoadStreamResponse stream = await(new StoreClient(client).loadHead(streamId));
    if (!stream.hasHead()) {
      throw new PinlogException(ErrorCode.NOT_FOUND, "Stream " + streamId + " does not exist");
    }
    String streamType = StreamIds.getType(streamId);
    int version = stream.getHead().getPin().getLogicVersion();
    for (ApplicationState state : await(new DeployClient(client).listApplications())) {
      VersionAssignment assignment =
          Deployments.findReplayAssignment(state.getDeployment(), streamType, version);
      if (assignment != null) {
        ReleaseManifest release =
            await(new DeployClient(client).getManifest(assignment.getRelease()));
        printExplanation(state.getDeployment(), streamType, assignment, release);
        return;
      }
    }
    throw new PinlogException(
        ErrorCode.NOT_FOUND,
        "Stream %s: no application has %s version %d".formatted(streamId, streamType, version));
  }

  private void printExplanation(
      Deployment deployment,
      String streamType,
      VersionAssignment assignment,
      ReleaseManifest release) {
    if (!deployment.hasBindingTable()) {
      throw new PinlogException(
          ErrorCode.CONFLICT,
          "Application %s gets its binding table within 10 s of `pinlog cluster finalize-upgrade`"
              .formatted(deployment.getApplication()));
    }
    int version = assignment.getLogicVersion();
    Map<BindingKey, Binding> bindings = new TreeMap<>(BindingKeys.ORDER);
    deployment.getBindingTable().getBindingsList().stream()
        .filter(binding -> binding.getKey().getStreamType().equals(streamType))
        .filter(binding -> runsFor(binding, version))
        .forEach(binding -> bindings.put(binding.getKey(), binding));
    // A logic's own upcasters precede the table.
    release.getLogicList().stream()
        .filter(
            logic -> logic.getStreamType().equals(streamType) && logic.getLogicVersion() == version)
        .flatMap(logic -> logic.getUpcastersList().stream())
        .map(UpcasterManifest::getSource)
        .map(
            source ->
                BindingKeys.createConverterKey(
                    true, streamType, source.getType(), source.getSchemaVersion()))
        .forEach(
            key ->
                bindings.put(
                    key,
                    Binding.newBuilder().setKey(key).setRelease(release.getRelease()).build()));
    boolean hasShadow = !assignment.getShadowRelease().isEmpty();
    Result result =
        new Result(
            streamId,
            deployment.getApplication(),
            deployment.getGeneration(),
            version,
            Hashes.formatHex(assignment.getRelease()),
            hasShadow ? Hashes.formatHex(assignment.getShadowRelease()) : null,
            Deployments.findAssignment(deployment, streamType, version) == null,
            BindingRow.listRows(deployment.getApplication(), List.copyOf(bindings.values())));
    printResult(
        result,
        "In generation %d, %s runs version %d on release %s%s%s.%s"
            .formatted(
                result.generation(),
                streamId,
                version,
                RolloutText.formatRelease(assignment.getRelease()),
                hasShadow
                    ? ", with the shadow "
                        + RolloutText.formatRelease(assignment.getShadowRelease())
                    : "",
                result.suspended() ? ", which is suspended" : "",
                BindingRow.formatTable(result.bindings())));
  }

  private static boolean runsFor(Binding binding, int logicVersion) {
    return binding.getKey().getKind() == BindingKind.BINDING_HANDLER
        ? binding.getMinVersion() <= logicVersion && logicVersion <= binding.getMaxVersion()
        : binding.getMaxVersion() == BindingKeys.ALL_VERSIONS;
  }
}
