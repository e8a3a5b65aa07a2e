package io.pinlog.simulator.workflow;

import com.google.common.io.Resources;
import com.google.protobuf.ByteString;
import io.pinlog.api.Hashes;
import io.pinlog.testkit.ReleaseCompiler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.stream.Stream;

/** The releases of the simulated application. Each has its own state layout. */
enum ReleaseVariant {
  ORIGINAL(1, 1, -1),
  REFACTORED(1, 2, -1),
  REFACTORED_AGAIN(1, 3, -1),
  /** Decides differently on a frequent deposit, so preparation usually refuses it. */
  DIVERGENT(1, 4, 1),
  /** Decides differently only on a deposit that clients send once it is being deployed. */
  LATE_DIVERGENT(1, 5, ReleaseVariant.LATE_AMOUNT),
  SECOND_VERSION(2, 6, -1),
  SECOND_VERSION_LATE_DIVERGENT(2, 7, ReleaseVariant.LATE_AMOUNT);

  static final String APPLICATION = "wallet";
  static final int LATE_AMOUNT = 13;

  private static final String MIGRATION =
      "@Migration(from = 1) static State migrateState(JsonValue old, MigrationContext context) {"
          + " if (context.getTimers().containsKey(\"interest\")) context.cancelTimer(\"interest\");"
          + " else context.startTimer(\"interest\", Duration.ofMillis(500), new Deposit(2, \"\"));"
          + " return new State(old.getField(\"units\").asLong() % 50 * $SCALE); }";

  final int logicVersion;
  final boolean divergesLate;
  final ByteString jar;
  final ByteString releaseId;

  ReleaseVariant(int logicVersion, int scale, int ignoredAmount) {
    this.logicVersion = logicVersion;
    divergesLate = ignoredAmount == LATE_AMOUNT;
    byte[] bytes =
        ReleaseCompiler.compileRelease(
            readTemplate()
                .replace("$MIGRATION", logicVersion == 1 ? "" : MIGRATION)
                .replace("$VERSION", Integer.toString(logicVersion))
                .replace("$SCALE", Integer.toString(scale))
                .replace("$IGNORED_AMOUNT", Integer.toString(ignoredAmount)));
    jar = ByteString.copyFrom(bytes);
    releaseId = Hashes.computeSha256(bytes);
  }

  static ReleaseVariant getById(ByteString releaseId) {
    return Stream.of(values())
        .filter(variant -> variant.releaseId.equals(releaseId))
        .findAny()
        .orElseThrow();
  }

  private static String readTemplate() {
    try {
      return Resources.toString(
          Resources.getResource(ReleaseVariant.class, "Wallet.java.txt"), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
