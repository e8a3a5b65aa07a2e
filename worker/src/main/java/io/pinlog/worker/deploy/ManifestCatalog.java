package io.pinlog.worker.deploy;

import static io.pinlog.client.Futures.await;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ReleaseManifest;
import io.pinlog.engine.Release;
import io.pinlog.engine.check.ReleaseChecks;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * The manifests of releases, with fingerprints. Those of deployed releases are stored, so that
 * planning a deploy loads one JAR however many versions are live. Thread-safe; blocks.
 */
final class ManifestCatalog {
  private static final long MAX_CACHED_BYTES = 32 << 20;

  private final ApplicationRepository repository;
  private final Function<ByteString, Release> releases;
  private final Cache<ByteString, ReleaseManifest> cache =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MAX_CACHED_BYTES)
          .<ByteString, ReleaseManifest>weigher((release, manifest) -> manifest.getSerializedSize())
          .build();

  ManifestCatalog(ApplicationRepository repository, Function<ByteString, Release> releases) {
    this.repository = repository;
    this.releases = releases;
  }

  ReleaseManifest getManifest(ByteString release) {
    ReleaseManifest manifest = cache.getIfPresent(release);
    if (manifest == null) {
      manifest =
          await(repository.findManifest(release))
              .orElseGet(() -> ReleaseChecks.createManifest(releases.apply(release)));
      cache.put(release, manifest);
    }
    return manifest;
  }

  /** Reads concurrently the deployment's manifests that are not cached. */
  void prefetchManifests(Deployment deployment) {
    List<CompletableFuture<Optional<ReleaseManifest>>> reads =
        Deployments.getReferencedReleases(deployment).stream()
            .filter(release -> cache.getIfPresent(release) == null)
            .map(repository::findManifest)
            .toList();
    reads.forEach(
        read -> await(read).ifPresent(manifest -> cache.put(manifest.getRelease(), manifest)));
  }

  void checkDeterminism(ByteString release) {
    ReleaseChecks.checkDeterminism(releases.apply(release));
  }
}
