package io.pinlog.worker.deploy;

import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.ApplicationState;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.LogicManifest;
import io.pinlog.api.v1.ReleaseManifest;
import io.pinlog.api.v1.StreamTypeDeployment;
import io.pinlog.api.v1.VersionCount;
import io.pinlog.client.Futures;
import io.pinlog.client.VersionCounts;
import io.pinlog.engine.check.SchemaCheck;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads what the check of one plan needs, each item once. Not thread-safe; blocks. */
final class CheckEnvironment implements SchemaCheck.Environment {
  private final String application;
  private final RequestExecutor executor;
  private final ApplicationRepository repository;
  private final ManifestCatalog catalog;
  private final Map<ByteString, ReleaseManifest> manifests = new HashMap<>();
  private @Nullable VersionCounts counts;
  private @Nullable List<LogicManifest> foreignLogic;
  private @Nullable List<Deployment> foreignDeployments;

  CheckEnvironment(
      String application,
      RequestExecutor executor,
      ApplicationRepository repository,
      ManifestCatalog catalog) {
    this.application = application;
    this.executor = executor;
    this.repository = repository;
    this.catalog = catalog;
  }

  @Override
  public ReleaseManifest getManifest(ByteString release) {
    return manifests.computeIfAbsent(release, catalog::getManifest);
  }

  @Override
  public Map<String, ByteString> getLibraryHashes(ByteString release) {
    return catalog.getLibraryHashes(release);
  }

  @Override
  public VersionCount getStreamCounts(String streamType, int logicVersion) {
    if (counts == null) {
      counts = Futures.await(VersionCounts.fetchCounts(executor));
    }
    return counts.getCount(streamType, logicVersion);
  }

  @Override
  public List<LogicManifest> listForeignLogic() {
    if (foreignLogic == null) {
      foreignLogic =
          listForeignDeployments().stream()
              .flatMap(deployment -> deployment.getStreamTypesList().stream())
              .flatMap(this::listStartLogic)
              .toList();
    }
    return foreignLogic;
  }

  @Override
  public List<Deployment> listForeignDeployments() {
    if (foreignDeployments == null) {
      foreignDeployments =
          repository.listStates().stream()
              .map(ApplicationState::getDeployment)
              .filter(deployment -> !deployment.getApplication().equals(application))
              .toList();
    }
    return foreignDeployments;
  }

  private Stream<LogicManifest> listStartLogic(StreamTypeDeployment type) {
    return Stream.of(type.getStartVersion(), type.getRampVersion())
        .flatMap(version -> Stream.ofNullable(Deployments.findAssignment(type, version)))
        .map(
            assignment ->
                SchemaCheck.getLogic(
                    getManifest(assignment.getRelease()),
                    type.getStreamType(),
                    assignment.getLogicVersion()));
  }
}
