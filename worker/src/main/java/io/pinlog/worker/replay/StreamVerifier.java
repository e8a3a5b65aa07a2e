package io.pinlog.worker.replay;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.HistoryPage;
import io.pinlog.api.v1.HistoryStart;
import io.pinlog.api.v1.Snapshot;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.client.Futures;
import io.pinlog.client.StoreClient;
import io.pinlog.engine.WorkflowInstance;
import io.pinlog.worker.logic.FirstPage;
import io.pinlog.worker.logic.HistoryReplayer;
import io.pinlog.worker.logic.LastStep;
import io.pinlog.worker.logic.LogicRunner;
import io.pinlog.worker.logic.LogicWatchdog;
import io.pinlog.worker.logic.ReleaseCache;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Replays new records on the release that wrote them, which compares their digests and state
 * samples. It keeps states only as snapshots, so that each visit is what a failover would do. Not
 * thread-safe; blocks.
 */
public final class StreamVerifier {
  /** A longer history is not replayed from its start, which bounds the cost of one stream. */
  private static final long MAX_REPLAYED_RECORD_COUNT = 2_048;

  private static final int ENTRY_OVERHEAD_BYTES = 400;
  private static final Duration SNAPSHOT_RETENTION = Duration.ofMinutes(10);

  /** A stream's new records, from {@code startPosition} up to and excluding {@code endPosition}. */
  public record Change(
      String streamId,
      ByteString release,
      long startPosition,
      long endPosition,
      boolean completes) {
    /** Ends at the last record that ran logic. Without one, the release is empty. */
    public static Change fromRecords(String streamId, List<StreamRecord> records) {
      StreamRecord last = LastStep.fromRecords(records.iterator()).record();
      return new Change(
          streamId,
          // A slice would keep the whole page in memory.
          ByteString.copyFrom(last.getRelease().toByteArray()),
          records.getFirst().getPosition(),
          last.getPosition() + 1,
          last.getDecisionsList().stream()
              .anyMatch(decision -> decision.getKind() == DecisionKind.COMPLETE_WORKFLOW));
    }
  }

  /** Limits the CPU time. */
  public interface Pacer {
    boolean isPauseDue();

    /** Blocks if a pause is due. */
    void pauseIfDue();
  }

  /** The records of {@code page} follow its snapshot, and end with the change. */
  private record Verification(Change change, FirstPage page) {}

  public interface Listener {
    void onVerified(long recordCount);

    void onSkipped();

    void onMismatch(StreamHead head, ByteString release, PinlogException error);
  }

  private final ReleaseCache releases;
  private final LogicWatchdog watchdog;
  private final Listener listener;
  private final Cache<String, Snapshot> snapshotsByStreamId;

  public StreamVerifier(
      ReleaseCache releases, LogicWatchdog watchdog, long cacheBytes, Listener listener) {
    this.releases = releases;
    this.watchdog = watchdog;
    this.listener = listener;
    snapshotsByStreamId =
        Caffeine.newBuilder()
            .maximumWeight(cacheBytes)
            .<String, Snapshot>weigher(
                (_, snapshot) -> snapshot.getSerializedSize() + ENTRY_OVERHEAD_BYTES)
            .expireAfterWrite(SNAPSHOT_RETENTION)
            .executor(Runnable::run)
            .build();
  }

  public void verifyChanges(StoreClient replica, List<Change> changes, Pacer pacer) {
    snapshotsByStreamId.cleanUp();
    HistoryReplayer replayer =
        new HistoryReplayer(replica, releases, watchdog, 1, 1, Runnable::run);
    List<Change> fromStart = new ArrayList<>();
    for (int index = 0; index < changes.size(); ) {
      List<Change> remaining = changes.subList(index, changes.size());
      List<@Nullable Snapshot> cached = new ArrayList<>();
      List<HistoryStart> starts = new ArrayList<>();
      for (Change change : remaining) {
        cached.add(findSnapshot(change));
        starts.add(createStart(change, cached.getLast()));
      }
      List<HistoryPage> pages = Futures.await(replica.readHistories(starts));
      Queue<Verification> verifications = new ArrayDeque<>();
      for (int offset = 0; offset < pages.size(); offset++, index++) {
        FirstPage page = FirstPage.from(pages.get(offset));
        Change change = remaining.get(offset);
        Snapshot stored = page.snapshot();
        if (stored == null || stored.getPosition() < change.startPosition()) {
          createVerification(change, page, stored == null ? cached.get(offset) : stored)
              .ifPresent(verifications::add);
        } else if (change.endPosition() <= MAX_REPLAYED_RECORD_COUNT) {
          fromStart.add(
              new Change(
                  change.streamId(),
                  change.release(),
                  0,
                  change.endPosition(),
                  change.completes()));
        } else {
          // The stream's next records are verified from this snapshot.
          cacheSnapshot(stored);
          listener.onSkipped();
        }
      }
      while (!verifications.isEmpty()) {
        // A thread for each stream would cost more than its replay.
        watchdog.runCalls(
            runner -> {
              do {
                verifyPage(replayer, verifications.remove(), runner);
              } while (!verifications.isEmpty() && !pacer.isPauseDue());
              return verifications;
            });
        pacer.pauseIfDue();
      }
    }
    if (!fromStart.isEmpty()) {
      verifyChanges(replica, fromStart, pacer);
    }
  }

