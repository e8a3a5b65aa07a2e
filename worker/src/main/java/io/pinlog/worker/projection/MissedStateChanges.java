package io.pinlog.worker.projection;

import static io.pinlog.client.Futures.await;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ArchiveCursor;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ListStreamsRequest;
import io.pinlog.api.v1.ListStreamsResponse;
import io.pinlog.api.v1.ProjectionBuild;
import io.pinlog.api.v1.ProjectionBuildOrBuilder;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.SearchState;
import io.pinlog.api.v1.StateChangeSearch;
import io.pinlog.api.v1.StreamChange;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.api.v1.SubscriptionCursor;
import io.pinlog.client.StoreClient;
import io.pinlog.engine.ProjectionDefinition;
import io.pinlog.engine.ProjectionStep;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Searches, a page at a time, for a migration or a cancellation that a build of release 0.3.0 has
 * passed without delivering it, although its projector mirrors state. It also marks a build that
 * passes any state change while its projector does not declare whether the rows depend on it.
 *
 * <p>The search begins at feature level 3, where reads are served as release 0.3.0 serves them. At
 * level 4 they fail until it has a result. Blocks.
 *
 * @param usesRows whether any of the steps reads or writes a row
 */
record MissedStateChanges(
    StoreClient store,
    int groupId,
    ArchiveFeed archive,
    BuildCode code,
    Predicate<List<ProjectionStep>> usesRows) {
  private static final int PAGE_STREAM_COUNT = 256;

  static SearchState getState(ProjectionBuildOrBuilder build) {
    StateChangeSearch search = build.getStateChangeSearch();
    if (search.getHasFoundRecord()) {
      return SearchState.SEARCH_FOUND;
    }
    return build.getDeployedId() == 0 && getMaxLogIndex(build) > search.getSearchedLogIndex()
        ? SearchState.SEARCH_RUNNING
        : SearchState.SEARCH_IDLE;
  }

  /** Must precede each page. Notes how far a runner of release 0.3.0 has advanced {@code build}. */
  static void startPage(ProjectionBuild.Builder build) {
    long maxLogIndex = getMaxLogIndex(build);
    if (maxLogIndex != build.getStateChangeSearch().getMaxLogIndex()) {
      build
          .getStateChangeSearchBuilder()
          .setMaxLogIndex(maxLogIndex)
          .clearCursor()
          .clearArchiveCursor();
    }
  }

  /** Returns {@code build} with another cursor, and the same state of its search. */
  static ProjectionBuild replaceCursor(ProjectionBuild build, SubscriptionCursor cursor) {
    ProjectionBuild.Builder replaced = build.toBuilder();
    startPage(replaced);
    setOwnCursor(replaced.setCursor(cursor));
    return replaced.build();
  }

  private static void setOwnCursor(ProjectionBuild.Builder build) {
    build
        .getStateChangeSearchBuilder()
        .setLowIndex(build.getCursor().getLowIndex())
        .setLastKey(build.getCursor().getLastKey());
  }

  private static long getMaxLogIndex(ProjectionBuildOrBuilder build) {
    StateChangeSearch search = build.getStateChangeSearch();
    SubscriptionCursor cursor = build.getCursor();
    return search.getLowIndex() == cursor.getLowIndex()
            && search.getLastKey().equals(cursor.getLastKey())
        ? search.getMaxLogIndex()
        : BuildFeed.getHighestIndex(cursor);
  }

  /** Must follow each page, which has moved the cursor of {@code build} past {@code changes}. */
  void finishPage(ProjectionBuild.Builder build, List<StreamChange> changes) {
    setOwnCursor(build);
    noteIgnoredRecords(build, changes);
    if (hasSkippedRecord(build, changes)) {
      build.getStateChangeSearchBuilder().setHasFoundRecord(true);
    }
  }

  /** Below feature level 4, a projector skips a state change for which it has no method. */
  private boolean hasSkippedRecord(ProjectionBuild.Builder build, List<StreamChange> changes) {
    return hasUndeclaredRecord(build, changes)
        || (changes.stream()
                .anyMatch(change -> change.getRecord().getKind() == RecordKind.CANCELLED)
            && code.getDefinition(build).missesCancellations());
  }

  /** Must follow each page from feature level 4, where a deploy can add the declaration. */
  void checkDeclaration(ProjectionBuild.Builder build, List<StreamChange> changes) {
    noteIgnoredRecords(build, changes);
    if (build.getStateChangeSearch().getHasIgnoredRecord()) {
      build
          .getStateChangeSearchBuilder()
          .setHasUndeclaredRecord(!code.getDefinition(build).ignoresStateChanges());
    }
  }

  private void noteIgnoredRecords(ProjectionBuild.Builder build, List<StreamChange> changes) {
    if (changes.stream().anyMatch(change -> isStateChange(change.getRecord()))
        && !code.getDefinition(build).mirrorsState()) {
      build.getStateChangeSearchBuilder().setHasIgnoredRecord(true);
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

  /** Advances the search that {@code build} holds. Returns false if it had nothing to do. */
  boolean advanceSearch(ProjectionBuild.Builder build, boolean isFinalized) {
    SearchState state = getState(build);
    if (state == SearchState.SEARCH_IDLE || (state == SearchState.SEARCH_FOUND && !isFinalized)) {
      return false;
    }
    startPage(build);
    StateChangeSearch.Builder search = build.getStateChangeSearchBuilder();
    ProjectionDefinition projector = code.getDefinition(build);
    if (projector.ignoresStateChanges()) {
      // The records stay unsearched, so a later projector must assume that there is one.
      finishSearch(search.setHasIgnoredRecord(true));
    } else if (state == SearchState.SEARCH_FOUND && projector.mirrorsState()) {
      finishSearch(search.setHasMissedRecord(true));
    } else if (state == SearchState.SEARCH_FOUND) {
      finishSearch(search.setHasIgnoredRecord(true).setHasUndeclaredRecord(true));
    } else if (!search.hasArchiveCursor()) {
      searchStreams(build);
    } else if (!search.getArchiveCursor().getIsFinished()) {
      searchArchives(build, projector.getManifest().getForgetsDeletedStreams());
    } else {
      finishSearch(search);
    }
    return true;
  }

  private static void finishSearch(StateChangeSearch.Builder search) {
    search.setSearchedLogIndex(search.getMaxLogIndex()).clearHasFoundRecord().clearArchiveCursor();
  }

  private void searchStreams(ProjectionBuild.Builder build) {
    StateChangeSearch.Builder search = build.getStateChangeSearchBuilder();
    ListStreamsResponse page =
        await(
            store.listStreams(
                groupId,
                ListStreamsRequest.newBuilder()
                    .setStreamType(build.getStreamType())
                    .setCursor(search.getCursor())
                    .setMaxStreamCount(PAGE_STREAM_COUNT)
                    .build()));
    search
        .setCursor(page.getCursor())
        .setHasFoundRecord(
            page.getHeadsList().stream()
                .filter(
                    head -> head.getMigrated() || head.getStatus() == StreamStatus.STREAM_CANCELLED)
                .anyMatch(head -> hasMissedRecord(build, scanChanges(head.getStreamId()))));
    if (page.getCursor().isEmpty()) {
      search.setArchiveCursor(ArchiveCursor.getDefaultInstance());
    }
  }

  /** Follows the listing, so it includes the streams that were archived meanwhile. */
  private void searchArchives(ProjectionBuild.Builder build, boolean mayOmitStreams) {
    StateChangeSearch.Builder search = build.getStateChangeSearchBuilder();
    ProjectionBuild.Builder reader =
        ProjectionBuild.newBuilder()
            .setStreamType(build.getStreamType())
            .setArchiveCursor(search.getArchiveCursor());
    List<StreamChange> changes =
        archive.readPage(reader, ProjectionRunner.MAX_PAGE_RECORD_COUNT, mayOmitStreams);
    search
        .setArchiveCursor(reader.getArchiveCursor())
        .setHasFoundRecord(hasMissedRecord(build, changes.stream()));
  }

  private Stream<StreamChange> scanChanges(String streamId) {
    StreamChange.Builder change = StreamChange.newBuilder().setStreamId(streamId);
    return store.scanRecords(streamId, 0).map(record -> change.setRecord(record).build());
  }

  private boolean hasMissedRecord(ProjectionBuild.Builder build, Stream<StreamChange> changes) {
    long maxLogIndex = build.getStateChangeSearch().getMaxLogIndex();
    try {
      List<StreamChange> passed =
          changes
              .filter(change -> change.getRecord().getLogIndex() <= maxLogIndex)
              .filter(change -> isStateChange(change.getRecord()))
              .toList();
      // Release 0.3.0 delivered resets.
      return hasSkippedRecord(build, passed)
          || passed.stream()
              .filter(missed -> missed.getRecord().getKind() != RecordKind.RESET)
              // Each record may need a replayed state, so only one is converted at a time.
              .map(missed -> code.createSteps(build, List.of(missed), /* halfCount= */ 0))
              .anyMatch(usesRows);
    } catch (PinlogException e) {
      if (e.getCode() != ErrorCode.LOGIC_FAILED) {
        throw e;
      }
      return true;
    }
  }
}
