package io.pinlog.server.monitoring;

import com.fasterxml.jackson.databind.JsonNode;
import io.pinlog.api.RequestExecutor;

/** Reports on imports, so that the server need not depend on the importer. Methods block. */
public interface ImportMonitor {
  /** Returns an array with the status of each import. */
  JsonNode listStatuses(RequestExecutor executor);

  void collectSamples(RequestExecutor executor, GaugeSamples samples);
}
