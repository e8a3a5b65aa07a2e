package io.pinlog.worker.deploy;

import static io.pinlog.client.Futures.await;

import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.LogicManifest;
import io.pinlog.api.v1.ProjectionManifest;
import io.pinlog.api.v1.ProjectionView;
import io.pinlog.api.v1.ProjectorManifest;
import io.pinlog.api.v1.ReleaseManifest;
import io.pinlog.api.v1.UpcasterManifest;
import io.pinlog.client.ProjectionClient;
import io.pinlog.engine.check.Bindings;
import io.pinlog.engine.check.SchemaCheck;
import io.pinlog.worker.deploy.builds.BuildPlanner;
import io.pinlog.worker.deploy.builds.DeletedStreams;
import java.util.Comparator;
import java.util.Optional;
import java.util.Set;

/** Answers the questions of {@link BuildPlanner} from the cluster. */
record BuildEnvironment(RequestExecutor executor, ManifestCatalog catalog)
    implements BuildPlanner.Environment {
  /** The code of a release that computes a projection's rows. */
  private record ProjectorCode(
      ProjectorManifest projector, Set<UpcasterManifest> upcasters, ByteString libraries) {}

  @Override
  public ByteString getProjectorRelease(Deployment deployment, ProjectionManifest declared) {
    return new Bindings(deployment, catalog::getManifest)
        .findMainProjector(declared)
        .orElse(ByteString.EMPTY);
  }

  @Override
  public boolean haveSameCode(
      String projectionName, ByteString leftRelease, ByteString rightRelease) {
    Optional<ProjectorCode> left = findCode(projectionName, leftRelease);
    return left.isPresent() && left.equals(findCode(projectionName, rightRelease));
  }

  @Override
  public boolean wouldOmitDeletedStreams(String streamType) {
    return new DeletedStreams(executor).wouldOmit(streamType);
  }

  @Override
  public ProjectionView readStatus(String projectionName) {
    return await(new ProjectionClient(executor).getStatus(projectionName));
  }

  /** Returns empty if the JAR of {@code release} was deleted, or this build refuses it. */
  private Optional<ProjectorCode> findCode(String projectionName, ByteString release) {
    ReleaseManifest manifest;
    try {
      manifest = catalog.analyzeRelease(release);
    } catch (PinlogException e) {
      if (!e.isRetryable()
          || (e.getCause() instanceof PinlogException cause
              && cause.getCode() == ErrorCode.NOT_FOUND)) {
        return Optional.empty();
      }
      throw e;
    }
    return SchemaCheck.findProjector(manifest, projectionName)
        .map(
            projector ->
                new ProjectorCode(
                    // The rest of the manifest, such as its secret, does not change a row.
                    projector.toBuilder().clearProjection().build(),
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
