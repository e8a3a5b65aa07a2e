package io.pinlog.worker.stream;

import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.LoadStreamRequest;
import io.pinlog.api.v1.LoadStreamResponse;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.client.Futures;
import io.pinlog.worker.logic.FirstPage;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Loads one stream for its session, and keeps the pages until their releases are rehydrated. */
final class StreamLoader {
  enum Mode {
    HEAD,
    PAGES,
    /** Without a read barrier. Only an append or a later read may confirm what follows from it. */
    SPECULATIVE_PAGES
  }

  private final StreamServices services;
  private final CachedStream stream;
  private @Nullable CompletableFuture<LoadStreamResponse> prefetch;
  private Mode prefetchMode = Mode.PAGES;
  private Map<ByteString, FirstPage> pagesByRelease = Map.of();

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

  private CompletableFuture<LoadStreamResponse> startLoad(Mode mode) {
    return mode == Mode.HEAD
        ? services.store().loadStream(createRequest(mode))
        : services.replayer().startFirstPage(createRequest(mode));
  }

  private LoadStreamRequest createRequest(Mode mode) {
    return LoadStreamRequest.newBuilder()
        .setStreamId(stream.streamId)
        .setUseServingRelease(true)
        .setIncludeShadow(true)
        .setHeadOnly(mode == Mode.HEAD)
        .setSpeculative(mode == Mode.SPECULATIVE_PAGES)
        .build();
  }
}
