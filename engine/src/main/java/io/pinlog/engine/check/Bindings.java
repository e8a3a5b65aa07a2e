package io.pinlog.engine.check;

import com.google.protobuf.ByteString;
import io.pinlog.api.BindingKeys;
import io.pinlog.api.v1.Binding;
import io.pinlog.api.v1.BindingKey;
import io.pinlog.api.v1.BindingState;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ProjectionManifest;
import io.pinlog.api.v1.ReleaseManifest;
import io.pinlog.api.v1.VersionAssignment;
import java.util.Optional;
import java.util.function.Function;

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
