package io.pinlog.transfers;

import com.google.protobuf.ByteString;
import io.pinlog.api.Hashes;
import io.pinlog.testkit.ReleaseCompiler;
import java.util.List;

/** One JAR, which implements one logic version of an application's only stream type. */
record AccountRelease(
    String application, int logicVersion, Variant variant, ByteString jar, ByteString id) {
  static final int MAX_VERSION = 3;
  static final int THROWING_CENTS = 13;

  enum Variant {
    ORIGINAL,
    /** Has the same decisions and view. Every variant has its own state layout. */
    REFACTORED,
    /** Omits the fee of a withdrawal. */
    OVERPAYING,
    /** Throws on a credit of {@link #THROWING_CENTS}. */
    THROWING;

    int getFeeCents() {
      return this == OVERPAYING ? 0 : 5;
    }

    int getUnitsPerCent() {
      return 1 + List.of(values()).indexOf(this);
    }

    boolean isFaulty() {
      return this == OVERPAYING || this == THROWING;
    }
  }

  static AccountRelease compile(String application, int logicVersion, Variant variant) {
    byte[] jar =
        ReleaseCompiler.compileRelease(
            AccountSource.createSource(application, logicVersion, variant));
    return new AccountRelease(
        application, logicVersion, variant, ByteString.copyFrom(jar), Hashes.computeSha256(jar));
  }

  @Override
  public String toString() {
    return application + " " + logicVersion + " " + variant;
  }
}
