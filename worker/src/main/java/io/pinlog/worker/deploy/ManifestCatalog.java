package io.pinlog.worker.deploy;

import static io.pinlog.client.Futures.await;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.LogicManifest;
import io.pinlog.api.v1.PatchOptions;
import io.pinlog.api.v1.ReleaseManifest;
import io.pinlog.api.v1.RolloutRequest;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.engine.Release;
import io.pinlog.engine.check.ClassPathCheck;
import io.pinlog.engine.check.ReleaseChecks;
import io.pinlog.worker.deploy.plan.DeployRecall;
import io.pinlog.worker.deploy.plan.EngineSelection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The manifests of releases, with fingerprints. Those of deployed releases are stored, so that
 * planning a deploy loads one JAR however many versions are live. Thread-safe; blocks.
 */
final class ManifestCatalog {
  private static final long MAX_CACHED_BYTES = 32 << 20;
  private static final int MAX_CACHED_RELEASE_COUNT = 8_192;

  private record PatchScan(Optional<String> fourthLevelError) {}

  private final ApplicationRepository repository;
  private final Function<ByteString, Release> releases;
  private final Cache<ByteString, ReleaseManifest> cache = createManifestCache();

  private final Cache<ByteString, ReleaseManifest> analyzedManifests = createManifestCache();
  private final Cache<PatchOptions.Replacement, PatchScan> scannedReplacements =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAX_CACHED_RELEASE_COUNT).build();

  /** Most releases of an application have equal libraries, and share one map. */
  private final Interner<Map<String, ByteString>> libraryInterner = Interners.newWeakInterner();

  private final Cache<ByteString, Map<String, ByteString>> libraryHashes =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAX_CACHED_RELEASE_COUNT).build();

  ManifestCatalog(ApplicationRepository repository, Function<ByteString, Release> releases) {
    this.repository = repository;
    this.releases = releases;
  }

  private static Cache<ByteString, ReleaseManifest> createManifestCache() {
    return Caffeine.newBuilder()
        .executor(Runnable::run)
        .maximumWeight(MAX_CACHED_BYTES)
        .<ByteString, ReleaseManifest>weigher((release, manifest) -> manifest.getSerializedSize())
        .build();
  }

  ReleaseManifest getManifest(ByteString release) {
    ReleaseManifest manifest = cache.getIfPresent(release);
    if (manifest == null) {
      manifest = await(repository.findManifest(release)).orElseGet(() -> createManifest(release));
      cache.put(release, manifest);
    }
    return manifest;
  }

  /** Returns none for a JAR that is lost or refused, which must not block its replacement. */
  Map<String, ByteString> getLibraryHashes(ByteString release) {
    Map<String, ByteString> hashes = libraryHashes.getIfPresent(release);
    if (hashes == null) {
      try {
        hashes =
            libraryInterner.intern(releases.apply(release).getArchive().computeLibraryHashes());
      } catch (PinlogException e) {
        if (!DeployRecall.isPermanentFailure(e)) {
          throw e;
        }
        return Map.of();
      }
      libraryHashes.put(release, hashes);
    }
    return hashes;
  }

  /** Reads concurrently the deployment's manifests that are not cached, and stores missing ones. */
  void prefetchManifests(Deployment deployment) {
    Map<ByteString, CompletableFuture<Optional<ReleaseManifest>>> reads = new LinkedHashMap<>();
    for (ByteString release : Deployments.getReferencedReleases(deployment)) {
      if (cache.getIfPresent(release) == null) {
        reads.put(release, repository.findManifest(release));
      }
    }
    reads.forEach(
        (release, read) ->
            await(read)
                .ifPresentOrElse(
                    manifest -> cache.put(release, manifest),
                    () -> repository.storeManifest(getManifest(release))));
  }

  /** A deployed JAR that this build cannot analyze must not block its application's rollouts. */
  private ReleaseManifest createManifest(ByteString release) {
    try {
      return ReleaseChecks.createManifest(releases.apply(release));
    } catch (PinlogException e) {
      if (e.getCode() != ErrorCode.RELEASE_REFUSED) {
        throw e;
      }
      return repository.findEarlierManifest(release).orElseThrow(() -> e);
    }
  }

  /**
   * Returns fingerprints that are equal for equal code. Stored ones depend on the build, and a
   * handler's also changes when its sealed event type permits a new signal.
   */
  ReleaseManifest analyzeRelease(ByteString release) {
    try {
      ReleaseManifest manifest = analyzedManifests.getIfPresent(release);
      if (manifest == null) {
        manifest =
            ReleaseChecks.createManifest(releases.apply(release), /* includesPermits= */ false);
        analyzedManifests.put(release, manifest);
      }
      return manifest;
    } catch (PinlogException e) {
      if (!DeployRecall.isPermanentFailure(e)) {
        throw e;
      }
      return getManifest(release);
    }
  }

  /**
   * Scans the releases that {@code request} adds, and returns warnings. A release that already has
   * a version may be older than a rule of the scan. It is deployed again to end its ramp or to
   * resume its streams, and its hotfix may keep what the rule finds.
   */
  List<String> checkDeterminism(RolloutRequest request, EngineSelection engines) {
    if (request.hasDeploy()) {
      Release release = releases.apply(request.getDeploy().getRelease());
      Optional<String> finding;
      if (engines.current().getStreamTypesList().stream()
          .flatMap(type -> Deployments.listAssignments(type).stream())
          .anyMatch(assignment -> assignment.getRelease().equals(release.getId()))) {
        finding = ReleaseChecks.findNondeterminism(release, engines::selectVersion);
      } else {
        ReleaseChecks.checkDeclarations(release);
        ReleaseChecks.findFourthLevelError(release)
            .ifPresent(error -> requireFifthLevel(engines, error));
        finding =
            ReleaseChecks.checkDeterminism(
                release,
                engines::selectVersion,
                () -> listReplacedReleases(release, engines.current()));
      }
      return Stream.of(
              finding.stream().toList(),
              ClassPathCheck.listWarnings(release.getArchive()),
              ReleaseChecks.listCollectionWarnings(release, engines::selectVersion),
              ReleaseChecks.listProjectorWarnings(release))
          .flatMap(List::stream)
          .map(message -> "Warning: " + message)
          .toList();
    }
    for (PatchOptions.Replacement replacement : request.getPatch().getReplacementsList()) {
      scanReplacement(replacement).ifPresent(error -> requireFifthLevel(engines, error));
    }
    return List.of();
  }

  /** Until the finalization, every node must be able to return to the previous build. */
  private static void requireFifthLevel(EngineSelection engines, String fourthLevelError) {
    if (engines.featureLevel() < FeatureLevels.FIFTH_LEVEL) {
      throw new PinlogException(
          ErrorCode.RELEASE_REFUSED,
          "A node that returns to Pinlog 0.4.0 could not load this release, because it recognizes a method by its name alone. Rename the method, or run pinlog cluster finalize-upgrade first. "
              + fourthLevelError);
    }
  }

  /** Scans a patched release, and caches all that a plan needs of it and of its original. */
  void prepareReplacement(PatchOptions.Replacement replacement) {
    var _ = scanReplacement(replacement);
    ReleaseManifest original = getManifest(replacement.getOriginal());
    ReleaseManifest patched = getManifest(replacement.getPatched());
    // A plan analyzes a release only if a handler or projector has another fingerprint.
    boolean needsAnalysis =
        !original.getEffectsList().equals(patched.getEffectsList())
            || !original.getProjectorsList().equals(patched.getProjectorsList());
    for (ByteString release : List.of(replacement.getOriginal(), replacement.getPatched())) {
      getLibraryHashes(release);
      if (needsAnalysis) {
        analyzeRelease(release);
      }
    }
  }

  /** Caches all that a plan needs to recall the deploy of {@code release}, unless it skips that. */
  void prepareRecall(ByteString release) {
    try {
      getManifest(release);
      analyzeRelease(release);
      getLibraryHashes(release);
    } catch (PinlogException e) {
      if (!DeployRecall.isPermanentFailure(e)) {
        throw e;
      }
    }
  }

  /** Returns why release 0.4.0 cannot load the patched release, if it can load the original. */
  private Optional<String> scanReplacement(PatchOptions.Replacement replacement) {
    PatchScan cached = scannedReplacements.getIfPresent(replacement);
    if (cached != null) {
      return cached.fourthLevelError();
    }
    Release original = releases.apply(replacement.getOriginal());
    Release patched = releases.apply(replacement.getPatched());
    ReleaseChecks.checkPatch(original, patched);
    Optional<String> error =
        ReleaseChecks.findFourthLevelError(patched)
            .filter(_ -> ReleaseChecks.findFourthLevelError(original).isEmpty());
    scannedReplacements.put(replacement, new PatchScan(error));
    return error;
  }

  /** Returns the releases whose versions {@code release} has, or none if it adds a version. */
  private List<Release> listReplacedReleases(Release release, Deployment current) {
    Set<ByteString> replaced = new LinkedHashSet<>();
    for (LogicManifest logic : release.getManifest().getLogicList()) {
      VersionAssignment assignment =
          Deployments.findReplayAssignment(current, logic.getStreamType(), logic.getLogicVersion());
      if (assignment == null) {
        return List.of();
      }
      replaced.add(assignment.getRelease());
    }
    return replaced.stream().map(releases).toList();
  }
}
