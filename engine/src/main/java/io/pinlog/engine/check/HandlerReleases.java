package io.pinlog.engine.check;

import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.Suppliers;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.EffectManifest;
import io.pinlog.api.v1.ReleaseManifest;
import io.pinlog.api.v1.StreamTypeDeployment;
import io.pinlog.api.v1.VersionAssignment;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Decides which releases may run one effect of one logic version below feature level 4. Types may
 * share a handler, or reuse its name for unrelated ones.
 */
final class HandlerReleases {
  /** A worker loads each release that it examines. */
  private static final int MAX_EXAMINED_VERSION_COUNT = 16;

  private final Deployment deployment;
  private final String streamType;
  private final VersionAssignment assignment;
  private final String effectName;
  private final List<ByteString> candidates;
  private final Function<ByteString, ReleaseManifest> manifests;

  /** {@code candidates} is in order of preference, and may have releases without the handler. */
  private HandlerReleases(
      Deployment deployment,
      String streamType,
      VersionAssignment assignment,
      String effectName,
      List<ByteString> candidates,
      Function<ByteString, ReleaseManifest> manifests) {
    this.deployment = deployment;
    this.streamType = streamType;
    this.assignment = assignment;
    this.effectName = effectName;
    this.candidates = candidates;
    this.manifests = manifests;
  }

  /** Returns the releases with a suitable handler, in order of preference. The result is lazy. */
  static Stream<ByteString> listReleases(
      Deployment deployment,
      String streamType,
      VersionAssignment assignment,
      String effectName,
      Function<ByteString, ReleaseManifest> manifests) {
    List<ByteString> candidates =
        Suppliers.listHandlerReleases(deployment, streamType, assignment, effectName);
    HandlerReleases releases =
        new HandlerReleases(deployment, streamType, assignment, effectName, candidates, manifests);
    // Release 0.2.0 planned no supplier if an unrelated handler had the name.
    Stream<ByteString> missingSupplier =
        candidates.stream()
            .filter(id -> releases.findHandler(id).isPresent() && !releases.hasSuitableHandler(id))
            .limit(1)
            .flatMap(unrelated -> releases.findOriginalRelease().stream())
            .filter(id -> !candidates.contains(id));
    return Stream.concat(candidates.stream().filter(releases::hasSuitableHandler), missingSupplier);
  }

  /** Returns false if {@code release} has no handler, or only reuses its name for another type. */
  private boolean hasSuitableHandler(ByteString release) {
    EffectManifest handler = findHandler(release).orElse(null);
    return handler != null
        && (servesStreamType(release)
            || findOriginalRelease()
                .flatMap(this::findHandler)
                .filter(original -> !original.getStreamType().equals(handler.getStreamType()))
                .isEmpty());
  }

  /** Finds the release whose handler the version was written for. */
  private Optional<ByteString> findOriginalRelease() {
    ByteString ownRelease = assignment.getRelease();
    if (!ownRelease.isEmpty() && findHandler(ownRelease).isPresent()) {
      return Optional.of(ownRelease);
    }
    StreamTypeDeployment type = Deployments.findStreamType(deployment, streamType);
    List<VersionAssignment> versions = type == null ? List.of() : type.getVersionsList();
    Stream<ByteString> earlierReleases =
        versions.stream()
            .filter(other -> other.getLogicVersion() < assignment.getLogicVersion())
            .sorted(Comparator.comparingInt(VersionAssignment::getLogicVersion).reversed())
            .limit(MAX_EXAMINED_VERSION_COUNT)
            .map(VersionAssignment::getRelease);
    return Stream.concat(candidates.stream(), earlierReleases)
        .filter(this::servesStreamType)
        .findFirst();
  }

  /** Returns whether {@code release} declares its handler for the type, or uses it for that. */
  private boolean servesStreamType(ByteString release) {
    EffectManifest handler = findHandler(release).orElse(null);
    return handler != null
        && (handler.getStreamType().equals(streamType)
            || manifests.apply(release).getLogicList().stream()
                .anyMatch(
                    logic ->
                        logic.getStreamType().equals(streamType)
                            && SchemaCheck.canScheduleEffect(logic, handler)));
  }

  private Optional<EffectManifest> findHandler(ByteString release) {
    return SchemaCheck.findEffect(manifests.apply(release), effectName);
  }
}
