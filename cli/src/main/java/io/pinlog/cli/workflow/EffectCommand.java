package io.pinlog.cli.workflow;

import com.google.auto.service.AutoService;
import io.pinlog.api.v1.CompleteEffectRequest;
import io.pinlog.api.v1.CompleteEffectResponse;
import io.pinlog.api.v1.EffectStatus;
import io.pinlog.api.v1.FailEffectRequest;
import io.pinlog.api.v1.FailEffectResponse;
import io.pinlog.api.v1.HeartbeatEffectRequest;
import io.pinlog.api.v1.HeartbeatEffectResponse;
import io.pinlog.api.v1.LeasedEffect;
import io.pinlog.api.v1.Payload;
import io.pinlog.cli.ClientCommand;
import io.pinlog.cli.TopLevelCommand;
import io.pinlog.client.EffectClient;
import io.pinlog.client.Futures;
import io.pinlog.client.PinlogClient;
import io.pinlog.server.http.ApiJson;
import io.pinlog.server.http.EffectJson;
import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code pinlog effect}. */
@AutoService(TopLevelCommand.class)
@Command(
    name = "effect",
    description = "Run the attempts of a remote effect handler.",
    subcommands = {
      EffectCommand.PollEffects.class,
      EffectCommand.SendHeartbeat.class,
      EffectCommand.CompleteEffect.class,
      EffectCommand.FailEffect.class,
      EffectCommand.ShowStatus.class
    })
public final class EffectCommand implements TopLevelCommand {
  abstract static class HandlerCommand extends ClientCommand {
    @Parameters(index = "0", paramLabel = "TYPE", description = "The workflow type.")
    String streamType = "";

    @Parameters(index = "1", paramLabel = "NAME", description = "The effect.")
    String name = "";

    abstract void runCommand(EffectClient effects) throws IOException;

    @Override
    protected final void runCommand(PinlogClient client) throws IOException {
      runCommand(new EffectClient(client, streamType, name));
    }
  }

  abstract static class LeaseCommand extends HandlerCommand {
    @Parameters(index = "2", paramLabel = "LEASE", description = "The lease token of a poll.")
    String leaseToken = "";
  }

  @Command(name = "poll", description = "Lease effects that wait for a service.")
  static final class PollEffects extends HandlerCommand {
    @Option(names = "--worker", paramLabel = "NAME", description = "Shown with the task.")
    private String worker = "cli";

    @Option(names = "--limit", paramLabel = "N", description = "Up to 100. Default: 1.")
    private int maxCount = 1;

    @Option(names = "--wait", paramLabel = "SECONDS", description = "Default: 20.")
    private int waitSeconds = 20;

    @Override
    void runCommand(EffectClient effects) {
      List<LeasedEffect> leases =
          Futures.await(
              effects.pollEffects(worker, maxCount, WorkflowOutput.parseWait(waitSeconds)));
      printResult(
          EffectJson.formatLeases(leases),
          leases.isEmpty()
              ? "No effect is ready"
              : leases.stream().map(PollEffects::formatLease).collect(Collectors.joining("\n")));
    }

    private static String formatLease(LeasedEffect lease) {
      Payload request = lease.getRequest();
      return "%s %s, attempt %d: %s (schema version %d) %s\n  Idempotency key: %s\n  Lease for %d ms: %s"
          .formatted(
              lease.getStreamId(),
              lease.getTaskId(),
              lease.getAttempt(),
              request.getType(),
              request.getSchemaVersion(),
              request.getData().toStringUtf8(),
              lease.getIdempotencyKey(),
              lease.getLeaseMs(),
              lease.getLeaseToken());
    }
  }

  @Command(name = "heartbeat", description = "Extend a lease.")
  static final class SendHeartbeat extends LeaseCommand {
    @Option(
        names = "--extend",
        paramLabel = "SECONDS",
        description =
            "How long the lease lasts from now. Default: the handler's heartbeatTimeoutMs.")
    private int extendSeconds;

    @Option(names = "--progress", paramLabel = "JSON", description = "Passed to a later attempt.")
    private @Nullable String progress;

