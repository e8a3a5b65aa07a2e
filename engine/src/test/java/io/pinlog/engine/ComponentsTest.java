package io.pinlog.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.pinlog.api.Imports;
import io.pinlog.api.v1.Decision;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.Task;
import io.pinlog.engine.json.Codecs;
import io.pinlog.engine.task.EffectDefinition;
import io.pinlog.sdk.Context;
import io.pinlog.sdk.Effect;
import io.pinlog.sdk.EffectContext;
import io.pinlog.sdk.EffectHandler;
import io.pinlog.sdk.Logic;
import io.pinlog.sdk.Projection;
import io.pinlog.sdk.Projector;
import io.pinlog.sdk.RecordInfo;
import io.pinlog.sdk.RowChange;
import io.pinlog.sdk.Rows;
import io.pinlog.sdk.Secrets;
import io.pinlog.sdk.Workflow;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Tests the life cycle of effect handlers, and the failure paths of projections. */
class ComponentsTest {
  private static final List<String> CALLS = new ArrayList<>();

  record Ping(String key) {}

  @Workflow(type = "probe", version = 1, startsOn = Ping.class)
  static final class ProbeLogic implements Logic<Ping, Ping> {
    @Override
    public Ping applyEvent(Ping state, Ping event, Context context) {
      return event;
    }
  }

  @Effect(type = "probe", name = "echo")
  static final class EchoHandler implements EffectHandler<Ping, Ping> {
    @Override
    public void open(Secrets secrets) {
      CALLS.add("open " + secrets.getSecret("NAME"));
    }

    @Override
    public Ping runEffect(Ping request, EffectContext context) {
      CALLS.add("run " + context.getAttempt());
      return request;
    }

    @Override
    public Ping createFailureEvent(Ping request, String message) {
      return new Ping(message);
    }

    @Override
    public void close() {
      CALLS.add("close");
    }
  }

  @Projection(type = "probe", name = "numbers")
  static final class Numbers implements Projector<Ping, Long> {
    @Override
    public void applyEvent(Ping event, RecordInfo record, Rows<Long> rows) {
      rows.mergeRow("count", 1L);
      rows.mergeRow("sum", Long.valueOf(event.key()));
    }

    @Override
    public void applyRowChange(RowChange change, RecordInfo record, Rows<Long> rows) {
      rows.mergeRow(change.table(), 1L);
    }

    @Override
    public Long mergeRows(Long left, Long right) {
      return left + right;
    }
  }

  private final Release release =
      Release.fromClasses(ProbeLogic.class, EchoHandler.class, Numbers.class);
  private final ProjectionDefinition projection = release.findProjection("numbers").orElseThrow();
  private final List<String> writtenKeys = new ArrayList<>();
  private final RowStore store =
      new RowStore() {
        @Override
        public ByteString getRow(String key) {
          return ByteString.copyFromUtf8("0");
        }

        @Override
        public void putRow(String key, ByteString json) {
          writtenKeys.add(key);
        }

        @Override
        public void deleteRow(String key) {
          writtenKeys.add(key);
        }
      };

  @Test
  void handlerReopensAfterAFailedOpenAndClosesOnce() {
    EffectDefinition effect = release.findEffect("echo").orElseThrow();
    Task task =
        Task.newBuilder().setDecision(Decision.newBuilder().setPayload(encodePing("a"))).build();
    assertThat(
            effect
                .runEffect(task, 1, name -> Optional.empty(), text -> text.replace("NAME", "***"))
                .getThrown()
                .getMessage())
        .contains("Secret *** is not set");
    assertThat(effect.createFailureEvent(task, "failed")).isEqualTo(encodePing("failed"));
    assertThat(effect.runEffect(task, 2, Optional::of, text -> text).getEvent())
        .isEqualTo(encodePing("a"));
    assertThat(effect.runEffect(task, 3, Optional::of, text -> text).getEvent())
        .isEqualTo(encodePing("a"));
    release.close();
    release.close();
    assertThat(CALLS).containsExactly("open NAME", "run 2", "run 3", "close");
    assertThat(
            IntStream.of(1, 3, 5000)
                .mapToLong(attempt -> effect.computeBackoff(attempt).toSeconds()))
        .containsExactly(1L, 4L, 60L);
  }

  @Test
  void failedProjectionStepWritesNothing() {
    Consumer<Payload> projector =
        payload ->
            new ProjectionStep(
                    projection, "probe/1", Inputs.createSignal("r", payload, 0), List.of(payload))
                .updateRows(store);
    assertThatThrownBy(() -> projector.accept(encodePing("text")))
        .hasMessageContainingAll("probe/1", "NumberFormatException");
    assertThatThrownBy(
            () -> projector.accept(encodePing("1").toBuilder().setSchemaVersion(2).build()))
        .hasMessageContaining("schema version in [1], found 2");
    assertThat(writtenKeys).isEmpty();
    projector.accept(encodePing("1"));
    assertThat(writtenKeys).containsExactly("count", "sum");
  }

  @Test
  void projectorReceivesImportedRows() {
    StreamRecord.Builder record = StreamRecord.newBuilder().setKind(RecordKind.IMPORTED);
    record
        .getPayloadBuilder()
        .setType(Imports.BASELINE_TYPE)
        .setSchemaVersion(Imports.PAYLOAD_SCHEMA_VERSION)
        .setData(ByteString.copyFromUtf8("{\"tables\":{\"claims\":[{}],\"notes\":[{}]}}"));
    new ProjectionStep(projection, "probe/1", record.build(), List.of()).updateRows(store);
    assertThat(writtenKeys).containsExactly("claims", "notes");
  }

  private static Payload encodePing(String key) {
    return new Codecs().encodeEvent(new Ping(key));
  }
}
