package io.pinlog.core.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.FeatureLevels;
import io.pinlog.api.v1.IndexBatch;
import io.pinlog.api.v1.IndexRow;
import io.pinlog.api.v1.IndexWork;
import io.pinlog.api.v1.SearchCommand;
import io.pinlog.api.v1.SearchIndex;
import io.pinlog.api.v1.SearchQuery;
import io.pinlog.api.v1.StoreCommand;
import io.pinlog.api.v1.StoreQuery;
import io.pinlog.core.CommitWatches;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class IndexBatchesTest extends PartitionFixture {
  @Test
  void fifthLevelComputesEveryRowAgain() {
    featureLevel = FeatureLevels.FOURTH_LEVEL;
    long epoch = deployApplication();
    applySuccessfully(createAppend(CLAIM, epoch, 0, createStep("first").setPin(createPin(1))));
    SearchIndex index =
        SearchIndex.newBuilder().setStreamType("claim").setName("main").addFields("time").build();
    applyCommand(SearchCommand.newBuilder().setCreate(index));
    long indexId = getWork(0).getIds(0);
    applyCommand(
        SearchCommand.newBuilder().setWrite(getWork(indexId).getBatch().toBuilder().clearRows()));
    assertThat(getWork(indexId).hasBatch()).isFalse();

    // No entry of that level has been applied yet.
    featureLevel = FeatureLevels.FIFTH_LEVEL;

    IndexBatch batch = getWork(indexId).getBatch();
    assertThat(batch.getRowsList()).map(IndexRow::getStreamId).containsExactly(CLAIM);
    assertThat(batch.getFeatureLevel()).isEqualTo(FeatureLevels.FIFTH_LEVEL);
  }

  @Test
  void indexIsIdleOnlyWithoutNewRecordsAndWithoutARetryThatIsDueWithinTheWait() {
    long epoch = deployApplication();
    SearchIndex index =
        SearchIndex.newBuilder().setStreamType("claim").setName("main").addFields("time").build();
    applyCommand(SearchCommand.newBuilder().setCreate(index));
    long indexId = getWork(0).getIds(0);
    assertThat(getWork(indexId).getIdleLogIndex()).isZero();
    applyCommand(SearchCommand.newBuilder().setWrite(getWork(indexId).getBatch()));
    assertThat(getWork(indexId).getIdleLogIndex()).isEqualTo(machine.getAppliedIndex());

    applySuccessfully(createAppend(CLAIM, epoch, 0, createStep("first").setPin(createPin(1))));
    assertThat(getWork(indexId).getIdleLogIndex()).isZero();

    IndexBatch.Builder batch = getWork(indexId).getBatch().toBuilder();
    batch.getRowsBuilder(0).getFailureBuilder().setRetryTimeMs(1_000);
    applyCommand(SearchCommand.newBuilder().setWrite(batch));
    assertThat(getWork(indexId, 999).getIdleLogIndex()).isEqualTo(machine.getAppliedIndex());
    assertThat(getWork(indexId, 1_000).getIdleLogIndex()).isZero();
  }

  @Test
  void commandsAndOtherEntriesEndTheWaitForAnEntry() {
    for (Runnable entry :
        List.<Runnable>of(
            this::deployApplication,
            () -> {
              machine.applyDescriptor(machine.getAppliedIndex() + 1, machine.getDescriptor());
              machine.finishBatch();
            },
            machine::deleteState)) {
      CompletableFuture<Boolean> wakeup =
          machine.getWatches().watchKeys(List.of(CommitWatches.ANY_ENTRY_KEY));
      machine.finishBatch();
      assertThat(wakeup).isNotDone();
      entry.run();
      assertThat(wakeup).isCompletedWithValue(true);
    }
  }

  private void applyCommand(SearchCommand.Builder command) {
    applySuccessfully(createRequest(StoreCommand.newBuilder().setSearch(command)));
  }

  private IndexWork getWork(long indexId) {
    return getWork(indexId, 0);
  }

  private IndexWork getWork(long indexId, int waitMs) {
    var query =
        StoreQuery.newBuilder()
            .setSearch(
                SearchQuery.newBuilder()
                    .setGetWork(indexId)
                    .setWaitMs(waitMs)
                    .setFeatureLevel(featureLevel));
    return getResult(executeQuery(query)).getSearch().getWork();
  }
}