    @Override
    void runCommand(EffectClient effects) throws IOException {
      var request =
          HeartbeatEffectRequest.newBuilder()
              .setLeaseToken(leaseToken)
              .setExtendMs(extendSeconds * 1000L);
      if (progress != null) {
        request.setProgress(WorkflowOutput.readData(progress));
      }
      HeartbeatEffectResponse response = Futures.await(effects.sendHeartbeat(request.build()));
      printResult(
          ApiJson.formatMessage(response),
          "The lease lasts for %d ms%s"
              .formatted(
                  response.getLeaseMs(),
                  response.getCancelRequested() ? ". The workflow is asked to cancel" : ""));
    }
  }

  @Command(
      name = "complete",
      description = "Complete a leased effect with a result event.",
      footer =
          "Example: pinlog effect complete leg clear-customs LEASE CustomsCleared '{\"reference\": \"MRN-7\"}'")
  static final class CompleteEffect extends LeaseCommand {
    @Parameters(index = "3", arity = "0..1", paramLabel = "EVENT", description = "Its type.")
    private @Nullable String eventType;

    @Parameters(
        index = "4",
        arity = "0..1",
        paramLabel = "JSON",
        description = "Its data, or - to read it from standard input. Default: {}.")
    private String data = "{}";

    @Option(names = "--schema-version", paramLabel = "N", description = "Default: 1.")
    private int schemaVersion = 1;

    @Option(names = "--no-event", description = "The workflow receives no event.")
    private boolean noEvent;

    @Override
    void runCommand(EffectClient effects) throws IOException {
      var request =
          CompleteEffectRequest.newBuilder().setLeaseToken(leaseToken).setNoEvent(noEvent);
      if (eventType != null) {
        request
            .getResultBuilder()
            .setType(eventType)
            .setSchemaVersion(schemaVersion)
            .setData(WorkflowOutput.readData(data));
      }
      CompleteEffectResponse response = Futures.await(effects.completeEffect(request.build()));
      printResult(
          EffectJson.formatCompletion(response),
          response.hasPosition()
              ? "Completed the effect at position " + response.getPosition()
              : "Stored the result. The workflow is parked, and applies it once it resumes");
    }
  }

  @Command(name = "fail", description = "Fail the attempt of a lease.")
  static final class FailEffect extends LeaseCommand {
    @Parameters(index = "3", paramLabel = "MESSAGE", description = "The cause.")
    private String message = "";

    @Option(names = "--non-retryable", description = "End the effect with its failure event.")
    private boolean nonRetryable;

    @Option(
        names = "--retry-after",
        paramLabel = "SECONDS",
        description = "Default: the handler's backoff.")
    private @Nullable Integer retryAfterSeconds;

    @Override
    void runCommand(EffectClient effects) {
      var request =
          FailEffectRequest.newBuilder()
              .setLeaseToken(leaseToken)
              .setMessage(message)
              .setNonRetryable(nonRetryable);
      if (retryAfterSeconds != null) {
        request.setRetryAfterMs(retryAfterSeconds * 1000L);
      }
      FailEffectResponse response = Futures.await(effects.failEffect(request.build()));
      printResult(
          ApiJson.formatMessage(response),
          response.getWillRetry()
              ? "Failed the attempt. Another follows"
              : "Failed the attempt. The effect ends with its failure event");
    }
  }

  @Command(name = "status", description = "Show how many effects and polls are waiting.")
  static final class ShowStatus extends HandlerCommand {
    @Override
    void runCommand(EffectClient effects) {
      EffectStatus status = Futures.await(effects.getStatus());
      double rate = status.getMaxAttemptsPerSecond();
      printResult(
          ApiJson.formatMessage(status),
          "Ready effects: %d (up to 256 for each partition)\nWaiting polls: %d\nRate limit: %s"
              .formatted(
                  status.getReadyCount(),
                  status.getWaitingPollCount(),
                  rate == 0 ? "none" : rate + " attempts/s"));
    }
  }
}
