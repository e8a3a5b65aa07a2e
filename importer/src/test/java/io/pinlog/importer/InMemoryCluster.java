package io.pinlog.importer;

import com.google.protobuf.ByteString;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.Imports;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.ClusterResponse;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.ImportCommand;
import io.pinlog.api.v1.LedGroup;
import io.pinlog.api.v1.MetadataEntry;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.RequestBatch;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.client.internal.MetadataClient;
import io.pinlog.core.GroupStateMachine;
import io.pinlog.core.history.keyvalue.InMemoryHistoryStore;
import io.pinlog.core.metadata.MetadataStateMachine;
import io.pinlog.core.partition.PartitionStateMachine;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * The real partition and metadata state machines, without replication. Like a network, it delivers
 * some import commands a second time, after a delay.
 */
final class InMemoryCluster implements RequestExecutor, AutoCloseable {
  static final List<Long> NODE_IDS = List.of(1L, 2L, 3L);
  private static final int PARTITION_COUNT = 4;

  private final Map<Integer, GroupStateMachine> groups = new TreeMap<>();
  private final ClusterMap.Builder map =
      ClusterMap.newBuilder()
          .setClusterId(UUID.randomUUID().toString())
          .setFeatureLevel(FeatureLevels.FOURTH_LEVEL);
  private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor();
  private final SplittableRandom random = new SplittableRandom(1);

  /** Runs on the sender's thread before each import command, and may throw to fail it. */
  volatile Consumer<ImportCommand> commandInterceptor = _ -> {};

  /** Runs after a request is applied, and may throw to lose its response. */
  volatile Consumer<Request> responseInterceptor = _ -> {};

  InMemoryCluster() {
    groups.put(Protocol.METADATA_GROUP_ID, new MetadataStateMachine(new InMemoryHistoryStore()));
    for (int index = 0; index < PARTITION_COUNT; index++) {
      SlotRange slots = Imports.computeSlots(PARTITION_COUNT, index);
      groups.put(index + 1, new PartitionStateMachine(new InMemoryHistoryStore(), slots));
      map.addGroups(
          GroupInfo.newBuilder()
              .setGroupId(index + 1)
              .setSlots(slots)
              .addAllReplicaNodeIds(NODE_IDS));
    }
  }

  /** A group never returns to a lower level once it has applied a command. */
  void setFeatureLevel(int level) {
    CompletableFuture.runAsync(() -> map.setFeatureLevel(level), thread).join();
  }

  /** Takes a new cluster ID and records the previous one, as a restore or a promotion does. */
  void becomeRestoredCluster() {
    MetadataEntry origin =
        MetadataEntry.newBuilder()
            .setKey(Protocol.RESTORE_ORIGIN_KEY_PREFIX + getClusterId())
            .setValue(ByteString.copyFromUtf8("backup"))
            .build();
    new MetadataClient(this).writeUnlessChanged(List.of(origin)).join();
    CompletableFuture.runAsync(() -> map.setClusterId(UUID.randomUUID().toString()), thread).join();
  }

  String getClusterId() {
    return map.getClusterId();
  }

  Map<Integer, Long> getConfigurationIndexes() {
    return getLedGroups().stream()
        .collect(Collectors.toMap(LedGroup::getGroupId, LedGroup::getConfigurationIndex));
  }

  List<LedGroup> getLedGroups() {
    return groups.entrySet().stream()
        .map(
            group ->
                LedGroup.newBuilder()
                    .setGroupId(group.getKey())
                    .setSlots(
                        Imports.computeSlots(PARTITION_COUNT, Math.max(0, group.getKey() - 1)))
                    .setFeatureLevel(map.getFeatureLevel())
                    .setConfigurationIndex(group.getValue().getConfigurationIndex())
                    .build())
        .toList();
  }

  @Override
  public CompletableFuture<Response> execute(Request request) {
    try {
      if (request.hasImportCommand()) {
        commandInterceptor.accept(request.getImportCommand());
      }
    } catch (PinlogException e) {
      return CompletableFuture.failedFuture(e);
    }
    return CompletableFuture.supplyAsync(
        () -> {
          if (request.hasImportCommand() && random.nextInt(10) == 0) {
            thread.schedule(
                () -> handleRequest(request), random.nextInt(500), TimeUnit.MILLISECONDS);
          }
          Response response = handleRequest(request);
          responseInterceptor.accept(request);
          if (response.hasFailure()) {
            throw new PinlogException(response.getFailure());
          }
          return response;
        },
        thread);
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }

  private Response handleRequest(Request request) {
    if (request.hasCluster()) {
      return Response.newBuilder()
          .setCluster(ClusterResponse.newBuilder().setClusterMap(map))
          .build();
    }
    GroupStateMachine group =
        groups.get(
            request.hasSlot()
                ? 1 + Imports.computeBucket(PARTITION_COUNT, request.getSlot())
                : request.getGroupId());
    if (request.hasImportQuery() || request.hasStoreQuery() || request.hasMetadataQuery()) {
      return group.executeQuery(request);
    }
    byte[] entry =
        RequestBatch.newBuilder()
            .setFormatVersion(Protocol.FORMAT_VERSION)
            .setFeatureLevel(map.getFeatureLevel())
            .addRequests(request)
            .build()
            .toByteArray();
    Response response = group.applyCommand(group.getAppliedIndex() + 1, entry).getFirst();
    group.finishBatch();
    return response;
  }
}
