package io.pinlog.importer.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.Imports;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.GroupInfo;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class BucketPlacementTest {
  private static final int LEADER_COUNT = 24;
  private static final int PARTITION_COUNT = 1024;
  private static final int BUCKET_COUNT = 2 * PARTITION_COUNT;

  @Test
  void batchesCoverEveryBucketOnceAndAlternateBetweenLeaders() {
    List<List<Integer>> batches = createPlacement().listBatches();
    assertThat(batches.stream().flatMap(List::stream).sorted().toList())
        .isEqualTo(IntStream.range(0, BUCKET_COUNT).boxed().toList());
    for (int index = 0; index < batches.size(); index++) {
      assertThat(batches.get(index))
          .hasSizeBetween(1, 8)
          .map(bucket -> bucket / 2 % LEADER_COUNT)
          .containsOnly(index % LEADER_COUNT);
    }
  }

  @Test
  void runEndsAtAGapAndAtAPartitionBoundary() {
    assertThat(createPlacement().groupIntoRuns(List.of(5, 2, 1, 0)))
        .containsExactly(List.of(0, 1), List.of(2), List.of(5));
  }

  private static BucketPlacement createPlacement() {
    ClusterMap.Builder map = ClusterMap.newBuilder().addGroups(GroupInfo.getDefaultInstance());
    for (int index = 0; index < PARTITION_COUNT; index++) {
      map.addGroupsBuilder()
          .setGroupId(index + 1)
          .setSlots(Imports.computeSlots(PARTITION_COUNT, index))
          .addReplicaNodeIds(index % LEADER_COUNT + 1);
    }
    return new BucketPlacement(map.build(), BUCKET_COUNT);
  }
}
