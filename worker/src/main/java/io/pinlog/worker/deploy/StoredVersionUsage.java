package io.pinlog.worker.deploy;

import static io.pinlog.client.Futures.await;

import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.ImportNamespace;
import io.pinlog.api.v1.VersionCount;
import io.pinlog.client.VersionCounts;
import io.pinlog.worker.deploy.plan.RetirementPlanner;
import java.util.List;
import java.util.Optional;

/** The histories and imports that need each logic version, as of this object's construction. */
final class StoredVersionUsage implements RetirementPlanner.VersionUsage {
  private final List<ImportNamespace> imports;
  private final VersionCounts counts;

  StoredVersionUsage(RequestExecutor executor, ApplicationRepository repository) {
    // In this order, the streams of an import that has just completed are counted.
    imports = repository.listActiveImports();
    counts = await(VersionCounts.fetchCounts(executor));
  }

  @Override
  public Optional<String> describeUsage(String streamType, int logicVersion) {
    VersionCount count = counts.getCount(streamType, logicVersion);
    if (count.getOpenCount() + count.getClosedCount() + count.getMigratedCount() > 0) {
      return Optional.of(
          "is needed to replay %d open, %d closed and %d migrated streams. Another release must take the version over first."
              .formatted(count.getOpenCount(), count.getClosedCount(), count.getMigratedCount()));
    }
    return imports.stream()
        .filter(namespace -> namespace.getStreamPrefix().startsWith(streamType + "/"))
        .filter(namespace -> namespace.getPin().getLogicVersion() == logicVersion)
        .findFirst()
        .map(namespace -> "is the target of import " + namespace.getImportName());
  }
}
