package io.pinlog.local.legacy;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.pinlog.api.Hashes;
import io.pinlog.local.legacy.ClaimModel.RowChange;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Writes the legacy changes as a Debezium change log, with tombstones and occasional redelivery. It
 * appends the fence marker, with the totals of its rows, as soon as the importer asks for it.
 */
final class ChangeLogBackend implements LegacyBackend {
  private static final String CUTOVER_ID = "first";
  private static final int REDELIVERY_INTERVAL = 100;
  private static final long FENCE_POLL_INTERVAL_MS = 10;

  private final ClaimModel model;
  private final Path logFile;
  private final Path fenceRequestFile;
  private final OutputStream output;
  private final ScheduledExecutorService fencePoller =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("legacy-fence").daemon().factory());
  private final ObjectNode totalsByTable = JsonNodeFactory.instance.objectNode();
  private long transactionId;
  private long lsn;
  private boolean fenced;

  ChangeLogBackend(Path directory, ClaimModel model) throws IOException {
    this.model = model;
    this.logFile = directory.resolve("changes.jsonl").toAbsolutePath();
    this.fenceRequestFile = directory.resolve("fence-request").toAbsolutePath();
    this.output = new BufferedOutputStream(Files.newOutputStream(logFile), 1 << 16);
    Files.deleteIfExists(fenceRequestFile);
    fencePoller.scheduleWithFixedDelay(
        this::pollFenceRequest, 0, FENCE_POLL_INTERVAL_MS, TimeUnit.MILLISECONDS);
  }

  @Override
  public synchronized void seedClaims(int claimCount) throws IOException {
    for (int claimId = 0; claimId < claimCount; claimId++) {
      for (var row : model.createRows(claimId, 0).entrySet()) {
        addToTotals(row.getKey().table(), row.getValue(), 1);
        output.write(
            formatEvent(
                    "r",
                    new RowChange(row.getKey().table(), NullNode.getInstance(), row.getValue()))
                .getBytes(UTF_8));
      }
    }
    output.flush();
    Files.writeString(Path.of(logFile + ".trial"), formatMarker());
  }

  @Override
  public Map<String, String> getSourceSettings() {
    return Map.of(
        "type",
        "changelog",
        "path",
        logFile.toString(),
        "fenceRequestPath",
        fenceRequestFile.toString(),
        "firstCutoverId",
        CUTOVER_ID);
  }

  @Override
  public Session openSession() {
    return (claimId, revision) -> appendTransaction(model.createChanges(claimId, revision));
  }

  @Override
  public synchronized void requestFence() throws IOException {
    if (!fenced) {
      fenced = true;
      output.write(formatMarker().getBytes(UTF_8));
      output.flush();
    }
  }

  @Override
  public void close() throws IOException {
    fencePoller.close();
    output.close();
  }

  private String formatMarker() {
    return JsonNodeFactory.instance
            .objectNode()
            .put("pinlog", "fence")
            .put("cutoverId", CUTOVER_ID)
            .put("ts_ms", System.currentTimeMillis())
            .set("tables", totalsByTable)
        + "\n";
  }

  private void pollFenceRequest() {
    try {
      if (Files.exists(fenceRequestFile)) {
        requestFence();
      }
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot append the fence marker to " + logFile, e);
    }
  }

  private synchronized boolean appendTransaction(List<RowChange> changes) throws IOException {
    if (fenced) {
      return false;
    }
    transactionId++;
    StringBuilder lines = new StringBuilder();
    for (RowChange change : changes) {
      lsn++;
      addToTotals(change.table(), change.before(), -1);
      addToTotals(change.table(), change.after(), 1);
      if (change.after().isNull()) {
        lines.append(formatEvent("d", change)).append("null\n");
      } else {
        lines.append(formatEvent(change.before().isNull() ? "c" : "u", change));
      }
    }
    int deliveryCount = transactionId % REDELIVERY_INTERVAL == 0 ? 2 : 1;
    output.write(lines.toString().repeat(deliveryCount).getBytes(UTF_8));
    output.flush();
    return true;
  }

  /** Stands in for the marker's SQL, so it shares no code with the importer. */
  private void addToTotals(String table, JsonNode row, int sign) {
    if (row.isNull()) {
      return;
    }
    ObjectNode totals = totalsByTable.withObjectProperty(table);
    ObjectNode checksums =
        totals.put("rows", totals.path("rows").asLong() + sign).withObjectProperty("checksums");
    String prefix =
        row.path(row.has("claim_id") ? "claim_id" : "id").asText()
            + "|"
            + row.path("id").asText()
            + "|";
    row.forEachEntry(
        (column, value) -> {
          long hash =
              Hashes.computeSha256((prefix + value.asText()).getBytes(UTF_8))
                      .asReadOnlyByteBuffer()
                      .getLong()
                  >>> 4;
          checksums.put(
              column,
              Long.toUnsignedString(
                  Long.parseUnsignedLong(checksums.path(column).asText("0")) + sign * hash));
        });
  }

  private String formatEvent(String operation, RowChange change) {
    long timeMs = System.currentTimeMillis();
    ObjectNode event = JsonNodeFactory.instance.objectNode();
    event.set("before", change.before());
    event.set("after", change.after());
    event
        .putObject("source")
        .put("connector", "postgresql")
        .put("ts_ms", timeMs)
        .put("snapshot", Boolean.toString(operation.equals("r")))
        .put("db", "freight")
        .put("schema", "public")
        .put("table", change.table())
        .put("txId", transactionId)
        .put("lsn", lsn);
    return event.put("op", operation).put("ts_ms", timeMs) + "\n";
  }
}
