package io.pinlog.worker.projection;

import static io.pinlog.client.Futures.await;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.Slots;
import io.pinlog.api.Splits;
import io.pinlog.api.v1.ApplicationOwnership;
import io.pinlog.api.v1.Assignment;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.LedGroup;
import io.pinlog.api.v1.ProjectionCheckpoint;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.RequestBatch;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.RowSet;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.StoreCommand;
import io.pinlog.client.StoreClient;
import io.pinlog.core.history.keyvalue.InMemoryHistoryStore;
import io.pinlog.core.partition.PartitionStateMachine;
import io.pinlog.raft.Checkpoint;
import io.pinlog.raft.Configuration;
import io.pinlog.worker.environment.WorkerEnvironment;
import io.pinlog.worker.extension.WorkerContext;
import io.pinlog.worker.link.CommitFeeds;
import io.pinlog.worker.ownership.OwnedApplication;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Real partition state machines and projection runners, without threads or replication. A runner
 * advances only when a test tells it to, and the cluster can be copied. Not thread-safe.
 */
final class ModelCluster implements RequestExecutor {
  /** Ends a page inside the history of a stream. */
  private static final int PAGE_RECORD_COUNT = 6;

  private static final long MINUTE_NANOS = 60_000_000_000L;

  private record Partition(
      InMemoryHistoryStore disk, PartitionStateMachine machine, SlotRange initialSlots) {
    static Partition open(InMemoryHistoryStore disk, SlotRange slots) {
      return new Partition(disk, new PartitionStateMachine(disk, slots), slots);
    }
  }

  final StoreClient store = new StoreClient(this);
  int featureLevel = FeatureLevels.FIFTH_LEVEL;
  private final Map<Integer, Partition> partitions = new TreeMap<>();
  private final Map<Integer, OwnedApplication> ownerships = new TreeMap<>();
  private long nanoTime;

  ModelCluster() {
    partitions.put(1, Partition.open(new InMemoryHistoryStore(), Splits.getLowerHalf(Slots.ALL)));
    partitions.put(2, Partition.open(new InMemoryHistoryStore(), Splits.getUpperHalf(Slots.ALL)));
  }

  ModelCluster(ModelCluster original) {
    original.partitions.forEach(
        (groupId, partition) -> {
          partition.machine().requestFlush();
          partitions.put(
              groupId,
              Partition.open(partition.disk().copyDurableState(), partition.initialSlots()));
        });
    ownerships.putAll(original.ownerships);
    featureLevel = original.featureLevel;
  }

  /** Leaves what a restored backup of release 0.3.0 has: histories, but no rows or cursors. */
  void deleteRows() {
    for (int groupId : listGroupIds()) {
      RowTables tables = createTables(groupId);
      ProjectionCheckpoint stored = tables.readCheckpoint();
      List<Long> buildIds = new ArrayList<>(stored.getObsoleteBuildIdsList());
      buildIds.addAll(List.of(stored.getLive().getBuildId(), stored.getPending().getBuildId()));
      for (long buildId : buildIds.stream().filter(id -> id > 0).toList()) {
        RowTables.DeletionPage page = tables.planDeletion(buildId);
        tables.commitRows(stored, stored, page.rowSet(), page.rows());
      }
      tables.commitRows(
          stored,
          ProjectionCheckpoint.newBuilder().setFormatVersion(RowTables.FORMAT_VERSION).build(),
          RowSet.getDefaultInstance(),
          Map.of());
    }
  }

  List<Integer> listGroupIds() {
    return List.copyOf(partitions.keySet());
  }

  OwnedApplication getOwnership(int groupId) {
    return requireNonNull(ownerships.get(groupId));
  }

  int findGroupId(int slot) {
    return partitions.keySet().stream()
        .filter(groupId -> Slots.containsSlot(getMachine(groupId).getSlots(), slot))
        .findAny()
        .orElseThrow();
  }

  /** Installs {@code deployment}, and hands the partition to a new epoch. */
  void handOff(int groupId, Deployment deployment) {
    await(store.installDeployment(groupId, deployment));
    ApplicationOwnership stored = await(store.getPartitionState(groupId)).getApplications(0);
    StoreCommand.Builder command =
        StoreCommand.newBuilder()
            .setHandoff(
                Deployments.createHandoff(stored, "worker")
                    .setRequestId("handoff-" + getMachine(groupId).getAppliedIndex()));
    long epoch =
        await(execute(Request.newBuilder().setGroupId(groupId).setStoreCommand(command).build()))
            .getStore()
            .getHandoff()
            .getEpoch();
    ownerships.put(
        groupId, new OwnedApplication(groupId, getMachine(groupId).getSlots(), epoch, deployment));
  }

  void splitPartition(int groupId) {
    Deployment deployment = getOwnership(groupId).deployment();
    handOff(applySplit(groupId), deployment);
    handOff(groupId, deployment);
  }

