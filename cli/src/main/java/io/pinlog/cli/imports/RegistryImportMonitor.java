package io.pinlog.cli.imports;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.pinlog.api.RequestExecutor;
import io.pinlog.importer.ImportAdministrator;
import io.pinlog.importer.ImportStatus;
import io.pinlog.importer.ImportStatus.Phase;
import io.pinlog.importer.state.ImportRegistry;
import io.pinlog.server.monitoring.GaugeSamples;
import io.pinlog.server.monitoring.ImportMonitor;
import java.util.List;
import java.util.Map;

/** Reports what {@code pinlog import status} does, for every import in the registry. */
public final class RegistryImportMonitor implements ImportMonitor {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  @Override
  public JsonNode listStatuses(RequestExecutor executor) {
    return MAPPER.valueToTree(readStatuses(executor));
  }

  @Override
  public void collectSamples(RequestExecutor executor, GaugeSamples samples) {
    for (ImportStatus status : readStatuses(executor)) {
      boolean ended = status.phase() == Phase.COMPLETED || status.phase() == Phase.ABANDONED;
      Map<String, Number> values =
          Map.of(
              "pinlog_import_stopped",
              ended || status.importerRunning() ? 0 : 1,
              "pinlog_import_lag_seconds",
              status.lagMs() / 1000.0,
              "pinlog_import_copied_ratio",
              status.copyPercent() / 100.0,
              "pinlog_import_live_ratio",
              (double) status.liveBucketCount() / status.bucketCount(),
              "pinlog_import_fenced_buckets",
              status.fencedBucketCount(),
              "pinlog_import_quarantined_changes",
              status.quarantinedChangeCount(),
              "pinlog_import_lost_fences",
              status.sourceWatched() ? status.lostFenceCount() : 0,
              "pinlog_import_mapping_failed",
              !ended && status.mappingFailure() != null ? 1 : 0);
      Long retainedBytes = status.retainedSourceBytes();
      if (retainedBytes != null) {
        samples.addSample(
            "pinlog_import_retained_source_bytes",
            "import",
            status.name(),
            retainedBytes.doubleValue());
      }
      values.forEach(
          (metricName, value) ->
              samples.addSample(metricName, "import", status.name(), value.doubleValue()));
    }
  }

  private static List<ImportStatus> readStatuses(RequestExecutor executor) {
    return new ImportRegistry(executor)
        .listImports().keySet().stream()
            .map(name -> new ImportAdministrator(executor, name).measureStatus())
            .toList();
  }
}
