package io.pinlog.worker.logic;

import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.HistoryPage;
import io.pinlog.api.v1.HistoryStart;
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
import io.pinlog.engine.loading.UserCode;
import io.pinlog.worker.logic.LogicRunner.CallKey;
import io.pinlog.worker.logic.LogicRunner.CallKind;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;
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
  /**
   * Whether a leader's jobs read its replica through the link, which needs no barrier and less CPU
   * time. With more cores, such pages would occupy the threads of steps while others are idle.
   */
  public static final boolean PREFERS_LINK = Runtime.getRuntime().availableProcessors() == 1;

  private static final Logger LOG = LoggerFactory.getLogger(HistoryReplayer.class);

  // A first page is usually a small snapshot and a short tail.
  private static final long HEAP_BYTES_PER_FIRST_PAGE = 2 << 20;

  /** About 2 ms of one core, which is what the throttle expects of a page. */
  private static final long RECORDS_PER_THROTTLED_PAGE = 400;

  private final StoreClient store;
  private final ReleaseCache releases;
  private final LogicWatchdog watchdog;
  private final RequestLimiter firstPageLimiter;
  private final Semaphore pagePermits;
  private final Semaphore corePermits;
  private final Executor throttle;

  private final boolean hasOneCore;
  private final Semaphore reservationPermit;
  private final AtomicLong chargedRecordCount;
  private final @Nullable SegmentIndex segments;

  /**
   * At most {@code maxCoreCount} batches or further pages execute at a time, each through {@code
   * throttle}, which must run it on the calling thread.
   */
  public HistoryReplayer(
      StoreClient store,
      ReleaseCache releases,
      LogicWatchdog watchdog,
      int maxPageCount,
      int maxCoreCount,
      Executor throttle) {
    this.throttle = throttle;
    this.corePermits = new Semaphore(maxCoreCount, true);
    hasOneCore = maxCoreCount == 1;
    reservationPermit = new Semaphore(1, true);
    chargedRecordCount = new AtomicLong();
    segments = null;
    this.store = store;
    this.releases = releases;
    this.watchdog = watchdog;
    // After a failover, this many streams are rehydrated per round trip.
    int maxFirstPageCount =
        Math.clamp(Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_FIRST_PAGE, 64, 4096);
    this.firstPageLimiter = new RequestLimiter(maxFirstPageCount);
    this.pagePermits = new Semaphore(maxPageCount, true);
  }

  private HistoryReplayer(
      HistoryReplayer original,
      StoreClient store,
      Semaphore pagePermits,
      Semaphore corePermits,
      @Nullable SegmentIndex segments) {
    this.segments = segments;
    chargedRecordCount = original.chargedRecordCount;
    this.store = store;
    releases = original.releases;
    watchdog = original.watchdog;
    firstPageLimiter = original.firstPageLimiter;
    this.pagePermits = pagePermits;
    this.corePermits = corePermits;
    throttle = original.throttle;
    hasOneCore = original.hasOneCore;
    reservationPermit = original.reservationPermit;
  }

  /** Returns a replayer that reads from {@code otherStore}, and shares this one's limits. */
  public HistoryReplayer withStore(StoreClient otherStore) {
    return new HistoryReplayer(this, otherStore, pagePermits, corePermits, segments);
  }

  /** Returns a replayer for the thread of {@code index}, which shares this one's limits. */
  public HistoryReplayer withSegmentIndex(SegmentIndex index) {
    return new HistoryReplayer(this, store, pagePermits, corePermits, index);
  }

  /** Returns the last known point, at or before {@code position}, at which a replay can start. */
  public SegmentIndex.Entry findSegmentStart(String streamId, long position) {
    return segments != null && segments.getStreamId().equals(streamId)
        ? segments.findEntry(position)
        : SegmentIndex.Entry.createFirst(streamId);
  }

  /**
   * Counts work on {@code recordCount} records that runs outside this replayer, and waits for the
   * throttle whenever such work adds up to a page.
   */
  public void chargeThrottle(long recordCount) {
    long total = chargedRecordCount.addAndGet(recordCount);
    if (total / RECORDS_PER_THROTTLED_PAGE != (total - recordCount) / RECORDS_PER_THROTTLED_PAGE) {
      throttle.execute(() -> {});
    }
  }

  /**
   * Calls {@code work} with a replayer that keeps this one's only core between its pages. A long
   * history is sequential, so it would otherwise get one turn for every batch of a scan. Other
   * calls wait for at most one {@code work}, which must be short and use no other replayer.
   */
  public <T> T runOnReservedCore(Function<HistoryReplayer, T> work) {
    if (!hasOneCore) {
      // A reserved core would be idle during the read barrier of each page.
      return work.apply(this);
    }
    reservationPermit.acquireUninterruptibly();
    corePermits.acquireUninterruptibly();
    try {
      // The holders of this replayer's page permits may be waiting for the core.
      return work.apply(
          new HistoryReplayer(this, store, new Semaphore(1), new Semaphore(1), segments));
    } finally {
      corePermits.release();
      reservationPermit.release();
    }
  }

  /** Returns whether {@code error} means that a release cannot reproduce a history. */
  public static boolean isReplayFailure(PinlogException error) {
    return switch (error.getCode()) {
      case DIGEST_MISMATCH, UNKNOWN_VERSION, LOGIC_FAILED, RELEASE_REFUSED -> true;
      default -> false;
    };
  }

  /**
   * Returns the result of {@code replay} for the first of {@code releases} that reproduces the
   * history. Returns null if none does, or if an earlier one only lacked time or memory.
   */
  public static <T> @Nullable T findFirstReplay(
      Iterable<ByteString> releases, Function<ByteString, T> replay) {
    for (ByteString release : releases) {
      try {
        return replay.apply(release);
      } catch (PinlogException e) {
        if (!isReplayFailure(e)) {
          throw e;
        } else if (!isDivergence(e)) {
          return null;
        }
      }
    }
    return null;
  }

  /**
   * Like {@link #isReplayFailure}, but false if the release only lacked time or memory. Another
   * release may then not compute the state in its place.
   */
  public static boolean isDivergence(PinlogException error) {
    return isReplayFailure(error)
        && !UserCode.isResourceFailure(error)
        && !LogicWatchdog.isAbandonment(error)
        && !Baselines.isUncompared(error);
  }

  /** Executes {@code request}, with a bound on the number of responses in flight. */
  public CompletableFuture<LoadStreamResponse> startFirstPage(LoadStreamRequest request) {
    return firstPageLimiter.submitRequest(() -> store.loadStream(request));
  }

  /** Reads the head, the release's own snapshot and the first page after it. */
  public FirstPage loadStream(String streamId, ByteString release) {
    return loadStreams(List.of(createStart(streamId, release))).getFirst();
  }

  /**
   * Replays streams of one partition to their heads. Short histories share one request and one
   * thread.
   *
   * @param starter gets a stream's index in {@code starts}
   */
  public List<Replay> replayStreams(List<HistoryStart> starts, ReplayStarter starter) {
    List<Replay> replays = startReplays(starts, starter);
    replays.forEach(Replay::replayToHead);
    return replays;
  }

  /** Like {@link #replayStreams}, but replays only the first page of each stream. */
  public List<Replay> startReplays(List<HistoryStart> starts, ReplayStarter starter) {
    List<Replay> replays = new ArrayList<>();
    while (replays.size() < starts.size()) {
      List<FirstPage> pages = loadStreams(starts.subList(replays.size(), starts.size()));
      int offset = replays.size();
      replays.addAll(
          runCalls(
              runner ->
                  IntStream.range(0, pages.size())
                      .mapToObj(
                          index -> {
                            if (hasOneCore) {
                              watchdog.yieldToSteps();
                            }
                            return starter.startReplay(offset + index, pages.get(index), runner);
                          })
                      .toList()));
    }
    return replays;
  }

  /** Runs {@link LogicWatchdog#runCalls} on one of this replayer's cores. */
  public <T> T runCalls(Function<LogicRunner, T> caller) {
    corePermits.acquireUninterruptibly();
    try {
      CompletableFuture<T> result = new CompletableFuture<>();
      throttle.execute(() -> result.complete(watchdog.runCalls(caller)));
      return result.resultNow();
    } finally {
      corePermits.release();
    }
  }

  /**
   * Runs the short calls that follow a batch's replay. They are throttled only on one core: each
   * counts as a page, which would triple the duration of a large node's job.
   */
  public <T> T runFinalCalls(Function<LogicRunner, T> caller) {
    return Runtime.getRuntime().availableProcessors() == 1
        ? runCalls(caller)
        : watchdog.runCalls(caller);
  }

  public static HistoryStart createStart(String streamId, ByteString release) {
    return HistoryStart.newBuilder().setStreamId(streamId).setRelease(release).build();
  }

  /**
   * Restores the snapshot of {@code page} and replays its records. Segments under an earlier pin
   * are skipped, because a migration or reset record holds the whole state.
   */
  public Replay startRehydration(FirstPage page, ByteString release, LogicRunner runner) {
    StreamHead head = page.head();
    Snapshot snapshot = page.snapshot();
    HydratedState restored =
        snapshot == null ? null : restoreSnapshot(snapshot, head, release, runner);
    Replay replay =
        resumeRehydration(restored != null ? restored : createEmptyState(head, release), head);
    if (restored != null || snapshot == null) {
      replay.applyRecords(page.records(), runner);
    }
    return replay;
  }

  /**
   * Like {@link #startRehydration}, but ends at {@code head} if a later migration or reset precedes
   * the head of {@code page}.
   */
  public Replay startSegment(
      FirstPage page, StreamHead head, ByteString release, LogicRunner runner) {
    if (page.head().getPinPosition() == head.getPinPosition()) {
      return startRehydration(page, release, runner);
    }
    Replay replay = startPrefix(head, release);
    if (page.snapshot() == null) {
      List<StreamRecord> records = page.records();
      replay.applyRecords(
          records.subList(0, (int) Math.min(records.size(), head.getNextPosition())), runner);
    }
    return replay;
  }

  /** Returns a replay from position 0 to {@code head}, which may be an earlier one. */
  public Replay startPrefix(StreamHead head, ByteString release) {
    return resumeRehydration(createEmptyState(head, release), head);
  }

  /** Returns the head that a stream had before {@code nextPosition}, without digest and status. */
  public static StreamHead createHead(
      String streamId, Pin pin, long pinPosition, long nextPosition) {
    return StreamHead.newBuilder()
        .setStreamId(streamId)
        .setNextPosition(nextPosition)
        .setPin(pin)
        .setPinPosition(pinPosition)
        .setMigrated(pinPosition > 0)
        .build();
  }

  /** Returns a replay that advances {@code state} to {@code head}. */
  public Replay resumeRehydration(HydratedState state, StreamHead head) {
    return new Replay(
        head,
        state,
        start ->
            start.getPin().equals(head.getPin()) && start.getPosition() >= head.getPinPosition()
                ? state.getRelease()
                : ByteString.EMPTY);
  }

  /** Like {@link #resumeRehydration}, but skips the segments of later migrations. */
  Replay resumeSegment(HydratedState state, StreamHead head) {
    return new Replay(head, state, _ -> ByteString.EMPTY);
  }

  /**
   * Starts at position 0. {@code releaseBySegment} gets the first record of each segment, and an
   * empty result skips that segment.
   */
  public Replay startVerification(
      FirstPage page, Function<StreamRecord, ByteString> releaseBySegment, LogicRunner runner) {
    Replay replay =
        new Replay(page.head(), createEmptyState(page.head(), ByteString.EMPTY), releaseBySegment);
    replay.applyRecords(page.records(), runner);
    return replay;
  }

  /** Returns a replay that reads nothing. */
  public Replay skipStream(StreamHead head) {
    Replay replay = startPrefix(head, ByteString.EMPTY);
    replay.endPosition = 0;
    return replay;
  }

  private List<FirstPage> loadStreams(List<HistoryStart> starts) {
    List<HistoryPage> pages =
        Futures.await(firstPageLimiter.submitRequest(() -> store.readHistories(starts)));
    for (int index = 0; index < pages.size(); index++) {
      if (pages.get(index).getHead().getNextPosition() == 0) {
        throw new PinlogException(
            ErrorCode.NOT_FOUND, "Stream " + starts.get(index).getStreamId() + " does not exist");
      }
    }
    return pages.stream().map(FirstPage::from).toList();
  }

  private static HydratedState createEmptyState(StreamHead head, ByteString release) {
    return new HydratedState(release, WorkflowInstance.createEmpty(head.getStreamId()), 0);
  }

  /** Returns null if {@code snapshot} is unreadable, or precedes the pin of {@code head}. */
  public @Nullable HydratedState restoreSnapshot(
      Snapshot snapshot, StreamHead head, ByteString releaseId, LogicRunner runner) {
    Release release = releases.getRelease(releaseId);
    try {
      WorkflowInstance instance =
          runner.runLogic(
              new CallKey(CallKind.RESTORE, releaseId), () -> release.restoreSnapshot(snapshot));
      return instance.getPin().equals(head.getPin())
              && snapshot.getPosition() >= head.getPinPosition()
          ? new HydratedState(release.getId(), instance, snapshot.getState().size())
          : null;
    } catch (PinlogException e) {
      if (e.isRetryable()) {
        // The application has used its share of CPU time, and a replay would use more.
        throw e;
      }
      LOG.warn(
          "Stream {}: replaying without its snapshot: {}", snapshot.getStreamId(), e.getMessage());
      return null;
    }
  }

  /** Replays the first page of one of several streams. */
  @FunctionalInterface
  public interface ReplayStarter {
    Replay startReplay(int index, FirstPage page, LogicRunner runner);
  }

  /** A replay in progress. It retains no page. */
  public final class Replay {
    private final StreamHead head;
    private final HydratedState state;
    private final Function<StreamRecord, ByteString> releaseBySegment;

    private long endPosition;

    private Replay(
        StreamHead head, HydratedState state, Function<StreamRecord, ByteString> releaseBySegment) {
      this.endPosition = head.getNextPosition();
      this.head = head;
      this.state = state;
      this.releaseBySegment = releaseBySegment;
    }

    public StreamHead getHead() {
      return head;
    }

    /** Returns the state, which this replay advances in place. */
    HydratedState getState() {
      return state;
    }

    public long getRemainingRecordCount() {
      return endPosition - state.getInstance().getNextPosition();
    }

    /** Returns the approximate JSON size of the state so far. */
    long measureStateBytes(LogicRunner runner) {
      return runner
          .runLogic(
              new CallKey(CallKind.REPLAY, state.getRelease()), state.getInstance()::measureState)
          .getMeasuredStateBytes();
    }

    /** Replays the remaining pages. Records that were appended after the head are not read. */
    public HydratedState replayToHead() {
      return replayWhile(() -> true);
    }

    /** Like {@link #replayToHead}, but reads no further page once {@code condition} is false. */
    public HydratedState replayWhile(BooleanSupplier condition) {
      while (getRemainingRecordCount() > 0 && condition.getAsBoolean()) {
        pagePermits.acquireUninterruptibly();
        try {
          replayPages(condition);
        } finally {
          pagePermits.release();
        }
      }
      return state;
    }

    /** Reads each page while the one before it replays, until another history needs the permit. */
    private void replayPages(BooleanSupplier condition) {
      long position = state.getInstance().getNextPosition();
      for (var next = startPage(position); next != null; ) {
        List<ByteString> page = Futures.await(next);
        position += page.size();
        next =
            position < endPosition && !pagePermits.hasQueuedThreads() && condition.getAsBoolean()
                ? startPage(position)
                : null;
        runCalls(runner -> applyRecords(FirstPage.parseRecords(page), runner));
      }
    }

    private HydratedState applyRecords(List<StreamRecord> records, LogicRunner runner) {
      // Releases are loaded first, so that a download does not count against the deadline.
      List<@Nullable WorkflowDefinition> definitions = new ArrayList<>();
      for (StreamRecord record : records) {
        if (record.hasPin()) {
          ByteString release = releaseBySegment.apply(record);
          definitions.add(
              release.isEmpty()
                  ? null
                  : releases
                      .getRelease(release)
                      .getWorkflow(
                          StreamIds.getType(head.getStreamId()),
                          record.getPin().getLogicVersion()));
        }
      }
      if (!records.isEmpty()) {
        state.advanceTo(
            runner.runLogicPerItem(
                new CallKey(CallKind.REPLAY, state.getRelease()),
                records,
                page -> {
                  // A preempted call starts again.
                  Iterator<@Nullable WorkflowDefinition> segments = definitions.iterator();
                  return state.getInstance().replayRecords(page, _ -> segments.next());
                }),
            HydratedState.computeCost(records));
      }
      return state;
    }

    private CompletableFuture<List<ByteString>> startPage(long position) {
      HistoryStart start =
          HistoryStart.newBuilder()
              .setStreamId(head.getStreamId())
              .setFromPosition(position)
              .build();
      return store
          .readHistories(List.of(start))
          .thenApply(pages -> limitPage(pages.getFirst().getRecordsList(), position));
    }

    private List<ByteString> limitPage(List<ByteString> records, long position) {
      if (records.isEmpty()) {
        throw new PinlogException(
            ErrorCode.UNAVAILABLE,
            "Stream %s: expected a record at position %d, found none"
                .formatted(head.getStreamId(), position));
      }
      return records.subList(0, (int) Math.min(records.size(), endPosition - position));
    }
  }
}
