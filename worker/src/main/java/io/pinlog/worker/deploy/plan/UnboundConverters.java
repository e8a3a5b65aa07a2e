package io.pinlog.worker.deploy.plan;

import com.google.protobuf.ByteString;
import io.pinlog.api.BindingKeys;
import io.pinlog.api.Deployments;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.Binding;
import io.pinlog.api.v1.BindingKey;
import io.pinlog.api.v1.BindingKind;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.EventSchema;
import io.pinlog.api.v1.Payload;
import io.pinlog.engine.check.Bindings;
import io.pinlog.engine.check.DeployedLogic;
import io.pinlog.engine.check.SchemaCheck;
import io.pinlog.engine.check.SchemaKey;
import io.pinlog.engine.schema.ConversionRoutes;
import io.pinlog.engine.schema.ConversionRoutes.Access;
import java.util.List;
import java.util.Set;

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

  /** Returns whether a withdrawn or suspended version cannot read the source of {@code key}. */
  static boolean isNeededByWithdrawnVersion(
      Deployment deployment, BindingKey key, ReleaseCode code) {
    return listWithdrawnVersions(deployment, code).stream()
        .anyMatch(
            version ->
                version.getStreamType().equals(key.getStreamType())
                    && !version.inputs().contains(ReleaseCode.getSchema(key)));
  }

  /**
   * Refuses a {@code release} that has neither the source nor the code of a converter that a
   * rollback has unbound. It may rely on that converter, and projections would skip the source.
   */
  static void checkOmittedConverters(
      Deployment current, ByteString release, BindFlags flags, ReleaseCode code) {
    for (DeployedLogic withdrawn : listWithdrawnVersions(current, code)) {
      ByteString owner = withdrawn.assignment().getRelease();
      String streamType = withdrawn.getStreamType();
      int version = code.getHighestVersion(release, streamType);
      if (version <= withdrawn.logic().getLogicVersion()
          || Deployments.findReplayAssignment(current, streamType, version) != null) {
        continue;
      }
      Set<SchemaKey> inputs =
          SchemaKey.collectKeys(
              SchemaCheck.getLogic(code.getManifest(release), streamType, version).getEventsList());
      for (BindingKey key : code.listKeys(owner)) {
        if (isConverter(key)
            && key.getStreamType().equals(streamType)
            && !isBound(current, key)
            && !inputs.contains(ReleaseCode.getSchema(key))
            && !code.hasCode(release, key)
            && !flags.containsKey(key)
            && joinsDistinctEvents(current, key, owner, code)) {
          String name = BindingKeys.formatKey(key);
          throw new PinlogException(
              ErrorCode.CONFLICT,
              "%s version %d does not read %s, which the start version stores, and a rollback has unbound %s. Add the converter to this JAR, or pass %s to bind it again, or %s to leave that event unconverted."
                  .formatted(
                      streamType,
                      version,
                      ReleaseCode.getSchema(key),
                      name,
                      BindFlags.formatFlag(name, ReleaseCode.formatRelease(owner)),
                      BindFlags.formatFlag(name, "none")));
        }
      }
    }
  }

  /** Returns a note for each converter that {@code previous} binds and {@code next} does not. */
  static List<String> describeUnbindings(Deployment previous, Deployment next) {
    return previous.getBindingTable().getBindingsList().stream()
        .map(Binding::getKey)
        .filter(key -> isConverter(key) && isBound(previous, key) && !isBound(next, key))
        .distinct()
        .map(
            key ->
                "%s is no longer bound. If it was faulty, rebuild the projections that have used it."
                    .formatted(BindingKeys.formatKey(key)))
        .toList();
  }

  private static List<DeployedLogic> listWithdrawnVersions(
      Deployment deployment, ReleaseCode code) {
    return DeployedLogic.listVersions(deployment, code::getManifest).stream()
        .filter(version -> version.isAboveStartVersion() && !version.isRamping())
        .toList();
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
