package io.pinlog.worker.deploy.plan;

import com.google.protobuf.ByteString;
import io.pinlog.api.BindingKeys;
import io.pinlog.api.v1.Binding;
import io.pinlog.api.v1.BindingKey;
import io.pinlog.api.v1.BindingKind;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.EventSchema;
import io.pinlog.api.v1.Payload;
import io.pinlog.engine.check.Bindings;
import io.pinlog.engine.check.DeployedLogic;
import io.pinlog.engine.check.SchemaKey;
import io.pinlog.engine.schema.ConversionRoutes;
import io.pinlog.engine.schema.ConversionRoutes.Access;
import java.util.List;

/** Keeps what each converter returned after it has left the binding table, until it is back. */
final class UnboundConverters {
  private UnboundConverters() {}

  /** Returns {@code next} with the converters that {@code previous} knows and it does not bind. */
  static Deployment recordConverters(Deployment previous, Deployment next, ReleaseCode code) {
    Deployment.Builder recorded = Bindings.clearUnboundConverters(next).toBuilder();
    previous.getBindingTable().getUnboundConvertersList().stream()
        .filter(unbound -> !isBound(next, unbound.getKey()))
        .forEach(unbound -> recorded.getBindingTableBuilder().addUnboundConverters(unbound));
    Bindings bindings = new Bindings(previous, code::getManifest);
    for (Binding binding : previous.getBindingTable().getBindingsList()) {
      BindingKey key = binding.getKey();
      if (isConverter(key)
          && binding.getMaxVersion() == BindingKeys.ALL_VERSIONS
          && !isBound(next, key)) {
        List<EventSchema> targets =
            bindings.listTargets(binding.getRelease(), key).stream()
                .filter(target -> !readsAsDistinctEvents(next, key, target, code))
                .toList();
        if (!targets.isEmpty()) {
          recorded
              .getBindingTableBuilder()
              .addUnboundConvertersBuilder()
              .setKey(key)
              .addAllTargets(targets);
        }
      }
    }
    return recorded.build();
  }

  static boolean isConverter(BindingKey key) {
    return key.getKind() == BindingKind.BINDING_UPCASTER
        || key.getKind() == BindingKind.BINDING_DOWNCASTER;
  }

  /**
   * Returns whether the converter of {@code release} only turns an event of {@code deployment} into
   * others of it. While it is bound, it changes what that logic's records mean to a projection.
   */
  static boolean joinsDistinctEvents(
      Deployment deployment, BindingKey key, ByteString release, ReleaseCode code) {
    List<EventSchema> targets =
        isConverter(key)
            ? new Bindings(deployment, code::getManifest).listTargets(release, key)
            : List.of();
    return !targets.isEmpty()
        && targets.stream()
            .allMatch(
                target ->
                    !target.getType().equals(key.getEvent())
                        && readsAsDistinctEvents(deployment, key, target, code));
  }

  /**
   * Returns whether logic for new streams reads both the source of {@code key} and {@code target}
   * without an upcaster. Unbinding then withdraws a faulty conversion, and no projection needs it.
   */
  private static boolean readsAsDistinctEvents(
      Deployment deployment, BindingKey key, EventSchema target, ReleaseCode code) {
    Payload source = new SchemaKey(key.getEvent(), key.getSchemaVersion()).createPayload();
    return DeployedLogic.listVersions(deployment, code::getManifest).stream()
        .filter(
            version ->
                version.getsNewStreams() && version.getStreamType().equals(key.getStreamType()))
        .map(version -> ConversionRoutes.describeEachReader(List.of(version.logic())))
        .anyMatch(
            reader ->
                reader.apply(source) == Access.DIRECT
                    && reader.apply(new SchemaKey(target).createPayload()) == Access.DIRECT);
  }

  private static boolean isBound(Deployment deployment, BindingKey key) {
    return BindingKeys.findBinding(deployment.getBindingTable(), key, BindingKeys.ALL_VERSIONS)
        .isPresent();
  }
}
