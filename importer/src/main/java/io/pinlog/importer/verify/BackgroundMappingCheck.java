package io.pinlog.importer.verify;

import com.google.common.base.Throwables;
import io.pinlog.api.v1.BucketState;
import io.pinlog.importer.environment.ImportEnvironment;
import io.pinlog.importer.environment.ParallelTasks;
import io.pinlog.importer.state.BucketClient;
import io.pinlog.importer.state.VerificationStore;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Folds whole buckets under their current releases on a thread of its own, until it is closed. It
 * has a private copy of the checkpoints, which it never stores, so closing it loses nothing else.
 */
public final class BackgroundMappingCheck implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);

  private final CompletableFuture<Boolean> outcome = new CompletableFuture<>();
  private final Thread thread;
  private volatile @Nullable VerificationStore loadedStore;

  public BackgroundMappingCheck(
      BucketClient buckets,
      List<BucketState> states,
      Function<VerificationStore, MappingCheck> checkFactory) {
    ImportEnvironment environment = buckets.getEnvironment();
    ParallelTasks.Task task =
        () -> {
          VerificationStore store = new VerificationStore(buckets);
          store.loadState(/* sourceIncarnation= */ "");
          loadedStore = store;
          MappingCheck check = checkFactory.apply(store);
          while (true) {
            check.checkBuckets(states, () -> {});
            environment.sleepFor(POLL_INTERVAL);
          }
        };
    thread = environment.getThreadFactory().newThread(() -> ParallelTasks.runTask(task, outcome));
    thread.start();
  }

  /** Throws the exception that has ended the check, such as a {@link MappingException}. */
  public void throwIfFailed() {
    if (outcome.isCompletedExceptionally()) {
      Throwables.throwIfUnchecked(outcome.exceptionNow());
    }
  }

  /** Records in {@code target} the releases under which this check has folded whole buckets. */
  public void copyReleases(List<BucketState> states, VerificationStore target) {
    VerificationStore store = loadedStore;
    if (store == null) {
      return;
    }
    for (BucketState state : states) {
      int bucket = state.getBucket();
      store
          .findMappingCheckpoint(bucket)
          .flatMap(
              folded ->
                  target
                      .findMappingCheckpoint(bucket)
                      .map(
                          checkpoint ->
                              checkpoint.toBuilder()
                                  .putAllReleaseChecksums(folded.getReleaseChecksumsMap())))
          .ifPresent(checkpoint -> target.setMappingCheckpoint(bucket, checkpoint.build()));
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
