package io.pinlog.audit.clients;

import static io.pinlog.client.Futures.await;
import static io.pinlog.local.cluster.Polling.sleepFor;

import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.SignalRequest;
import io.pinlog.audit.record.AuditRecord;
import io.pinlog.audit.record.Check;
import io.pinlog.audit.record.Operation;
import io.pinlog.audit.record.Probe;
import io.pinlog.client.StoreClient;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** Withdraws and restores a logic version, in an application that no other client uses. */
final class ParkingScript {
  private static final int STREAM_COUNT = 4;
  private static final Duration TIMER_DELAY = Duration.ofSeconds(3);

  private final RecordingClient client;
  private final AuditRecord record;
  private final String streamType;
  private final Rollouts rollouts;
  private final Releases.Release secondVersion;
  private final List<String> supportedStreamIds;
  private int cycleCount;

  /** Creates streams on version 1, and deploys version 2. */
  ParkingScript(RecordingClient client, AuditRecord record, Releases releases, String streamType) {
    this.client = client;
    this.record = record;
    this.streamType = streamType;
    this.rollouts = new Rollouts(client, record, streamType);
    this.secondVersion = releases.getRelease(streamType, 2, Releases.Variant.ORIGINAL);
    rollouts.deployRelease(releases.getRelease(streamType, 1, Releases.Variant.ORIGINAL), false);
    this.supportedStreamIds = createStreams("supported");
    rollouts.deployRelease(secondVersion, false);
  }

  void runCycle() {
    List<String> streamIds = createStreams("parked-" + cycleCount++);
    for (String streamId : streamIds) {
      client.sendSignal(streamId, Signals.createReminder(1, "timer", TIMER_DELAY.toMillis()));
    }
    rollouts.rollBack(true);
    List<Long> recordCounts = countRecords(streamIds);
    Payload deposit = Signals.createDeposit(1);
    probeSignals(Check.UNSUPPORTED_STREAM_PARKS, streamIds, deposit, ErrorCode.STREAM_PARKED);
    probeSignals(
        Check.UNKNOWN_SCHEMA_IS_REFUSED,
        supportedStreamIds,
        deposit.toBuilder().setSchemaVersion(3).build(),
        ErrorCode.UNKNOWN_VERSION);
    probeSignals(Check.SUPPORTED_STREAM_CONTINUES, supportedStreamIds, deposit, Probe.OK);
    sleepFor(TIMER_DELAY);
    record.addProbe(
        Check.PARKED_STREAM_DOES_NOT_ADVANCE,
        streamIds.toString(),
        recordCounts,
        countRecords(streamIds));
    rollouts.deployRelease(secondVersion, false);
    // The other streams get no signal, so their timers fire only if they resume by themselves.
    probeSignals(
        Check.PARKED_STREAM_RESUMES, streamIds.subList(0, STREAM_COUNT / 2), deposit, Probe.OK);
  }

  private List<String> createStreams(String keyPrefix) {
    List<String> streamIds =
        IntStream.range(0, STREAM_COUNT)
            .mapToObj(index -> streamType + "/" + keyPrefix + "-" + index)
            .toList();
    probeSignals(Check.SUPPORTED_STREAM_CONTINUES, streamIds, Signals.createDeposit(1), Probe.OK);
    return streamIds;
  }

  private void probeSignals(Check check, List<String> streamIds, Payload payload, Object expected) {
    for (String streamId : streamIds) {
      SignalRequest signal = client.createSignal(streamId, payload);
      // A refusal that follows an unanswered attempt is reported as UNAVAILABLE. A probe that
      // expects success must never be refused, so it is not repeated.
      Operation<?, ?> call =
          RecordingClient.retryUntil(
              () -> client.sendSignal(client.getRoutedConnection(), signal),
              attempt -> expected.equals(Probe.OK) || !attempt.hasCode(ErrorCode.UNAVAILABLE));
      record.addProbe(check, streamId, expected, call.getOutcome());
    }
  }

  private List<Long> countRecords(List<String> streamIds) {
    StoreClient store = new StoreClient(client.getClient());
    return streamIds.stream()
        .map(streamId -> await(store.loadHead(streamId)).getHead().getNextPosition())
        .toList();
  }
}
