package io.pinlog.worker.projection;

import static io.pinlog.client.Futures.await;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.FeatureLevels;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.AppendRequest;
import io.pinlog.api.v1.ProjectionBuild;
import io.pinlog.api.v1.ReadChangesRequest;
import io.pinlog.api.v1.ReadChangesResponse;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.StreamChange;
import io.pinlog.api.v1.SubscriptionCursor;
import io.pinlog.client.StoreClient;
import io.pinlog.worker.link.CommitFeeds;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A page of commits replaces a scan only if it has the same records. */
class CommittedPagesTest {
  private final LifecycleModel model = new LifecycleModel(FeatureLevels.FOURTH_LEVEL);
  private final StoreClient store = new StoreClient(model.cluster);
  private final SlotRange slots = model.cluster.getOwnership(1).slots();
  private final SubscriptionCursor start =
      scanChanges(SubscriptionCursor.newBuilder().setSlots(slots).build()).getCursor();

  @Test
  void returnsTheCommitsAndTheirCursor() {
    List<StreamChange> changes = writeHistories();
    ProjectionBuild.Builder build = createBuild();

    BuildFeed.Page page = requireNonNull(findPage(build, changes, 1 << 20));

    assertThat(page.changes()).isNotEmpty().isEqualTo(changes);
    assertThat(scanChanges(build.getCursor()).getChangesList()).isEmpty();
  }

  @Test
  void refusesAPageThatLacksARecord() {
    List<StreamChange> changes = writeHistories();
    for (int index = 0; index < changes.size() - 1; index++) {
      List<StreamChange> reported = new ArrayList<>(changes);
      reported.remove(index);
      ProjectionBuild.Builder build = createBuild();

      assertThat(findPage(build, reported, 1 << 20)).isNull();
      assertThat(build.getCursor()).isEqualTo(start);
    }
  }

  @Test
  void laterRecordThatIsReportedEarlyDoesNotReplaceAMissingOne() {
    List<StreamChange> changes = writeHistories();
    List<StreamChange> reported = new ArrayList<>(changes.subList(1, changes.size()));

    assertThat(findPage(createBuild(), reported.reversed(), 1 << 20)).isNull();
    reported.addFirst(reported.removeLast());
    assertThat(findPage(createBuild(), reported, 1 << 20)).isNull();
    assertThat(requireNonNull(findPage(createBuild(), changes.reversed(), 1 << 20)).changes())
        .containsExactlyInAnyOrderElementsOf(changes)
        .isSortedAccordingTo(Comparator.comparingLong(change -> change.getRecord().getLogIndex()));
  }

  @Test
  void refusesAPageThatHasExceededItsMemory() {
    assertThat(findPage(createBuild(), writeHistories(), 1000)).isNull();
  }

  private List<StreamChange> writeHistories() {
    assertThat(model.applyAction(LifecycleModel.Action.WRITE_HISTORIES)).isTrue();
    return scanChanges(start).getChangesList().stream()
        .sorted(Comparator.comparingLong(change -> change.getRecord().getLogIndex()))
        .toList();
  }

  private ProjectionBuild.Builder createBuild() {
    return ProjectionBuild.newBuilder().setStreamType(ModelRelease.NAME).setCursor(start);
  }

  private BuildFeed.@Nullable Page findPage(
      ProjectionBuild.Builder build, List<StreamChange> reported, long maxBytes) {
    CommitFeeds feeds = new CommitFeeds(maxBytes);
    try (CommittedPages pages =
        new CommittedPages(
            store, ModelRelease.NAME, feeds.openFeed(ModelRelease.NAME, slots, () -> {}))) {
      pages.noteScan(new BuildFeed.Page(List.of(), /* isLast= */ true));
      feeds.publishCommits(reported.stream().map(CommittedPagesTest::createCommit).toList());
      return pages.findPage(build, ProjectionRunner.MAX_PAGE_RECORD_COUNT, 1);
    }
  }

  private static CommitFeeds.Commit createCommit(StreamChange change) {
    return new CommitFeeds.Commit(
        Slots.computeSlot(change.getStreamId()),
        change.getRecord().getLogIndex(),
        AppendRequest.newBuilder()
            .setStreamId(change.getStreamId())
            .addRecords(change.getRecord())
            .build());
  }

  private ReadChangesResponse scanChanges(SubscriptionCursor cursor) {
    return await(store.readChanges(ReadChangesRequest.newBuilder().setCursor(cursor).build()));
  }
}
