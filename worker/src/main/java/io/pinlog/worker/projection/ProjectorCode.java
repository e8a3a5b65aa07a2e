package io.pinlog.worker.projection;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.LogicManifest;
import io.pinlog.api.v1.ProjectorManifest;
import io.pinlog.api.v1.ReleaseManifest;
import io.pinlog.api.v1.UpcasterManifest;
import io.pinlog.engine.Release;
import io.pinlog.engine.check.ReleaseChecks;
import io.pinlog.engine.check.SchemaCheck;
import io.pinlog.worker.extension.WorkerContext;
import java.util.Comparator;
import java.util.Optional;
import java.util.Set;

/** The code of a release that computes a projection's rows. Equal values compute equal rows. */
record ProjectorCode(
    ProjectorManifest projector, Set<UpcasterManifest> upcasters, ByteString libraryFingerprint) {
  /** All runners share the analysis of a loaded release. */
  private static final LoadingCache<Release, ReleaseManifest> MANIFESTS =
      Caffeine.newBuilder()
          .weakKeys()
          .executor(Runnable::run)
          .build(release -> ReleaseChecks.createManifest(release, /* includesPermits= */ false));

  /** Returns empty if the JAR of {@code release} was deleted, or this build refuses it. Blocks. */
  static Optional<ProjectorCode> findCode(WorkerContext context, ByteString release, String name) {
    ReleaseManifest manifest;
    try {
      manifest = MANIFESTS.get(context.getRelease(release));
    } catch (PinlogException e) {
      if (!e.isRetryable()
          || (e.getCause() instanceof PinlogException cause
              && cause.getCode() == ErrorCode.NOT_FOUND)) {
        return Optional.empty();
      }
      throw e;
    }
    return SchemaCheck.findProjector(manifest, name)
        .map(
            projector ->
                new ProjectorCode(
                    projector,
                    collectUpcasters(manifest, projector.getProjection().getStreamType()),
                    manifest.getLibraryFingerprint()));
  }

  /** A projector also uses the upcasters of the newest logic version in its release. */
  private static Set<UpcasterManifest> collectUpcasters(
      ReleaseManifest release, String streamType) {
    return release.getLogicList().stream()
        .filter(logic -> logic.getStreamType().equals(streamType))
        .max(Comparator.comparingInt(LogicManifest::getLogicVersion))
        .map(logic -> Set.copyOf(logic.getUpcastersList()))
        .orElse(Set.of());
  }
}
