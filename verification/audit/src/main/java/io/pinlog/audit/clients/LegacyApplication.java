package io.pinlog.audit.clients;

import static io.pinlog.local.cluster.Polling.waitUntil;

import io.pinlog.api.v1.SignalRequest;
import io.pinlog.audit.record.AuditRecord;
import io.pinlog.testsupport.faults.WriteDelay;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.SplittableRandom;

/**
 * Routes each write by the errors of the source and of Pinlog, as docs/reference/import.md says to.
 */
final class LegacyApplication {
  private final RecordingClient client;
  private final AuditRecord record;
  private final LegacySource source;
  private final String streamPrefix;
  private volatile boolean hasMetFence;

  /** P6 does not cover the time during which the source is unreachable. */
  private long sourceStartNanos = System.nanoTime();

  LegacyApplication(
      RecordingClient client, AuditRecord record, LegacySource source, String streamPrefix) {
    this.client = client;
    this.record = record;
    this.source = source;
    this.streamPrefix = streamPrefix;
  }

  boolean hasMetFence() {
    return hasMetFence;
  }

  synchronized void restartSource() throws IOException {
    source.restartServer();
    sourceStartNanos = System.nanoTime();
  }

  void writeEntity(SplittableRandom random) {
    int rowId = random.nextInt(LegacySource.ROW_COUNT);
    SignalRequest signal = client.createSignal(streamPrefix + rowId, Signals.createDeposit(1));
    long startNanos = System.nanoTime();
    waitUntil(
        () ->
            writeToSource(rowId)
                || client.sendSignal(client.getRoutedConnection(), signal).isSuccessful(),
        RecordingClient.RETRY_TIMEOUT);
    recordDelay(signal.getStreamId(), startNanos);
  }

  private synchronized void recordDelay(String streamId, long startNanos) {
    record.importWriteDelays.add(
        new WriteDelay(streamId, Math.max(startNanos, sourceStartNanos), System.nanoTime()));
  }

  private boolean writeToSource(int rowId) {
    try {
      if (source.incrementRevision(rowId)) {
        return true;
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    hasMetFence = true;
    return false;
  }
}
