package io.pinlog.worker.projection;

import static io.pinlog.client.Futures.await;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ListStreamsRequest;
import io.pinlog.api.v1.ListStreamsResponse;
import io.pinlog.api.v1.ProjectionBuild;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.StateChangeSearch;
import io.pinlog.api.v1.StreamChange;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.api.v1.SubscriptionCursor;
import io.pinlog.client.StoreClient;
import io.pinlog.engine.ProjectionStep;
import java.util.List;
import java.util.function.Predicate;

/**
 * Searches once, a page at a time, for a migration or a cancellation that a build of release 0.3.0
 * has passed without delivering it, although its projector mirrors state. It also marks a build
 * that passes any state change while its projector does not declare whether the rows depend on it.
 * Blocks.
 *
 * @param usesRows whether any of the steps reads or writes a row
 */
record MissedStateChanges(
    StoreClient store, int groupId, BuildCode code, Predicate<List<ProjectionStep>> usesRows) {
  private static final int PAGE_STREAM_COUNT = 256;

  /** Must precede each page. Notes how far a runner of release 0.3.0 has advanced {@code build}. */
  static void startPage(ProjectionBuild.Builder build) {
    StateChangeSearch.Builder search = build.getStateChangeSearchBuilder();
    SubscriptionCursor cursor = build.getCursor();
    if (!search.getIsFinished()
        && (search.getLowIndex() != cursor.getLowIndex()
            || !search.getLastKey().equals(cursor.getLastKey()))) {
      search.setMaxLogIndex(BuildFeed.getHighestIndex(cursor));
    }
  }

  /** Must follow each page, which has moved the cursor of {@code build} past {@code changes}. */
  void finishPage(ProjectionBuild.Builder build, List<StreamChange> changes) {
    StateChangeSearch.Builder search = build.getStateChangeSearchBuilder();
    if (search.getIsFinished()) {
      return;
    }
    search.setLowIndex(build.getCursor().getLowIndex()).setLastKey(build.getCursor().getLastKey());
    // Below feature level 4, such a projector skips the record.
    if (hasUndeclaredRecord(build, changes)
        || (changes.stream()
                .anyMatch(change -> change.getRecord().getKind() == RecordKind.CANCELLED)
            && code.getDefinition(build.build()).missesCancellations())) {
      search.setMaxLogIndex(BuildFeed.getHighestIndex(build.getCursor()));
    }
  }

  /** Must follow each page from feature level 4, where a deploy can add the declaration. */
  void checkDeclaration(ProjectionBuild.Builder build, List<StreamChange> changes) {
    if (hasUndeclaredRecord(build, changes)) {
      build.getStateChangeSearchBuilder().setHasUndeclaredRecord(true);
    } else if (build.getStateChangeSearch().getHasUndeclaredRecord()
        && code.getDefinition(build).ignoresStateChanges()) {
      build.getStateChangeSearchBuilder().clearHasUndeclaredRecord();
    }
  }

  private boolean hasUndeclaredRecord(ProjectionBuild.Builder build, List<StreamChange> changes) {
    return changes.stream().anyMatch(change -> isStateChange(change.getRecord()))
        && code.getDefinition(build).isStateUseUndeclared();
  }

  private static boolean isStateChange(StreamRecord record) {
    return record.getKind() == RecordKind.RESET
        || record.getKind() == RecordKind.MIGRATED
        || record.getKind() == RecordKind.CANCELLED;
  }

  /** Advances the search that {@code build} holds. Returns whether it has finished. */
  boolean searchPage(ProjectionBuild.Builder build) {
    StateChangeSearch.Builder search = build.getStateChangeSearchBuilder();
    if (search.getIsFinished()
        || search.getMaxLogIndex() == 0
        || code.getDefinition(build).ignoresStateChanges()) {
      search.setIsFinished(true);
      return true;
    }
    ListStreamsResponse page =
        await(
            store.listStreams(
                groupId,
                ListStreamsRequest.newBuilder()
                    .setStreamType(build.getStreamType())
                    .setCursor(search.getCursor())
                    .setMaxStreamCount(PAGE_STREAM_COUNT)
                    .build()));
    boolean hasMissed =
        page.getHeadsList().stream()
            .filter(head -> head.getMigrated() || head.getStatus() == StreamStatus.STREAM_CANCELLED)
            .anyMatch(head -> hasMissedRecord(build, head));
    if (hasMissed && code.getDefinition(build).mirrorsState()) {
      search.setHasMissedRecord(true);
    } else if (hasMissed) {
      search.setHasUndeclaredRecord(true);
    }
    search.setCursor(page.getCursor()).setIsFinished(hasMissed || page.getCursor().isEmpty());
    return search.getIsFinished();
  }

  private boolean hasMissedRecord(ProjectionBuild.Builder build, StreamHead head) {
    StreamChange.Builder change = StreamChange.newBuilder().setStreamId(head.getStreamId());
    try {
      List<StreamChange> passed =
          store
              .scanRecords(head.getStreamId(), 0)
              .takeWhile(
                  record -> record.getLogIndex() <= build.getStateChangeSearch().getMaxLogIndex())
              .filter(MissedStateChanges::isStateChange)
              .map(record -> change.setRecord(record).build())
              .toList();
      if (code.getDefinition(build).isStateUseUndeclared()) {
        return !passed.isEmpty();
      }
      // Release 0.3.0 delivered resets.
      return usesRows.test(
          code.createSteps(
              build,
              passed.stream()
                  .filter(missed -> missed.getRecord().getKind() != RecordKind.RESET)
                  .toList()));
    } catch (PinlogException e) {
      if (e.getCode() != ErrorCode.LOGIC_FAILED) {
        throw e;
      }
      return true;
    }
  }
}
