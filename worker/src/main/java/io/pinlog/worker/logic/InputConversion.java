package io.pinlog.worker.logic;

import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.engine.EventConverter;
import io.pinlog.engine.Release;
import io.pinlog.engine.WorkflowDefinition;
import io.pinlog.engine.WorkflowInstance;
import io.pinlog.engine.check.Bindings;
import io.pinlog.engine.check.SchemaKey;
import io.pinlog.worker.logic.LogicRunner.CallKey;
import io.pinlog.worker.logic.LogicRunner.CallKind;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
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
        switch (input.getKind()) {
          case SIGNAL, EFFECT_FINISHED, CHILD_FINISHED, CANCEL_REQUESTED -> true;
          default -> false;
        };
    if (!isFromProducer || !input.hasPayload() || !serving.hasDefinition()) {
      return input;
    }
    WorkflowDefinition target = serving.getDefinition();
    if (target.canReadPayload(input.getPayload())
        && (shadow == null || shadow.getDefinition().canReadPayload(input.getPayload()))) {
      return input;
    }
    EventConverter.Environment environment =
        new EventConverter.Environment() {
          @Override
          public Optional<Release> findConverterRelease(boolean isUpcaster, Payload schema) {
            return new Bindings(deployment, id -> releases.getRelease(id).getManifest())
                .findConverter(isUpcaster, target.getStreamType(), new SchemaKey(schema))
                .map(releases::getRelease);
          }

          @Override
          public boolean isFourthLevel() {
            return deployment.hasBindingTable();
          }

          @Override
          public <T> T runLogic(Supplier<T> logic) {
            return runner.runLogic(
                new CallKey(
                    CallKind.DOWNCAST, deployment.getCurrentRelease(), input.getRequestId()),
                logic);
          }
        };
    return new EventConverter(target.getStreamType(), environment)
        .convertInput(
            input, shadow == null ? List.of(target) : List.of(target, shadow.getDefinition()));
  }
}
