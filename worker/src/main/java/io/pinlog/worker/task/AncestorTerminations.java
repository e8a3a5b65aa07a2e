package io.pinlog.worker.task;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Tasks;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.api.v1.Task;
import io.pinlog.api.v1.TaskPage;
import io.pinlog.client.Futures;
import io.pinlog.client.StoreClient;
import io.pinlog.engine.task.Links;
import io.pinlog.worker.environment.WorkerEnvironment;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Finds the workflows that an ancestor's termination will reach. A termination passes a level
 * slower than a start, so their starts must wait for it. A result only delays a start, and may
 * therefore be outdated. Thread-safe.
 */
public final class AncestorTerminations {
  private static final int MAX_CACHED_CHARACTER_COUNT = 2 << 20;
  private static final int ENTRY_WEIGHT = 100;
  private static final int PAGE_TASK_COUNT = 1_000;
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration CACHE_DURATION = Duration.ofSeconds(1);

  /** Reading a long chain again then takes a small share of the time. */
  private static final Duration CACHE_DURATION_PER_LEVEL = Duration.ofMillis(10);

  private record Result(Optional<String> closedAncestorId, long expiryNanos) {}

  /** A workflow's link to a parent whose close terminates it. */
  private record ParentLink(String parentId, boolean isParentClosed) {}

  private final StoreClient store;
  private final WorkerEnvironment environment;
  private final Cache<String, Result> resultsByStream =
      Caffeine.newBuilder()
          .maximumWeight(MAX_CACHED_CHARACTER_COUNT)
          .weigher((String streamId, Result _) -> ENTRY_WEIGHT + streamId.length())
          .executor(Runnable::run)
          .build();

  public AncestorTerminations(StoreClient store, WorkerEnvironment environment) {
    this.store = store;
    this.environment = environment;
  }

  /** Returns the closed ancestor whose pending termination will reach {@code streamId}. Blocks. */
  Optional<String> findClosedAncestor(String streamId) throws InterruptedException {
    Deque<String> descendantIds = new ArrayDeque<>();
    String currentId = streamId;
    Result result = resultsByStream.getIfPresent(currentId);
    while (result == null || result.expiryNanos() - environment.getNanoTime() < 0) {
      descendantIds.push(currentId);
      Optional<ParentLink> link = findParentLink(currentId);
      if (link.isEmpty() || link.get().isParentClosed()) {
        result =
            new Result(
                link.map(ParentLink::parentId),
                environment.getNanoTime() + CACHE_DURATION.toNanos());
        break;
      }
      currentId = link.get().parentId();
      result = resultsByStream.getIfPresent(currentId);
    }
    // A descendant inherits the expiry, or a growing tree would never read its ancestors again.
    for (String descendantId : descendantIds) {
      result =
          new Result(
              result.closedAncestorId(), result.expiryNanos() + CACHE_DURATION_PER_LEVEL.toNanos());
      resultsByStream.put(descendantId, result);
    }
    return result.closedAncestorId();
  }

  /** An ancestor that is deleted or unavailable counts as absent, so that it stops no start. */
  private Optional<ParentLink> findParentLink(String childId) throws InterruptedException {
    try {
      StreamRecord firstRecord = awaitRead(store.readRecord(childId, 0));
      if (!Links.startsChild(firstRecord)) {
        return Optional.empty();
      }
      String parentId = firstRecord.getDecisions(0).getName();
      String linkId = Links.getLinkId(firstRecord.getDecisions(0).getPayload());
      for (Task link : awaitRead(store.listTasks(parentId, linkId, 1)).getTasksList()) {
        if (link.getTaskId().equals(linkId)) {
          return Optional.of(
                  new ParentLink(parentId, link.getDueTimeMs() != Tasks.NEVER_DUE_TIME_MS))
              .filter(_ -> Links.terminatesChild(link.getDecision(), childId));
        }
      }
      // The termination may have passed the child since its own link was read.
      return hasPendingTermination(parentId, childId) || isClosed(childId)
          ? Optional.of(new ParentLink(parentId, /* isParentClosed= */ true))
          : Optional.empty();
    } catch (PinlogException e) {
      return Optional.empty();
    }
  }

  private boolean hasPendingTermination(String parentId, String childId)
      throws InterruptedException {
    if (!isClosed(parentId)) {
      return false;
    }
    for (String taskId = Tasks.SIGNAL_ID_PREFIX; !taskId.isEmpty(); ) {
      TaskPage page = awaitRead(store.listTasks(parentId, taskId, PAGE_TASK_COUNT));
      for (Task task : page.getTasksList()) {
        if (task.getDecision().getKind() == DecisionKind.TERMINATE_CHILD
            && task.getDecision().getName().equals(childId)) {
          return true;
        }
      }
      taskId = page.getNextTaskId();
    }
    return false;
  }

  private boolean isClosed(String streamId) throws InterruptedException {
    return awaitRead(store.loadHead(streamId)).getHead().getStatus() != StreamStatus.STREAM_OPEN;
  }

  private <T> T awaitRead(CompletableFuture<T> read) throws InterruptedException {
    if (!environment.awaitCompletion(read, READ_TIMEOUT)) {
      throw new PinlogException(ErrorCode.UNAVAILABLE, "The read of an ancestor timed out");
    }
    return Futures.await(read);
  }
}
