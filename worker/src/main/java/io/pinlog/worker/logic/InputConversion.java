package io.pinlog.worker.logic;

import com.google.protobuf.ByteString;
import io.pinlog.api.Suppliers;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.engine.Release;
import io.pinlog.engine.WorkflowDefinition;
import io.pinlog.engine.WorkflowInstance;
import io.pinlog.worker.logic.LogicRunner.CallKey;
import io.pinlog.worker.logic.LogicRunner.CallKind;
import org.jspecify.annotations.Nullable;

/** Converts a signal or an effect result, on admission, to a schema that its stream reads. */
public final class InputConversion {
  private InputConversion() {}

  /**
   * Returns {@code input}, with a delivered payload if {@code serving} or {@code shadow} cannot
   * read the original and the converters of {@code deployment} lead to a schema that it can.
   */
  public static StreamRecord convertInput(
      StreamRecord input,
      WorkflowInstance serving,
      @Nullable WorkflowInstance shadow,
      Deployment deployment,
      ReleaseCache releases,
      LogicRunner runner) {
    boolean isFromProducer =
        input.getKind() == RecordKind.SIGNAL || input.getKind() == RecordKind.EFFECT_FINISHED;
    if (!isFromProducer || !input.hasPayload() || !serving.hasDefinition()) {
      return input;
    }
    Payload payload = input.getPayload();
    WorkflowDefinition target =
        shadow != null && !shadow.getDefinition().canReadPayload(payload)
            ? shadow.getDefinition()
            : serving.getDefinition();
    if (target.canReadPayload(payload)) {
      return input;
    }
    for (ByteString id :
        Suppliers.listConverterReleases(
            deployment, target.getStreamType(), payload.getType(), payload.getSchemaVersion())) {
      Release supplier = releases.getRelease(id);
      StreamRecord converted =
          runner.runLogic(
              new CallKey(CallKind.DOWNCAST, id, input.getRequestId()),
              () -> supplier.downcastInput(input, target));
      if (converted.hasDeliveredPayload()) {
        return converted;
      }
    }
    return input;
  }
}
