package io.pinlog.worker.logic;

import com.google.common.base.Suppliers;
import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.Tasks;
import io.pinlog.api.v1.DeferredFinalization;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.api.v1.UnverifiedRelease;
import io.pinlog.api.v1.VersionAssignment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Orders the releases whose query results a takeover must keep until it is finalized. */
public final class Baselines {
  private Baselines() {}

  /**
   * Returns the releases that computed a stream's query result before the takeovers that are not
   * finalized. The first that replays the stream overrules the serving release.
   *
   * <p>A history that a shadow fails on has diverged if it precedes that shadow's takeover, so the
   * withdrawn releases follow. Otherwise a later release has written it, and they must not decide.
   *
   * @param isOpen omits the former shadows, because their successors are verified on open streams
   * @param history blocks; only an iteration past a former shadow may read it
   */
  public static Iterable<ByteString> listBaselines(
      VersionAssignment assignment, boolean isOpen, Supplier<Stream<StreamRecord>> history) {
    List<ByteString> formerShadows = Deployments.listFormerShadows(assignment);
    Supplier<Long> stepTimeMs = Suppliers.memoize(() -> findLastStepTimeMs(history.get()));
    List<Supplier<List<ByteString>>> groups = new ArrayList<>();
    if (!isOpen) {
      boolean hasWithdrawn = !formerShadows.containsAll(assignment.getWithdrawnReleasesList());
      for (DeferredFinalization deferred : assignment.getDeferredFinalizationsList()) {
        long startTimeMs = deferred.getQueryCheck().getStartTimeMs();
        groups.add(() -> List.of(deferred.getShadowRelease()));
        groups.add(
            () ->
                hasWithdrawn && stepTimeMs.get() < startTimeMs
                    ? orderWithdrawn(assignment, stepTimeMs).stream()
                        .filter(release -> !formerShadows.contains(release))
                        .toList()
                    : List.of());
      }
    }
    if (assignment.hasQueryCheck() && !assignment.getShadowRelease().isEmpty()) {
      // No step that the current shadow fails on can commit.
      groups.add(() -> List.of(assignment.getShadowRelease()));
      groups.add(() -> orderWithdrawn(assignment, stepTimeMs));
    }
    return () -> groups.stream().flatMap(group -> group.get().stream()).distinct().iterator();
  }

  /**
   * Returns the withdrawn releases. The first that replays a diverged stream answers for it.
   *
   * @param history blocks; is read only if one of them was never finalized
   */
  public static List<ByteString> listWithdrawn(
      VersionAssignment assignment, Supplier<Stream<StreamRecord>> history) {
    return orderWithdrawn(assignment, Suppliers.memoize(() -> findLastStepTimeMs(history.get())));
  }

  private static List<ByteString> orderWithdrawn(
      VersionAssignment assignment, Supplier<Long> stepTimeMs) {
    List<ByteString> unverified =
        assignment.getUnverifiedReleasesList().stream()
            .filter(entry -> stepTimeMs.get() < entry.getStartTimeMs())
            .map(UnverifiedRelease::getRelease)
            .toList();
    return assignment.getWithdrawnReleasesList().reversed().stream()
        .sorted(Comparator.comparing(unverified::contains))
        .toList();
  }

  /** Ignores the records that run no logic, because a diverged stream accepts them too. */
  private static long findLastStepTimeMs(Stream<StreamRecord> history) {
    long timeMs = 0;
    StreamStatus status = StreamStatus.STREAM_OPEN;
    for (Iterator<StreamRecord> records = history.iterator(); records.hasNext(); ) {
      StreamRecord record = records.next();
      RecordKind kind = record.getKind();
      if (kind == RecordKind.RESET
          || (status == StreamStatus.STREAM_OPEN
              && kind != RecordKind.CANCELLED
              && kind != RecordKind.TASK_CANCELLED)) {
        timeMs = record.getTimeMs();
      }
      status = Tasks.deriveStatus(status, record);
    }
    return timeMs;
  }
}