  /** Returns a runner of the partition's current owner, which has read nothing yet. */
  RowProjectionRunner createRunner(int groupId) {
    OwnedApplication ownership = getOwnership(groupId);
    return new RowProjectionRunner(
        createContext(), ownership, ownership.deployment().getProjections(0));
  }

  RowTables createTables(int groupId) {
    return new RowTables(createContext(), getOwnership(groupId), ModelRelease.NAME);
  }

  @Override
  public CompletableFuture<Response> execute(Request request) {
    try {
      Response response = handleRequest(request);
      return response.hasFailure()
          ? CompletableFuture.failedFuture(new PinlogException(response.getFailure()))
          : CompletableFuture.completedFuture(response);
    } catch (PinlogException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private Response handleRequest(Request request) {
    Response.Builder response = Response.newBuilder();
    if (request.hasCluster()) {
      partitions.forEach(
          (groupId, partition) ->
              response
                  .getClusterBuilder()
                  .getClusterMapBuilder()
                  .addGroupsBuilder()
                  .setGroupId(groupId)
                  .setSlots(partition.machine().getSlots()));
      return response.build();
    }
    int groupId = request.hasSlot() ? findGroupId(request.getSlot()) : request.getGroupId();
    if (request.hasProjection()) {
      return response
          .setProjection(createRunner(groupId).handleRequest(request.getProjection()))
          .build();
    } else if (request.hasStoreCommand()) {
      return applyCommand(groupId, request);
    }
    Request.Builder query = request.toBuilder();
    if (request.getStoreQuery().getReadChanges().getMaxRecordCount() > PAGE_RECORD_COUNT) {
      query.getStoreQueryBuilder().getReadChangesBuilder().setMaxRecordCount(PAGE_RECORD_COUNT);
    }
    return getMachine(groupId).executeQuery(query.build());
  }

  private Response applyCommand(int groupId, Request request) {
    RequestBatch batch =
        RequestBatch.newBuilder()
            .setFormatVersion(Protocol.FORMAT_VERSION)
            .setFeatureLevel(featureLevel)
            .addRequests(request)
            .build();
    PartitionStateMachine machine = getMachine(groupId);
    Response response =
        machine.applyCommand(machine.getAppliedIndex() + 1, batch.toByteArray()).getFirst();
    machine.finishBatch();
    return response;
  }

  private int applySplit(int groupId) {
    PartitionStateMachine parent = getMachine(groupId);
    SlotRange slots = Splits.getUpperHalf(parent.getSlots());
    int childId = Splits.computeChildId(slots);
    if (!parent.canSplit(childId)) {
      throw new AssertionError("Partition " + groupId + " refuses to split");
    }
    Partition child = Partition.open(new InMemoryHistoryStore(), slots);
    long index = parent.getAppliedIndex() + 1;
    byte[] descriptor = createDescriptor(parent);
    child.machine().copyState(parent, index, descriptor);
    parent.applySplit(index, descriptor, childId);
    parent.finishBatch();
    partitions.put(childId, child);
    return childId;
  }

  private static byte[] createDescriptor(PartitionStateMachine machine) {
    return new Checkpoint(machine.getAppliedIndex() + 1, 1, Configuration.ofVoters(List.of(1L)))
        .toBytes();
  }

  private PartitionStateMachine getMachine(int groupId) {
    return requireNonNull(partitions.get(groupId)).machine();
  }

  /** Every timeout and retry delay has passed by the next reading of the clock. */
  private WorkerContext createContext() {
    WorkerEnvironment environment =
        createProxy(
            WorkerEnvironment.class,
            Map.of("getTimeMs", _ -> 1L, "getNanoTime", _ -> nanoTime += MINUTE_NANOS));
    Function<Object[], Object> runUserCode =
        arguments -> ((Supplier<?>) arguments[arguments.length - 1]).get();
    Assignment assignment =
        Assignment.newBuilder()
            .addGroups(LedGroup.newBuilder().setFeatureLevel(featureLevel))
            .build();
    return createProxy(
        WorkerContext.class,
        ImmutableMap.<String, Function<Object[], Object>>builder()
            .put("getLinkedExecutor", _ -> this)
            .put("getCommitFeeds", _ -> new CommitFeeds(0))
            .putAll(
                Map.<String, Function<Object[], Object>>of(
                    "getExecutor", _ -> this,
                    "getOwner", _ -> "worker",
                    "getEnvironment", _ -> environment,
                    "getAssignment", _ -> assignment,
                    "getOwnedApplications", _ -> List.copyOf(ownerships.values()),
                    "getRelease",
                        arguments -> ModelRelease.fromId((ByteString) arguments[0]).release,
                    "yieldToFailoverBacklog", _ -> true,
                    "runLogic", runUserCode,
                    "runProjector", runUserCode,
                    "runConverter", runUserCode))
            .buildOrThrow());
  }

  private static <T> T createProxy(Class<T> type, Map<String, Function<Object[], Object>> methods) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) -> {
              if (!methods.containsKey(method.getName())) {
                throw new AssertionError("The model lacks " + method);
              }
              return methods.get(method.getName()).apply(arguments);
            }));
  }
}
