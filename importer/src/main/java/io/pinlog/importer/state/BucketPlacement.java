package io.pinlog.importer.state;

import com.google.common.collect.Lists;
import io.pinlog.api.Imports;
import io.pinlog.api.Protocol;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.GroupInfo;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * The buckets that each node leads. It only orders and paces requests, which are routed by slot, so
 * it may be outdated.
 */
public final class BucketPlacement {
  /** The bucket count of a small cluster. */
  public static final int MIN_BUCKET_COUNT = 256;

  private static final int MIN_THREAD_COUNT = 16;
  private static final int MAX_THREAD_COUNT = 128;

  private final Map<Long, List<Integer>> bucketsByNodeId = new LinkedHashMap<>();
  private final NavigableMap<Integer, GroupInfo> partitionsByStartSlot = new TreeMap<>();
  private final int bucketCount;

  public BucketPlacement(ClusterMap map, int bucketCount) {
    this.bucketCount = bucketCount;
    for (GroupInfo group : map.getGroupsList()) {
      if (group.getGroupId() != Protocol.METADATA_GROUP_ID) {
        partitionsByStartSlot.put(group.getSlots().getStart(), group);
      }
    }
    for (int bucket = 0; bucket < bucketCount; bucket++) {
      bucketsByNodeId
          .computeIfAbsent(getLeaderId(getPartition(bucket)), _ -> new ArrayList<>())
          .add(bucket);
    }
  }

  /** Returns how many of {@code bucketCount} buckets cover one bucket of a small cluster. */
  public static int computeScaleFactor(int bucketCount) {
    return Math.max(1, bucketCount / MIN_BUCKET_COUNT);
  }

  public int getNodeCount() {
    return bucketsByNodeId.size();
  }

  /** Returns the number of threads with one blocking request each that keeps every node busy. */
  public int computeThreadCount() {
    return Math.clamp(2L * getNodeCount(), MIN_THREAD_COUNT, MAX_THREAD_COUNT);
  }

  /**
   * Returns all buckets in batches of at most 1/256 of the slots. A batch has one leader, so its
   * commands share a message and a log sync. Consecutive batches alternate between the nodes.
   */
  public List<List<Integer>> listBatches() {
    return listBatches(computeScaleFactor(bucketCount));
  }

  /**
   * Returns the selected buckets in an order that alternates between the nodes. Leaders repeat with
   * a fixed stride, so an order by index alone would load only a few at a time.
   */
  public List<Integer> listBuckets(Predicate<Integer> filter) {
    return listBatches(1).stream().map(List::getFirst).filter(filter).toList();
  }

  private List<List<Integer>> listBatches(int batchSize) {
    List<List<List<Integer>>> rounds = new ArrayList<>();
    for (List<Integer> nodeBuckets : bucketsByNodeId.values()) {
      List<List<Integer>> batches = Lists.partition(nodeBuckets, batchSize);
      // Reversing the bits alternates between partitions, whose buckets are adjacent.
      List<Integer> order =
          IntStream.range(0, batches.size())
              .boxed()
              .sorted(Comparator.comparingInt(Integer::reverse))
              .toList();
      for (int round = 0; round < batches.size(); round++) {
        if (round == rounds.size()) {
          rounds.add(new ArrayList<>());
        }
        rounds.get(round).add(batches.get(order.get(round)));
      }
    }
    return rounds.stream().flatMap(List::stream).toList();
  }

  /** Returns {@code buckets} as ascending runs of adjacent buckets, each within one partition. */
  public List<List<Integer>> groupIntoRuns(Collection<Integer> buckets) {
    List<List<Integer>> runs = new ArrayList<>();
    for (int bucket : new TreeSet<>(buckets)) {
      if (runs.isEmpty()
          || runs.getLast().getLast() != bucket - 1
          || getPartition(bucket).getGroupId() != getPartition(bucket - 1).getGroupId()) {
        runs.add(new ArrayList<>());
      }
      runs.getLast().add(bucket);
    }
    return runs;
  }

  private GroupInfo getPartition(int bucket) {
    return Objects.requireNonNull(
            partitionsByStartSlot.floorEntry(Imports.computeSlots(bucketCount, bucket).getStart()))
        .getValue();
  }

  /**
   * A node may not know the leader of a partition without a replica on it, so this falls back to
   * the preferred one.
   */
  private static long getLeaderId(GroupInfo partition) {
    return partition.getLeaderNodeId() != 0 || partition.getReplicaNodeIdsCount() == 0
        ? partition.getLeaderNodeId()
        : partition.getReplicaNodeIds(0);
  }
}
