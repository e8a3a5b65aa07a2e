package io.pinlog.api;

import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;

/**
 * Fences the delayed attempts of edits, which are the changes that have no request ID.
 *
 * <p>An attempt names a revision of its target, and a call starts with 0. If the attempt would
 * change a target at another revision, the refusal has the current one, and the call sends it
 * again. Nothing repeats an attempt that has outlived its call, so it cannot undo a later edit.
 */
public final class Edits {
  public static final String OUTDATED_REASON = "EDIT_OUTDATED";

  /** Each refusal after the first means that a concurrent edit has succeeded. */
  private static final int MAX_ATTEMPT_COUNT = 1_000;

  private Edits() {}

  /** Calls {@code attempt} with a revision, until that is the target's. */
  public static <T> CompletableFuture<T> executeEdit(LongFunction<CompletableFuture<T>> attempt) {
    return executeEdit(attempt, 0, MAX_ATTEMPT_COUNT);
  }

  private static <T> CompletableFuture<T> executeEdit(
      LongFunction<CompletableFuture<T>> attempt, long revision, int remainingCount) {
    return attempt
        .apply(revision)
        .exceptionallyCompose(
            error -> {
              Failure failure = PinlogException.from(error).getFailure();
              if (!isOutdated(failure)) {
                return CompletableFuture.failedFuture(error);
              } else if (remainingCount > 1) {
                return executeEdit(attempt, failure.getEditRevision(), remainingCount - 1);
              }
              throw new PinlogException(
                  ErrorCode.UNAVAILABLE,
                  "Expected fewer than %d concurrent edits of one target, found that many"
                      .formatted(MAX_ATTEMPT_COUNT));
            });
  }

  public static boolean isOutdated(Failure failure) {
    // The reason of a rejection is the workflow's own text.
    return failure.getCode() == ErrorCode.CONFLICT && failure.getReason().equals(OUTDATED_REASON);
  }

  /**
   * Refuses an attempt that names another revision. A client of release 0.4.0 names none.
   *
   * @param hasExpected whether the attempt has {@code expectedRevision}
   */
  public static void checkRevision(boolean hasExpected, long expectedRevision, long revision) {
    if (hasExpected && expectedRevision != revision) {
      throw PinlogException.fromRemoteFailure(
          Failure.newBuilder()
              .setCode(ErrorCode.CONFLICT)
              .setReason(OUTDATED_REASON)
              .setMessage("Expected edit_revision " + revision + ", found " + expectedRevision)
              .setEditRevision(revision)
              .build());
    }
  }
}
