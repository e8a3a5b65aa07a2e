import static io.pinlog.client.Futures.await;

import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.StreamChange;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.ProjectionClient;
import io.pinlog.client.Subscription;
import io.pinlog.client.WorkflowClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Signals, reads its own writes and subscribes. Arguments: addresses, key prefix, stop file. */
final class ClientLoad {
  public static void main(String[] arguments) throws Exception {
    try (PinlogClient client = PinlogClient.connect(arguments[0])) {
      WorkflowClient workflows = new WorkflowClient(client);
      ProjectionClient projections = new ProjectionClient(client);
      Subscription subscription = Subscription.open(client, List.of("counter"));
      Map<String, Long> recordCounts = new HashMap<>();
      int index = 0;
      for (; !Files.exists(Path.of(arguments[2])); index++) {
        String streamId = "counter/" + arguments[1] + index % 50;
        String requestId = "r" + index;
        long position = index / 50;
        try {
          callWithRetries(() -> workflows.sendSignal(streamId, requestId, createPayload(-1)));
          System.out.println("VIOLATION: accepted " + requestId);
        } catch (PinlogException e) {
          checkEqual("code", ErrorCode.LOGIC_FAILED, e.getCode());
        }
        var step = callWithRetries(() -> workflows.sendSignal(streamId, requestId, createPayload(1)));
        checkEqual("position", position, step.getPosition());
        for (String name : List.of("keyed", "report")) {
          callWithRetries(
              () -> projections.awaitRecord(name, streamId, position, Duration.ofSeconds(20)));
        }
        var view = callWithRetries(() -> projections.getRow("keyed", streamId));
        checkEqual(
            "row",
            List.of("{\"amount\":" + (position + 1) + "}"),
            view.getRowsList().stream().map(row -> row.getValue().toStringUtf8()).toList());
        for (StreamChange change : subscription.pollChanges(Duration.ofMillis(1))) {
          long recordCount = recordCounts.merge(change.getStreamId(), 1L, Long::sum);
          checkEqual("delivered position", recordCount - 1, change.getRecord().getPosition());
        }
      }
      System.out.println("signal count " + index);
    }
  }

  private static Payload createPayload(int amount) {
    ByteString data = ByteString.copyFromUtf8("{\"amount\":" + amount + "}");
    return Payload.newBuilder().setType("Add").setSchemaVersion(1).setData(data).build();
  }

  private static void checkEqual(String name, Object expected, Object found) {
    if (!expected.equals(found)) {
      System.out.printf("VIOLATION: expected %s %s, found %s%n", name, expected, found);
    }
  }

  private static <T> T callWithRetries(Supplier<CompletableFuture<T>> call) {
    while (true) {
      try {
        return await(call.get());
      } catch (PinlogException e) {
        if (!e.isRetryable()) {
          throw e;
        }
        System.out.println("retry: " + e.getMessage());
      }
    }
  }
}
