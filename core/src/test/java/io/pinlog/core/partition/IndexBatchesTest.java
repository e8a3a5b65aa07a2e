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

  private void applyCommand(SearchCommand.Builder command) {
    applySuccessfully(createRequest(StoreCommand.newBuilder().setSearch(command)));
  }

  private IndexWork getWork(long indexId) {
    var query =
        StoreQuery.newBuilder()
            .setSearch(SearchQuery.newBuilder().setGetWork(indexId).setFeatureLevel(featureLevel));
    return getResult(executeQuery(query)).getSearch().getWork();
  }
}
