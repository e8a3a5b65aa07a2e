package io.pinlog.testkit;

import com.google.protobuf.ByteString;
import io.pinlog.api.FieldChanges;
import io.pinlog.api.v1.Payload;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;

/** The ledger application, which uses every feature of the engine, and random histories of it. */
final class Ledgers {
  static final Path GOLDEN_DIRECTORY =
      Path.of(System.getProperty("pinlog.root"), "testkit/src/test/resources/golden");
  static final String STREAM_ID = "ledger/1";

  private Ledgers() {}

  static String readSource() {
    try {
      return Files.readString(GOLDEN_DIRECTORY.resolve("Ledger.java.txt"))
          // The frozen source is older than the declaration that migrations need.
          .replace("name = \"balances\"", "name = \"balances\", ignoresStateChanges = true");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The JSON may use single quotes. */
  static Payload createPayload(String type, int schemaVersion, String json) {
    return Payload.newBuilder()
        .setType(type)
        .setSchemaVersion(schemaVersion)
        .setData(ByteString.copyFromUtf8(json.replace('\'', '"')))
        .build();
  }

  /** Interleaves signals, timers, effect results and migrations on an existing workflow. */
  static void runRandomSteps(WorkflowTester tester, long seed, int stepCount) {
    Random random = new Random(seed);
    for (int step = 0; step < stepCount; step++) {
      int number = random.nextInt(12);
      tester.sendSignal(
          STREAM_ID,
          switch (random.nextInt(8)) {
            case 0 -> createPayload("Put", 3, "{'key':'k" + number + "', 'amount':" + step + "}");
            case 1 -> createPayload("Put", 1, "{'keys':'z,k" + number + ",a'}");
            case 2 -> createPayload("Put", 1, "{'keys':''}");
            case 3 -> createPayload("Put", 4, "{'key':'d','amount':" + number + ".5}");
            case 4 ->
                createPayload(
                    "Schedule", 1, "{'timer':'t" + number % 2 + "','delayMs':" + number + "}");
            case 5 -> createPayload("Cancel", 1, "{'timer':'t" + number % 2 + "'}");
            case 6 -> createPayload("Call", 1, "{'value':" + number + "}");
            default ->
                createPayload(
                    "Forward", 1, "{'target':'" + (number < 8 ? STREAM_ID : "unknown/1") + "'}");
          });
      if (random.nextInt(3) == 0) {
        tester.advanceTime(Duration.ofMillis(random.nextInt(10)));
      }
      if (random.nextInt(15) == 0) {
        tester.migrateWorkflow(STREAM_ID, 1 + random.nextInt(2), List.of(FieldChanges.ROOT_PATH));
      }
    }
  }
}
