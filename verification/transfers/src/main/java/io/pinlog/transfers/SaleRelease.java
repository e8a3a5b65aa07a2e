package io.pinlog.transfers;

import com.google.protobuf.ByteString;
import io.pinlog.api.Hashes;
import io.pinlog.testkit.ReleaseCompiler;
import java.util.List;

/** One JAR of the {@link ProjectorWorkload}. Each logic version emits one more event. */
record SaleRelease(int logicVersion, Variant variant, ByteString jar, ByteString id) {
  /** Also the name of the stream type and of the projection. */
  static final String APPLICATION = "sale";

  static final int MAX_VERSION = 3;
  private static final List<String> EVENT_NAMES = List.of("Sale", "Fee", "Tax");

  /** The projector. It reads the events of its own logic version, unless it drops one. */
  enum Variant {
    ORIGINAL(1),
    FIXED(1),
    SECOND(2),
    DROPPING(2),
    FORGETTING(3);

    final int rowVersion;

    Variant(int rowVersion) {
      this.rowVersion = rowVersion;
    }

    boolean dropsEvent(String eventName) {
      return this == DROPPING && eventName.equals("Fee");
    }
  }

  static SaleRelease compile(int logicVersion, Variant variant) {
    StringBuilder classes = new StringBuilder();
    StringBuilder statements = new StringBuilder();
    for (String name : EVENT_NAMES.subList(1, logicVersion)) {
      classes.append(
          "record %1$s() %2$s { public String getName() { return \"%1$s\"; } }"
              .formatted(name, variant.dropsEvent(name) ? "" : "implements Projected"));
      statements.append("context.emitEvent(new %s());".formatted(name));
    }
    byte[] jar =
        ReleaseCompiler.compileRelease(
            AccountSource.readTemplate("Sale.java.txt")
                .replace("$TYPE", APPLICATION)
                .replace("$LOGIC_VERSION", Integer.toString(logicVersion))
                .replace("$ROW_VERSION", Integer.toString(variant.rowVersion))
                .replace("$FORGETS", Boolean.toString(variant == Variant.FORGETTING))
                .replace("$RELEASE", variant + " " + logicVersion)
                .replace("$EMITTED_EVENTS", classes)
                .replace("$EMIT_STATEMENTS", statements));
    return new SaleRelease(
        logicVersion, variant, ByteString.copyFrom(jar), Hashes.computeSha256(jar));
  }

  /** Returns the input and the emitted events of each record of {@code logicVersion}. */
  static List<String> listStoredEvents(int logicVersion) {
    return EVENT_NAMES.subList(0, logicVersion);
  }

  boolean readsEvent(String name) {
    return listStoredEvents(logicVersion).contains(name) && !variant.dropsEvent(name);
  }

  int getRowVersion() {
    return variant.rowVersion;
  }

  @Override
  public String toString() {
    return variant + " " + logicVersion;
  }
}
