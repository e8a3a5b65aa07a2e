package io.pinlog.worker.projection;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.ProjectionManifest;
import io.pinlog.engine.Release;
import io.pinlog.testkit.ReleaseCompiler;
import java.util.stream.Stream;

/** The releases of {@link ModelCluster}. Each record gets a row that names its projector. */
@SuppressWarnings("ImmutableEnumChecker") // No test closes a release.
enum ModelRelease {
  FIRST("version = 1"),
  FIXED("version = 1"),
  FORGETTING("version = 1, forgetsDeletedStreams = true"),
  SECOND("version = 2"),
  UNDECLARED("version = 1", /* mirrorsState= */ false),
  IGNORING("version = 1, ignoresStateChanges = true", /* mirrorsState= */ false);

  static final String NAME = "order";

  final Release release;

  ModelRelease(String options) {
    this(options, /* mirrorsState= */ true);
  }

  ModelRelease(String options, boolean mirrorsState) {
    String source =
        """
      import io.pinlog.sdk.*;
      import java.util.Optional;
      record Pay() {}
      record Order() {}
      @Workflow(type = "order", version = 1, startsOn = Pay.class)
      class OrderLogic implements Logic<Order, Pay> {
        public Order applyEvent(Order order, Pay pay, Context context) { return new Order(); }
      }
      @Projection(name = "order", type = "order", %s)
      class Records implements Projector<Pay, String> {
        public void applyEvent(Pay pay, RecordInfo record, Rows<String> rows) {
          rows.mergeRow(record.streamId() + "@" + record.position(), "%s");
        }
        public void applyReset(StateReset reset, RecordInfo record, Rows<String> rows) {
          applyEvent(null, record, rows);
        }
        public void applyCancellation(
            String reason, Optional<JsonValue> state, RecordInfo record, Rows<String> rows) {
          applyEvent(null, record, rows);
        }
        public String mergeRows(String left, String right) { return left + " and " + right; }
      }
      """
            .formatted(options, name());
    release =
        Release.load(
            ReleaseCompiler.compileRelease(
                mirrorsState
                    ? source
                    : source.replaceAll("apply(Reset|Cancellation)", "ignore$1")));
  }

  static ModelRelease fromId(ByteString id) {
    return Stream.of(values()).filter(other -> other.getId().equals(id)).findAny().orElseThrow();
  }

  ByteString getId() {
    return release.getId();
  }

  ProjectionManifest getManifest() {
    return release.getManifest().getProjections(0);
  }
}
