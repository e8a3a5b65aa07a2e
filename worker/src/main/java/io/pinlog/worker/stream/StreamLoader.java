package io.pinlog.worker.stream;

import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.LoadStreamRequest;
import io.pinlog.api.v1.LoadStreamResponse;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.client.Futures;
import io.pinlog.worker.logic.FirstPage;
import io.pinlog.worker.logic.HistoryReplayer;
import io.pinlog.worker.logic.HydratedState;
import io.pinlog.worker.logic.KeptStates;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Loads one stream for its session, and keeps the pages until their releases are rehydrated. */
final class StreamLoader {
  enum Mode {
    HEAD,
    PAGES,
    /** Without a read barrier. Only an append or a later read may confirm what follows from it. */
    SPECULATIVE_PAGES
  }

  /** A smaller state is restored from its snapshot in less time than a second read takes. */
  private static final long MIN_LARGE_STATE_BYTES = 16 << 10;

  private final StreamServices services;
  private final CachedStream stream;
  private @Nullable CompletableFuture<LoadStreamResponse> prefetch;
  private Mode prefetchMode = Mode.PAGES;
  private Map<ByteString, FirstPage> pagesByRelease = Map.of();
  private List<HydratedState> standbyStates = List.of();

  StreamLoader(StreamServices services, CachedStream stream) {
    this.services = services;
    this.stream = stream;
  }

  /** Starts the next {@link #loadStream}. */
  CompletableFuture<?> startPrefetch(Mode mode) {
    prefetchMode = mode;
    prefetch = startLoad(mode);
    return prefetch;
  }

  @Nullable CompletableFuture<LoadStreamResponse> findPrefetch() {
    return prefetch;
  }

  /** Returns whether the completed prefetch has found the stream in a bucket that is importing. */
  boolean isImporting() {
    return prefetch != null
        && prefetch.state() == Future.State.SUCCESS
        && prefetch.resultNow().getImporting();
  }

  void dropSpeculativePrefetch() {
    if (prefetchMode == Mode.SPECULATIVE_PAGES) {
      prefetch = null;
    }
  }

  /** Returns the mode of the prefetch, or {@code defaultMode} if there is none. */
  Mode resolveMode(Mode defaultMode) {
    return prefetch == null ? defaultMode : prefetchMode;
  }

  /** Blocks, unless a prefetch has completed. */
  LoadStreamResponse loadStream(Mode mode) {
    CompletableFuture<LoadStreamResponse> started = prefetch != null ? prefetch : startLoad(mode);
    prefetch = null;
    LoadStreamResponse response = Futures.await(started);
    if (response.getImporting()) {
      stream.invalidated = true;
      throw new PinlogException(
          ErrorCode.NOT_CUT_OVER,
          "Stream %s belongs to an import: expected a bucket that is cut over, found one that is still importing"
              .formatted(stream.streamId));
    }
    return response;
  }

  /** Keeps the pages of {@code response}, which the store selected by {@code assignment}. */
  void retainPages(LoadStreamResponse response, VersionAssignment assignment) {
    if (hasLargeStandbyState()) {
      return;
    }
    pagesByRelease = HashMap.newHashMap(2);
    pagesByRelease.put(assignment.getRelease(), FirstPage.from(response));
    if (response.hasShadowPage()) {
      pagesByRelease.put(assignment.getShadowRelease(), FirstPage.from(response.getShadowPage()));
    }
  }

  void dropPages() {
    pagesByRelease = Map.of();
  }

  /** Returns whether the state of {@code release} needs no further read and no download. */
  boolean canComputeState(ByteString release) {
    if (release.isEmpty() || stream.findState(release) != null) {
      return true;
    }
    FirstPage page = pagesByRelease.get(release);
    return (!stream.lacksState(release)
            || stream.getHead().getNextPosition() == 0
            || (page != null && page.reachesHead()))
        && services.releases().isLoaded(release);
  }

  /** Blocks, unless the page of {@code release} has been retained. */
  FirstPage getFirstPage(ByteString release) {
    FirstPage page = pagesByRelease.get(release);
    return page != null ? page : services.replayer().loadStream(stream.streamId, release);
  }

  /**
   * Returns the state that a standby left for {@code release}, advanced to the head, or null if
   * that is impossible or a snapshot is cheaper. Blocks if a large state lacks records.
   */
  @Nullable HydratedState resumeStandbyState(ByteString release) {
    StreamHead head = stream.getHead();
    for (HydratedState standbyState : standbyStates) {
      if (standbyState.getRelease().equals(release)
          && standbyState.getInstance().getNextPosition() > head.getPinPosition()) {
        HydratedState state = standbyState.copyState();
        try {
          if (hasLargeStandbyState()) {
            state = KeptStates.advanceState(services.replayer(), standbyState, head);
          }
        } catch (PinlogException e) {
          // Only a replay from the stored snapshot may park the stream.
          if (!HistoryReplayer.isReplayFailure(e)) {
            throw e;
          }
        }
        return state.getInstance().getNextPosition() == head.getNextPosition()
                && state.getInstance().getDigest().equals(head.getDigest())
            ? state
            : null;
      }
    }
    return null;
  }

  private boolean hasLargeStandbyState() {
    return !standbyStates.isEmpty()
        && standbyStates.getFirst().getStateBytes() >= MIN_LARGE_STATE_BYTES;
  }

  private CompletableFuture<LoadStreamResponse> startLoad(Mode mode) {
    standbyStates = services.standbyStates().takeStates(stream.streamId);
    return mode == Mode.HEAD
        ? services.store().loadStream(createRequest(mode))
        : services.replayer().startFirstPage(createRequest(mode));
  }

  private LoadStreamRequest createRequest(Mode mode) {
    return LoadStreamRequest.newBuilder()
        .setStreamId(stream.streamId)
        .setUseServingRelease(true)
        .setIncludeShadow(true)
        .setHeadOnly(mode == Mode.HEAD || hasLargeStandbyState())
        .setSpeculative(mode == Mode.SPECULATIVE_PAGES)
        .build();
  }
}
