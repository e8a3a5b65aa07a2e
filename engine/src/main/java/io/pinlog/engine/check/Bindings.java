package io.pinlog.engine.check;

import com.google.protobuf.ByteString;
import io.pinlog.api.BindingKeys;
import io.pinlog.api.Suppliers;
import io.pinlog.api.v1.Binding;
import io.pinlog.api.v1.BindingKey;
import io.pinlog.api.v1.BindingKind;
import io.pinlog.api.v1.BindingState;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.EventSchema;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.ProjectionManifest;
import io.pinlog.api.v1.ReleaseManifest;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.engine.schema.ConversionRoutes;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Finds the one release that runs a handler, converter or projector in a generation. Each result
 * has that code. {@code manifests} is called only for a generation without a binding table.
 */
public record Bindings(Deployment deployment, Function<ByteString, ReleaseManifest> manifests) {
  /** Finds the handler of {@code request} for the streams of {@code assignment}. */
  public Optional<ByteString> findHandler(
      String streamType, VersionAssignment assignment, String effectName, SchemaKey request) {
    return deployment.hasBindingTable()
        ? findRunnableRelease(
            BindingKeys.createHandlerKey(streamType, effectName, request.name(), request.version()),
            assignment.getLogicVersion())
        : new ThirdLevelLookup(deployment, manifests)
            .findHandler(streamType, assignment, effectName, request);
  }

  /** Finds the upcaster or the downcaster from {@code source}, unless it is suspended. */
  public Optional<ByteString> findConverter(
      boolean isUpcaster, String streamType, SchemaKey source) {
    return deployment.hasBindingTable()
        ? findRunnableRelease(
            BindingKeys.createConverterKey(isUpcaster, streamType, source.name(), source.version()),
            BindingKeys.ALL_VERSIONS)
        : new ThirdLevelLookup(deployment, manifests).findConverter(isUpcaster, streamType, source);
  }

  /** Returns the results of the converters from {@code source} that are suspended or unbound. */
  public List<Payload> listUnavailableTargets(String streamType, SchemaKey source) {
    List<Payload> targets = new ArrayList<>();
    for (boolean isUpcaster : new boolean[] {true, false}) {
      if (findConverter(isUpcaster, streamType, source).isPresent()) {
        continue;
      }
      BindingKey key =
          BindingKeys.createConverterKey(isUpcaster, streamType, source.name(), source.version());
      List<ByteString> suspendedReleases =
          deployment.hasBindingTable()
              ? BindingKeys.findBinding(deployment.getBindingTable(), key, BindingKeys.ALL_VERSIONS)
                  .map(Binding::getRelease)
                  .stream()
                  .toList()
              : Suppliers.listSuspendedReleases(deployment, streamType);
      Stream.concat(
              suspendedReleases.stream().flatMap(release -> listTargets(release, key).stream()),
              deployment.getBindingTable().getUnboundConvertersList().stream()
                  .filter(unbound -> unbound.getKey().equals(key))
                  .flatMap(unbound -> unbound.getTargetsList().stream()))
          .forEach(target -> targets.add(new SchemaKey(target).createPayload()));
    }
    return targets;
  }

  /**
   * Returns the results, without their shapes, of the converter that {@code release} has for {@code
   * key}.
   */
  public List<EventSchema> listTargets(ByteString release, BindingKey key) {
    Payload source = new SchemaKey(key.getEvent(), key.getSchemaVersion()).createPayload();
    return manifests.apply(release).getLogicList().stream()
        .filter(logic -> logic.getStreamType().equals(key.getStreamType()))
        .flatMap(
            logic ->
                key.getKind() == BindingKind.BINDING_UPCASTER
                    ? ConversionRoutes.findUpcaster(logic, source).stream()
                        .flatMap(upcaster -> upcaster.getTargetsList().stream())
                        .map(ConversionRoutes::getSchema)
                    : ConversionRoutes.findDowncastTarget(logic, source).stream())
        .distinct()
        .map(
            target ->
                EventSchema.newBuilder()
                    .setType(target.getType())
                    .setSchemaVersion(target.getSchemaVersion())
                    .build())
        .toList();
  }

  /** Returns {@code deployment} without its record of the converters that it no longer binds. */
  public static Deployment clearUnboundConverters(Deployment deployment) {
    return deployment.getBindingTable().getUnboundConvertersCount() == 0
        ? deployment
        : deployment.toBuilder()
            .setBindingTable(deployment.getBindingTable().toBuilder().clearUnboundConverters())
            .build();
  }

  /** Finds the release for tables, for merges, and for the events without a binding. */
  public Optional<ByteString> findMainProjector(ProjectionManifest projection) {
    return findProjector(projection, new SchemaKey("", 0)).map(Binding::getRelease);
  }

  /**
   * Finds the projector that reads {@code event} as stored. If it is suspended, it must not run.
   */
  public Optional<Binding> findProjector(ProjectionManifest projection, SchemaKey event) {
    return deployment.hasBindingTable()
        ? BindingKeys.findBinding(
            deployment.getBindingTable(),
            BindingKeys.createProjectorKey(projection, event.name(), event.version()),
            BindingKeys.ALL_VERSIONS)
        : new ThirdLevelLookup(deployment, manifests).findProjector(projection, event);
  }

  private Optional<ByteString> findRunnableRelease(BindingKey key, int logicVersion) {
    return BindingKeys.findBinding(deployment.getBindingTable(), key, logicVersion)
        .filter(binding -> binding.getState() != BindingState.BINDING_SUSPENDED)
        .map(Binding::getRelease);
  }
}