  private @Nullable Snapshot findSnapshot(Change change) {
    Snapshot snapshot = snapshotsByStreamId.getIfPresent(change.streamId());
    return snapshot != null
            && snapshot.getRelease().equals(change.release())
            && snapshot.getPosition() < change.endPosition()
            && change.endPosition() - snapshot.getPosition() <= MAX_REPLAYED_RECORD_COUNT
        ? snapshot
        : null;
  }

  private static HistoryStart createStart(Change change, @Nullable Snapshot cached) {
    HistoryStart.Builder start = HistoryStart.newBuilder().setStreamId(change.streamId());
    if (cached != null) {
      start.setFromPosition(cached.getPosition() + 1);
    } else if (change.startPosition() > 0) {
      start.setRelease(change.release());
    }
    return start.build();
  }

  private static Optional<Verification> createVerification(
      Change change, FirstPage page, @Nullable Snapshot snapshot) {
    StreamHead head = page.head();
    // Later records may be those of another release, or of another logic version. The outcomes of
    // a closed workflow's tasks name a release that need not be able to replay it.
    if (head.getNextPosition() < change.endPosition()
        || head.getPinPosition() >= change.endPosition()
        || (head.getStatus() != StreamStatus.STREAM_OPEN && !change.completes())) {
      return Optional.empty();
    }
    FirstPage prefix =
        new FirstPage(
            head.toBuilder().setNextPosition(change.endPosition()).build(),
            snapshot,
            page.records().stream()
                .filter(record -> record.getPosition() < change.endPosition())
                .toList());
    return Optional.of(new Verification(change, prefix));
  }

  private void verifyPage(HistoryReplayer replayer, Verification verification, LogicRunner runner) {
    Change change = verification.change();
    FirstPage page = verification.page();
    WorkflowInstance instance;
    try {
      instance =
          replayer.startRehydration(page, change.release(), runner).replayToHead().getInstance();
    } catch (PinlogException e) {
      snapshotsByStreamId.invalidate(change.streamId());
      if (isMismatch(e)) {
        listener.onMismatch(page.head(), change.release(), e);
      } else {
        listener.onSkipped();
      }
      return;
    }
    listener.onVerified(page.getTailRecordCount());
    if (instance.hasDefinition() && !change.completes()) {
      tryCacheState(instance, change.release(), runner);
    }
  }

  /** A timeout or a lack of memory says nothing about the logic's results. */
  private static boolean isMismatch(PinlogException error) {
    return error.getCode() == ErrorCode.DIGEST_MISMATCH
        || (error.getCode() == ErrorCode.LOGIC_FAILED
            && error.getCause() instanceof RuntimeException
            && !(error.getCause() instanceof PinlogException));
  }

  private void tryCacheState(WorkflowInstance instance, ByteString release, LogicRunner runner) {
    try {
      cacheSnapshot(
          runner.runLogic(
              new LogicRunner.CallKey(LogicRunner.CallKind.SNAPSHOT, release),
              instance::createSnapshot));
    } catch (PinlogException e) {
      // The owner reports a state without a snapshot.
      snapshotsByStreamId.invalidate(instance.getStreamId());
    }
  }

  private void cacheSnapshot(Snapshot snapshot) {
    snapshotsByStreamId.put(snapshot.getStreamId(), snapshot);
  }
}
