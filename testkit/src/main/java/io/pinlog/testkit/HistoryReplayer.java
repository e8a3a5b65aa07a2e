package io.pinlog.testkit;

import io.pinlog.api.HistoryFile;
import io.pinlog.api.PinlogException;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Pin;
import io.pinlog.engine.Release;
import io.pinlog.engine.WorkflowDefinition;
import io.pinlog.engine.WorkflowInstance;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Verifies that code makes the decisions stored in a history. */
public final class HistoryReplayer {
  private HistoryReplayer() {}

  /**
   * Replays a file from {@code pinlog stream export --output}, and returns the workflows by stream
   * ID. Each segment replays on the first release that supports its pin.
   *
   * @throws PinlogException {@code DIGEST_MISMATCH}, {@code UNKNOWN_VERSION} or {@code
   *     LOGIC_FAILED}
   */
  public static Map<String, WorkflowInstance> replayFile(Path file, Release... releases)
      throws IOException {
    Map<String, WorkflowInstance> instances = new TreeMap<>();
    HistoryFile.readChanges(
        file,
        change -> {
          String streamId = change.getStreamId();
          WorkflowInstance instance =
              instances.computeIfAbsent(streamId, WorkflowInstance::createEmpty);
          instances.put(
              streamId,
              instance.replayRecords(
                  List.of(change.getRecord()),
                  pin -> findWorkflow(StreamIds.getType(streamId), pin, releases)));
        });
    if (instances.isEmpty()) {
      throw new IOException(file + ": expected at least one record, found none");
    }
    return instances;
  }

  static WorkflowDefinition findWorkflow(String type, Pin pin, Release[] releases) {
    for (Release release : releases) {
      if (release.supportsPin(type, pin)) {
        return release.getWorkflow(type, pin.getLogicVersion());
      }
    }
    throw new PinlogException(
        ErrorCode.UNKNOWN_VERSION,
        "expected a release with logic version %s and schema version %s of %s, found none"
            .formatted(pin.getLogicVersion(), pin.getSchemaVersion(), type));
  }
}
