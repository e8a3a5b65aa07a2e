package io.pinlog.testsupport.isolation;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import io.pinlog.api.v1.Payload;
import io.pinlog.client.Addresses;
import io.pinlog.client.Futures;
import io.pinlog.client.WorkflowClient;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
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
      class State { long addCount; long timerCount; long maxDelayMs; List<List<String>> items = new ArrayList<>(); }
      record View(long addCount, long timerCount, long maxDelayMs) {}

      @Workflow(type = "STREAM_TYPE", version = 1, startsOn = Command.class)
      class TenantLogic implements Logic<State, Command> {
        static long computeValue(long roundCount) {
          long value = 1;
          for (long round = 0; IS_FAULTY && round < roundCount; round++) value = value * 3 | 1;
          return value;
        }

        public State createInitialState() { return new State(); }

        public Object createView(State state) { return new View(state.addCount, state.timerCount, state.maxDelayMs); }
        public State applyEvent(State state, Command command, Context context) {
          switch (command.name()) {
            case "add" -> state.addCount++;
            case "compute" -> state.addCount += computeValue(command.value()) == 0 ? 0 : 1;
            case "forward" -> context.sendSignal(
                context.getStreamId() + "-receiver", new Command("compute", command.value(), ""));
            case "effect" -> context.scheduleEffect("job", command);
            case "grow" -> {
              for (long index = 0; IS_FAULTY && index < command.value(); index++) state.items.add(new ArrayList<>());
            }
            case "reset" -> state.maxDelayMs = 0;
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

  private static final String SIGNAL_PATH = "/v1/workflows/%s/signals";
  private static final String SIGNAL_PREFIX =
      "{\"requestId\":\"%s\",\"type\":\"Command\",\"schemaVersion\":1,\"data\":";
  private static final String OK_STATUS = "HTTP/1.1 200";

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

  /** {@code data} is the JSON of a command. */
  static HttpRequest createHttpSignal(
      String address, String streamId, String requestId, String data) {
    return HttpRequest.newBuilder(URI.create("http://" + address + SIGNAL_PATH.formatted(streamId)))
        .timeout(Duration.ofSeconds(40))
        .POST(HttpRequest.BodyPublishers.ofString(SIGNAL_PREFIX.formatted(requestId) + data + "}"))
        .build();
  }

  /**
   * Sends a signal on a connection of its own, and returns whether it was accepted. An HttpClient
   * would copy {@code data}, and the garbage of 256 large requests stalls this process for seconds.
   */
  static boolean postSignal(String address, String streamId, byte[] data) {
    HostAndPort target = Addresses.parseAddress(address);
    String prefix = SIGNAL_PREFIX.formatted("r");
    try (Socket socket = new Socket(target.getHost(), target.getPort())) {
      OutputStream output = socket.getOutputStream();
      output.write(
          "POST %s HTTP/1.1\r\nHost: %s\r\nContent-Length: %d\r\n\r\n%s"
              .formatted(
                  SIGNAL_PATH.formatted(streamId),
                  address,
                  prefix.length() + data.length + 1,
                  prefix)
              .getBytes(UTF_8));
      output.write(data);
      output.write('}');
      return new String(socket.getInputStream().readNBytes(OK_STATUS.length()), UTF_8)
          .equals(OK_STATUS);
    } catch (IOException e) {
      return false;
    }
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
