package io.pinlog.engine.check;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.pinlog.api.BindingKeys;
import io.pinlog.api.Suppliers;
import io.pinlog.api.v1.Binding;
import io.pinlog.api.v1.BindingState;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.EffectManifest;
import io.pinlog.api.v1.LogicManifest;
import io.pinlog.api.v1.ProjectionManifest;
import io.pinlog.api.v1.ProjectorManifest;
import io.pinlog.api.v1.ReleaseManifest;
import io.pinlog.api.v1.VersionAssignment;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Selects code from the suppliers of a generation below feature level 4, as release 0.3.0 does.
 * Workers use it until the generation is converted, and the conversion tabulates its results.
 */
record ThirdLevelLookup(Deployment deployment, Function<ByteString, ReleaseManifest> manifests) {
  /**
   * Returns the first supplier that reads the request and has only deliverable results. Otherwise
   * returns the last one that reads the request, which is the closest to the stream's own release.
   */
  Optional<ByteString> findHandler(
      String streamType, VersionAssignment assignment, String effectName, SchemaKey request) {
    Iterator<ByteString> suppliers =
        HandlerReleases.listReleases(deployment, streamType, assignment, effectName, manifests)
            .iterator();
    ByteString selected = null;
    while (suppliers.hasNext()) {
      ByteString release = suppliers.next();
      EffectManifest effect = findReader(release, effectName, request).orElse(null);
      if (effect == null) {
        continue;
      }
      selected = release;
      // A handler may declare results that it never returns to the logic of its own release.
      boolean isOwnAndCurrent =
          release.equals(assignment.getRelease())
              && release.equals(deployment.getCurrentRelease())
              && assignment.getShadowRelease().isEmpty();
      if (isOwnAndCurrent || canDeliverResults(streamType, assignment, effect)) {
        break;
      }
    }
    // Only a withdrawn release may have the handler of an effect that it scheduled.
    return Optional.ofNullable(selected)
        .or(
            () ->
                Lists.reverse(assignment.getWithdrawnReleasesList()).stream()
                    .filter(release -> findReader(release, effectName, request).isPresent())
                    .findFirst());
  }

  Optional<ByteString> findConverter(boolean isUpcaster, String streamType, SchemaKey source) {
    Predicate<LogicManifest> hasConverter =
        logic ->
            logic.getStreamType().equals(streamType)
                && (isUpcaster
                        ? logic.getUpcastersList().stream().map(found -> found.getSource())
                        : logic.getDowncastersList().stream().map(found -> found.getSource()))
                    .map(SchemaKey::new)
                    .anyMatch(source::equals);
    return Suppliers.listConverterReleases(deployment, streamType, source.name(), source.version())
        .stream()
        .filter(release -> manifests.apply(release).getLogicList().stream().anyMatch(hasConverter))
        .findFirst();
  }

  Optional<Binding> findProjector(ProjectionManifest projection, SchemaKey event) {
    String streamType = projection.getStreamType();
    List<ByteString> runnable =
        Suppliers.listProjectorReleases(deployment, streamType, projection.getName());
    Predicate<ProjectorManifest> readsEvent =
        projector ->
            projector.getProjection().getVersion() == projection.getVersion()
                && projector.getProjection().getStreamType().equals(streamType)
                && (event.name().isEmpty()
                    || SchemaKey.collectKeys(projector.getEventsList()).contains(event));
    return Stream.concat(
            runnable.stream(), Suppliers.listSuspendedReleases(deployment, streamType).stream())
        .filter(
            release ->
                SchemaCheck.findProjector(manifests.apply(release), projection.getName())
                    .filter(readsEvent)
                    .isPresent())
        .findFirst()
        .map(
            release ->
                Binding.newBuilder()
                    .setKey(
                        BindingKeys.createProjectorKey(projection, event.name(), event.version()))
                    .setRelease(release)
                    .setState(
                        runnable.contains(release)
                            ? BindingState.BINDING_ACTIVE
                            : BindingState.BINDING_SUSPENDED)
                    .build());
  }

  private Optional<EffectManifest> findReader(
      ByteString release, String effectName, SchemaKey request) {
    return SchemaCheck.findEffect(manifests.apply(release), effectName)
        .filter(effect -> SchemaKey.collectKeys(effect.getRequestsList()).contains(request));
  }

  private boolean canDeliverResults(
      String streamType, VersionAssignment assignment, EffectManifest effect) {
    List<LogicManifest> readers =
        Stream.of(assignment.getRelease(), assignment.getShadowRelease())
            .filter(release -> !release.isEmpty())
            .map(manifests)
            .map(release -> SchemaCheck.getLogic(release, streamType, assignment.getLogicVersion()))
            .toList();
    ConverterGraph converters = new ConverterGraph(deployment, streamType, manifests);
    return effect.getResultsList().stream()
        .allMatch(result -> converters.canAdmitEvent(new SchemaKey(result), readers));
  }
}
