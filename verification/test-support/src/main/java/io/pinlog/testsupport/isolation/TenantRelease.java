package io.pinlog.testsupport.isolation;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.Payload;
import io.pinlog.client.Futures;
import io.pinlog.client.WorkflowClient;
import java.io.ByteArrayInputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.time.Duration;
import java.util.regex.Pattern;

/** The code of both applications. A command's name selects what its step does. */
final class TenantRelease {
  private static final String SOURCE =
      """
      import io.pinlog.sdk.*;
      import java.time.Instant;
      import java.util.*;

      record Command(String name, long value, String text) {}
      class State { long addCount; long timerCount; long maxDelayMs;  }

      @Workflow(type = "STREAM_TYPE", version = 1, startsOn = Command.class)
      class TenantLogic implements Logic<State, Command> {
        static long computeValue(long roundCount) {
          long value = 1;
          for (long round = 0; IS_FAULTY && round < roundCount; round++) value = value * 3 | 1;
          return value;
        }

        public State createInitialState() { return new State(); }

        public State applyEvent(State state, Command command, Context context) {
          switch (command.name()) {
            case "add" -> state.addCount++;
            case "compute" -> state.addCount += computeValue(command.value()) == 0 ? 0 : 1;
            case "forward" -> context.sendSignal(
                context.getStreamId() + "-receiver", new Command("compute", command.value(), ""));
            case "effect" -> context.scheduleEffect("job", command);
            case "failed" -> {}
            case "timers" -> {
              for (int index = Integer.parseInt(command.text()); index > 0; index--) {
                state.timerCount++;
                context.startTimer(command.value() + "-" + index, Instant.ofEpochMilli(command.value()),
                    new Command("fired", command.value(), ""));
              }
            }
            default -> {
              state.timerCount--;
              state.maxDelayMs = Math.max(state.maxDelayMs, context.getTime().toEpochMilli() - command.value());
            }
          }
          return state;
        }
      }

      @Effect(type = "STREAM_TYPE", name = "job", maxAttempts = 2, timeoutMs = 3000)
      class JobHandler implements EffectHandler<Command, Command> {
        static final List<byte[]> RETAINED = new Vector<>();

        public Command runEffect(Command command, EffectContext context) {
          while (Boolean.valueOf(IS_FAULTY)) {
            if (command.text().equals("exit")) System.exit(1);
            if (command.text().equals("leak")) RETAINED.add(new byte[100_000]);
          }
          return new Command("add", 0, "");
        }

        public Command createFailureEvent(Command command, String message) {
          return new Command("failed", 0, message);
        }
      }
      """;

  private TenantRelease() {}

  static String createSource(String streamType, boolean faulty) {
    return SOURCE.replace("STREAM_TYPE", streamType).replace("IS_FAULTY", Boolean.toString(faulty));
  }

  static Payload createCommand(String name, long value, String text) {
    return Payload.newBuilder()
        .setType("Command")
        .setSchemaVersion(1)
        .setData(
            ByteString.copyFromUtf8(
                "{\"name\":\"%s\",\"value\":%d,\"text\":\"%s\"}".formatted(name, value, text)))
        .build();
  }

  /** {@code data} is the JSON of a command. It is not copied. */
  static HttpRequest createHttpSignal(
      String address, String streamId, String requestId, byte[] data) {
    return HttpRequest.newBuilder(
            URI.create("http://%s/v1/workflows/%s/signals".formatted(address, streamId)))
        .timeout(Duration.ofSeconds(40))
        .POST(
            HttpRequest.BodyPublishers.concat(
                HttpRequest.BodyPublishers.ofString(
                    "{\"requestId\":\"%s\",\"type\":\"Command\",\"schemaVersion\":1,\"data\":"
                        .formatted(requestId)),
                HttpRequest.BodyPublishers.fromPublisher(
                    HttpRequest.BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(data)),
                    data.length),
                HttpRequest.BodyPublishers.ofString("}")))
        .build();
  }

  static HttpClient createHttpClient() {
    return HttpClient.newBuilder()
        .version(HttpClient.Version.HTTP_1_1)
        .proxy(HttpClient.Builder.NO_PROXY)
        .build();
  }

  static long readField(WorkflowClient workflows, String streamId, String fieldName) {
    String state = Futures.await(workflows.getWorkflow(streamId)).getState().toStringUtf8();
    return Long.parseLong(
        Pattern.compile("\"" + fieldName + "\":(\\d+)")
            .matcher(state)
            .results()
            .findFirst()
            .orElseThrow()
            .group(1));
  }
}
