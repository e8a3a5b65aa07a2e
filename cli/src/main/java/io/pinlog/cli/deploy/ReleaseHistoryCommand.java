package io.pinlog.cli.deploy;

import static io.pinlog.client.Futures.await;

import com.google.common.base.CharMatcher;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GenerationList;
import io.pinlog.api.v1.GenerationRecord;
import io.pinlog.api.v1.Rollout;
import io.pinlog.api.v1.RolloutRequest;
import io.pinlog.cli.ClientCommand;
import io.pinlog.cli.TextTable;
import io.pinlog.client.DeployClient;
import io.pinlog.client.PinlogClient;
import io.pinlog.server.http.ApiJson;
import java.time.Instant;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "history",
    description = "List an application's generations, and its refused and failed rollouts.")
final class ReleaseHistoryCommand extends ClientCommand {
  @Parameters(paramLabel = "APP", description = "The application.")
  private String application = "";

  @Override
  protected void runCommand(PinlogClient client) {
    GenerationList history = await(new DeployClient(client).getHistory(application));
    if (history.getGenerationsCount() + history.getFailedRolloutsCount() == 0) {
      throw new PinlogException(
          ErrorCode.NOT_FOUND, "Application " + application + " is not deployed");
    }
    TextTable table =
        new TextTable("GENERATION", "TIME", "CURRENT RELEASE", "REQUESTED BY", "CAUSE");
    for (GenerationRecord generation : history.getGenerationsList()) {
      Deployment deployment = generation.getDeployment();
      table.addRow(
          deployment.getGeneration(),
          Instant.ofEpochMilli(generation.getTimeMs()),
          RolloutText.formatRelease(deployment.getCurrentRelease()),
          generation.getRequest().getRequestedBy(),
          formatCause(generation.getRequest()));
    }
    printResult(
        ApiJson.formatMessage(history), table + formatFailures(history.getFailedRolloutsList()));
  }

  private static String formatFailures(List<Rollout> rollouts) {
    TextTable table = new TextTable("FAILED AT", "REQUESTED BY", "OPERATION", "ERROR");
    for (Rollout rollout : rollouts.reversed()) {
      table.addRow(
          rollout.getStartTimeMs() == 0 ? "" : Instant.ofEpochMilli(rollout.getStartTimeMs()),
          rollout.getRequest().getRequestedBy(),
          formatCause(rollout.getRequest()),
          "%.200s"
              .formatted(
                  CharMatcher.whitespace().collapseFrom(rollout.getFailure().getMessage(), ' ')));
    }
    return rollouts.isEmpty() ? "" : "\n\n" + table;
  }

  private static String formatCause(RolloutRequest request) {
    return switch (request.getOperationCase()) {
      case DEPLOY ->
          "deploy "
              + RolloutText.formatRelease(request.getDeploy().getRelease())
              + (request.getDeploy().getTakeover() ? " --takeover" : "");
      case PATCH -> "release patch";
      case ROLLBACK -> "rollback";
      case FINALIZE_TAKEOVER ->
          request.getSkipUnreplayable() ? "finalize --skip-unreplayable" : "finalize";
      case STOP_PREVIOUS_RELEASE -> "previous release stopped after a failure";
      case RETIREMENT ->
          "release retire %s (%s)"
              .formatted(
                  RolloutText.formatRelease(request.getRetirement().getRelease()),
                  request.getRetirement().getStep());
      case SHADOW_MISMATCH ->
          "shadow mismatch: "
              + request.getShadowMismatch().getDescription().lines().findFirst().orElse("");
      case UPGRADE -> "cluster upgrade";
      case CHANGE_BUILD ->
          "projection %s (%s)"
              .formatted(
                  request.getChangeBuild().getProjection(), request.getChangeBuild().getAction());
      case OPERATION_NOT_SET -> "unknown";
    };
  }
}
