package io.pinlog.audit.clients;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A Debezium change log that redelivers some lines, and closes its fence on request. */
final class ChangeLogSource implements LegacySource {
  private final Path logFile;
  private final Path fenceRequestFile;
  private final long[] revisions = new long[ROW_COUNT];
  private long lsn;
  // The cutoverId of the last marker; null while the fence is open.
  private @Nullable String markerCutoverId;

  ChangeLogSource(Path directory) throws IOException {
    logFile = Files.createFile(directory.resolve("changes.jsonl"));
    fenceRequestFile = directory.resolve("fence-request");
    Files.writeString(directory.resolve("changes.jsonl.trial"), "{\"pinlog\":\"fence\"}");
    for (int rowId = 0; rowId < ROW_COUNT; rowId++) {
      appendChange("r", "null", formatRow(rowId));
    }
  }

  @Override
  public String getSettings() {
    return JsonNodeFactory.instance
        .objectNode()
        .put("type", "changelog")
        .put("path", logFile.toString())
        .put("fenceRequestPath", fenceRequestFile.toString())
        .toString();
  }

  @Override
  public void answerFenceRequest(Supplier<String> cutoverIdReader) throws IOException {
    if (Files.exists(fenceRequestFile)) {
      appendMarker(cutoverIdReader.get());
    }
  }

  /** Each cutover has its own ID. The marker has no totals, so that the audit finds any loss. */
  private synchronized void appendMarker(String cutoverId) throws IOException {
    if (!cutoverId.equals(markerCutoverId)) {
      markerCutoverId = cutoverId;
      Files.writeString(
          logFile,
          "{\"pinlog\":\"fence\",\"cutoverId\":\"" + cutoverId + "\"}\n",
          StandardOpenOption.APPEND);
    }
  }

  @Override
  public synchronized boolean incrementRevision(int rowId) throws IOException {
    if (markerCutoverId != null) {
      return false;
    }
    String before = formatRow(rowId);
    revisions[rowId]++;
    appendChange("u", before, formatRow(rowId));
    return true;
  }

  @Override
  public synchronized long getRevision(int rowId) {
    return revisions[rowId];
  }

  /** Rotates the log, and lets it grow beyond its old size so that its size does not show it. */
  @Override
  public synchronized void createGap() throws IOException {
    incrementRevision(0);
    long size = Files.size(logFile);
    Files.writeString(logFile, "");
    while (Files.size(logFile) <= size && markerCutoverId == null) {
      incrementRevision(0);
    }
  }

  @Override
  public void close() {}

  private String formatRow(int rowId) {
    return "{\"id\":" + rowId + ",\"revision\":" + revisions[rowId] + "}";
  }

  private void appendChange(String operation, String before, String after) throws IOException {
    lsn++;
    String line =
        """
        {"op":"%s","before":%s,"after":%s,"source":{"table":"accounts","lsn":%s,"ts_ms":%s}}
        """
            .formatted(operation, before, after, lsn, System.currentTimeMillis());
    Files.writeString(logFile, line.repeat(lsn % 50 == 0 ? 2 : 1), StandardOpenOption.APPEND);
  }
}
