package io.pinlog.engine;

import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.RefusedSignal;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.engine.json.Codecs;
import io.pinlog.engine.json.PayloadCodec;
import io.pinlog.sdk.RefusalHandler;
import io.pinlog.sdk.SignalRefusal;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Turns the final refusal of a signal into an event of its sender. The record has the form of an
 * effect's failure event, so replay, digests and consumers need no rule of their own for it.
 */
final class RefusalEvents {
  private RefusalEvents() {}

  /**
   * Returns the input to execute and store in place of {@code input}, which has a refused signal.
   *
   * @param sender null if no logic can receive the event
   */
  static StreamRecord resolveInput(StreamRecord input, @Nullable WorkflowDefinition sender)
      throws ReflectiveOperationException {
    StreamRecord.Builder resolved = input.toBuilder().clearRefusedSignal();
    if (sender != null && sender.createLogic() instanceof RefusalHandler<?> handler) {
      Object event =
          handler.createRefusalEvent(new Refusal(input.getRefusedSignal(), sender.getCodecs()));
      if (event != null) {
        resolved
            .setKind(RecordKind.EFFECT_FINISHED)
            .setPayload(sender.getCodecs().encodeEvent(event));
      }
    }
    return resolved.build();
  }

  private record Refusal(RefusedSignal signal, Codecs codecs) implements SignalRefusal {
    @Override
    public String getReceiverId() {
      return signal.getDecision().getName();
    }

    @Override
    public <T> Optional<T> findSignal(Class<T> type) {
      PayloadCodec codec = codecs.getEventCodec(type);
      return Optional.of(signal.getDecision().getPayload())
          .filter(codec::matchesPayload)
          .map(payload -> type.cast(codec.decodePayload(payload)));
    }

    @Override
    public String getCode() {
      return signal.getFailure().getCode().name();
    }

    @Override
    public String getReason() {
      return signal.getFailure().getReason();
    }

    @Override
    public String getMessage() {
      return signal.getFailure().getMessage();
    }
  }
}
