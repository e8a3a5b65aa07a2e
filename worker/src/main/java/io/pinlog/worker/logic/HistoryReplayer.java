package io.pinlog.worker.logic;

import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.LoadStreamRequest;
import io.pinlog.api.v1.LoadStreamResponse;
import io.pinlog.api.v1.Pin;
import io.pinlog.api.v1.Snapshot;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.client.Futures;
import io.pinlog.client.StoreClient;
import io.pinlog.engine.Release;
import io.pinlog.engine.WorkflowDefinition;
import io.pinlog.engine.WorkflowInstance;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads histories page by page and replays them, which verifies every digest. Thread-safe, and
 * every method blocks.
 *
 * <p>The first page comes with the snapshot. Each further page needs a permit, granted in arrival
 * order, so memory is bounded and long histories take turns without delaying short ones.
 */
public final class HistoryReplayer {
  private static final Logger LOG = LoggerFactory.getLogger(HistoryReplayer.class);

  // A first page is usually a small snapshot and a short tail.
  private static final long HEAP_BYTES_PER_FIRST_PAGE = 2 << 20;

  private final StoreClient store;
  private final ReleaseCache releases;
  private final LogicWatchdog watchdog;
  private final Semaphore firstPagePermits;
  private final Semaphore pagePermits;

  public HistoryReplayer(
      StoreClient store, ReleaseCache releases, LogicWatchdog watchdog, int maxPageCount) {
    this.store = store;
    this.releases = releases;
    this.watchdog = watchdog;
    // After a failover, this many streams are rehydrated per round trip.
    int maxFirstPageCount =
        Math.clamp(Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_FIRST_PAGE, 64, 4096);
    this.firstPagePermits = new Semaphore(maxFirstPageCount, true);
    this.pagePermits = new Semaphore(maxPageCount, true);
  }

  /** Returns whether {@code error} means that a release cannot reproduce a history. */
  public static boolean isReplayFailure(PinlogException error) {
    return switch (error.getCode()) {
      case DIGEST_MISMATCH, UNKNOWN_VERSION, LOGIC_FAILED, RELEASE_REFUSED -> true;
      default -> false;
    };
  }

  /** Executes {@code request}, with a bound on the number of responses in flight. */
  public LoadStreamResponse readFirstPage(LoadStreamRequest request) {
    firstPagePermits.acquireUninterruptibly();
    try {
      return Futures.await(store.loadStream(request));
    } finally {
      firstPagePermits.release();
    }
  }

  /** Reads the head, the release's own snapshot and the first page after it. */
  public LoadStreamResponse loadStream(String streamId, ByteString release) {
    LoadStreamResponse loaded =
        readFirstPage(
            LoadStreamRequest.newBuilder().setStreamId(streamId).setRelease(release).build());
    if (!loaded.hasHead()) {
      throw new PinlogException(ErrorCode.NOT_FOUND, "Stream " + streamId + " does not exist");
    }
    return loaded;
  }

  /**
   * Restores the snapshot of {@code loaded} and replays its page. Segments under an earlier pin are
   * skipped, because a migration record holds the whole state.
   */
  public Replay startRehydration(LoadStreamResponse loaded, ByteString release) {
    StreamHead head = loaded.getHead();
    HydratedState restored = loaded.hasSnapshot() ? restoreSnapshot(loaded, release) : null;
    Replay replay =
        resumeRehydration(restored != null ? restored : createEmptyState(head, release), head);
    if (restored != null || !loaded.hasSnapshot()) {
      replay.applyRecords(loaded.getRecordsList());
    }
    return replay;
  }

  /** Returns a replay that advances {@code state} to {@code head}. */
  public Replay resumeRehydration(HydratedState state, StreamHead head) {
    return new Replay(
        head, state, pin -> pin.equals(head.getPin()) ? state.getRelease() : ByteString.EMPTY);
  }

  /** Starts at position 0. An empty result of {@code releaseByPin} skips the segment. */
  public Replay startVerification(String streamId, Function<Pin, ByteString> releaseByPin) {
    LoadStreamResponse loaded = loadStream(streamId, ByteString.EMPTY);
    StreamHead head = loaded.getHead();
    Replay replay = new Replay(head, createEmptyState(head, ByteString.EMPTY), releaseByPin);
    replay.applyRecords(loaded.getRecordsList());
    return replay;
  }

  private static HydratedState createEmptyState(StreamHead head, ByteString release) {
    return new HydratedState(release, WorkflowInstance.createEmpty(head.getStreamId()), 0);
  }

  private @Nullable HydratedState restoreSnapshot(LoadStreamResponse loaded, ByteString releaseId) {
    Release release = releases.getRelease(releaseId);
    Snapshot snapshot = loaded.getSnapshot();
    try {
      WorkflowInstance instance = watchdog.runLogic(() -> release.restoreSnapshot(snapshot));
      return instance.getPin().equals(loaded.getHead().getPin())
          ? new HydratedState(release.getId(), instance, snapshot.getState().size())
          : null;
    } catch (PinlogException e) {
      LOG.warn(
          "Stream {}: replaying without its snapshot: {}", snapshot.getStreamId(), e.getMessage());
      return null;
    }
  }

  /** A replay in progress. It retains no page. */
  public final class Replay {
    private final StreamHead head;
    private final HydratedState state;
    private final Function<Pin, ByteString> releaseByPin;

    private Replay(StreamHead head, HydratedState state, Function<Pin, ByteString> releaseByPin) {
      this.head = head;
      this.state = state;
      this.releaseByPin = releaseByPin;
    }

    public StreamHead getHead() {
      return head;
    }

    /** Replays the remaining pages. Records that were appended after the head are not read. */
    public HydratedState replayToHead() {
      while (state.getInstance().getNextPosition() < head.getNextPosition()) {
        pagePermits.acquireUninterruptibly();
        try {
          applyRecords(readPage());
        } finally {
          pagePermits.release();
        }
      }
      return state;
    }

    /** Replays the next committed records. */
    public void applyRecords(List<StreamRecord> records) {
      // Releases are loaded first, so that a download does not count against the deadline.
      Map<Pin, WorkflowDefinition> definitions = new HashMap<>();
      for (StreamRecord record : records) {
        ByteString release =
            record.hasPin() ? releaseByPin.apply(record.getPin()) : ByteString.EMPTY;
        if (!release.isEmpty()) {
          String streamType = StreamIds.getType(head.getStreamId());
          definitions.put(
              record.getPin(),
              releases
                  .getRelease(release)
                  .getWorkflow(streamType, record.getPin().getLogicVersion()));
        }
      }
      if (!records.isEmpty()) {
        state.advanceTo(
            watchdog.runLogicPerItem(
                records, page -> state.getInstance().replayRecords(page, definitions::get)),
            records);
      }
    }

    private List<StreamRecord> readPage() {
      long position = state.getInstance().getNextPosition();
      List<StreamRecord> records =
          Futures.await(store.readStream(head.getStreamId(), position)).getRecordsList();
      if (records.isEmpty()) {
        throw new PinlogException(
            ErrorCode.UNAVAILABLE,
            "Stream %s: expected a record at position %d, found none"
                .formatted(head.getStreamId(), position));
      }
      return records.subList(0, (int) Math.min(records.size(), head.getNextPosition() - position));
    }
  }
}
