package io.pinlog.worker;

import static io.pinlog.client.Futures.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.pinlog.api.Edits;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.Slots;
import io.pinlog.api.Splits;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.ClusterResponse;
import io.pinlog.api.v1.ConsumerGroup;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.HeartbeatEffectRequest;
import io.pinlog.api.v1.ListSchedulesRequest;
import io.pinlog.api.v1.PlacementSettings;
import io.pinlog.api.v1.PutScheduleRequest;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.RequestBatch;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.RetryTaskRequest;
import io.pinlog.api.v1.Schedule;
import io.pinlog.api.v1.ScheduleStatus;
import io.pinlog.api.v1.SearchIndex;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.ConsumerGroupClient;
import io.pinlog.client.EffectClient;
import io.pinlog.client.ScheduleClient;
import io.pinlog.client.SearchClient;
import io.pinlog.client.StoreClient;
import io.pinlog.client.WorkflowClient;
import io.pinlog.core.history.HistoryView;
import io.pinlog.core.history.Table;
import io.pinlog.core.history.keyvalue.InMemoryHistoryStore;
import io.pinlog.core.partition.PartitionStateMachine;
import io.pinlog.core.placement.MapUpdates;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every attempt of an operation without a request ID arrives again, after a later operation. */
class DelayedEditTest extends RemoteEffectTestBase {
  private static final Instant RUN_TIME = Instant.ofEpochSecond(1_700_000_000);

  @TempDir Path directory;
  private final List<Request> sentRequests = new CopyOnWriteArrayList<>();
  private RequestExecutor cluster = this::routeToWorker;
  private final RequestExecutor recorder =
      request -> {
        sentRequests.add(request);
        return cluster.execute(request);
      };

  @Test
  void scheduleKeepsItsLastEdit() {
    ScheduleClient schedules = new ScheduleClient(recorder);
    Map<String, Runnable> edits = new LinkedHashMap<>();
    edits.put("delete", () -> schedules.deleteSchedule("account", "s"));
    edits.put("create", () -> schedules.createSchedule(createSchedule("0 0 1 1 *")));
    for (String cron : List.of("0 0 2 1 *", "0 0 3 1 *")) {
      var put = PutScheduleRequest.newBuilder().setSchedule(createSchedule(cron)).setReplace(true);
      edits.put("replace " + cron, () -> schedules.putSchedule(put.build()));
    }
    edits.put("pause", () -> schedules.pauseSchedule("account", "s", "test"));
    edits.put("resume", () -> schedules.resumeSchedule("account", "s"));

    checkSequences(
        edits,
        () ->
            schedules.listSchedules(ListSchedulesRequest.getDefaultInstance()).getSchedulesList());
  }

  @Test
  void triggerAddsNoRunToTheSuccessorOfItsSchedule() {
    ScheduleClient schedules = new ScheduleClient(recorder);
    schedules.createSchedule(createSchedule("0 0 1 1 *"));
    List<Request> attempts =
        recordAttempts(() -> schedules.triggerSchedule("account", "s", RUN_TIME));
    schedules.deleteSchedule("account", "s");
    ScheduleStatus successor = schedules.createSchedule(createSchedule("0 0 2 1 *"));

    assertThat(deliverAttempts(attempts))
        .allMatch(response -> Edits.isOutdated(response.getFailure()));
    assertThat(schedules.getSchedule("account", "s")).isEqualTo(successor);
  }

  @Test
  void consumerGroupKeepsItsLastEditInEveryPartition() {
    TwoPartitions partitions = new TwoPartitions();
    cluster = partitions;
    ConsumerGroupClient groups = new ConsumerGroupClient(recorder);
    Map<String, Runnable> edits = new LinkedHashMap<>();
    edits.put("delete", () -> groups.deleteGroup("g"));
    for (boolean holds : List.of(true, false)) {
      var group = ConsumerGroup.newBuilder().setName("g").setHoldsDeletions(holds);
      edits.put("put " + holds, () -> groups.putGroup(group.build()));
    }

    checkSequences(edits, () -> partitions.readTable(Table.CONSUMER_GROUPS));
  }

  @Test
  void indexKeepsItsLastEditInEveryPartition() {
    TwoPartitions partitions = new TwoPartitions();
    cluster = partitions;
    SearchClient search = new SearchClient(recorder);
    Map<String, Runnable> edits = new LinkedHashMap<>();
    edits.put("delete", () -> search.deleteIndex("account", "i"));
    for (String field : List.of("a", "b")) {
      var index = SearchIndex.newBuilder().setStreamType("account").setName("i").addFields(field);
      edits.put("create " + field, () -> search.createIndex(index.build()));
    }

    checkSequences(edits, () -> partitions.readTable(Table.SEARCH_INDEXES));
  }

  @Test
  void clusterMapKeepsItsLastEdit() {
    TwoPartitions partitions = new TwoPartitions();
    cluster = partitions;
    ClusterClient client = new ClusterClient(recorder);
    Map<String, Runnable> edits = new LinkedHashMap<>();
    for (boolean isEnabled : List.of(true, false)) {
      var settings = PlacementSettings.newBuilder().setMoveMibPerSecond(isEnabled ? 10 : 20);
      edits.put("drain " + isEnabled, () -> await(client.setDraining(1, isEnabled)));
      edits.put("settings " + isEnabled, () -> await(client.changeSettings(settings.build())));
    }

    checkSequences(edits, () -> partitions.map);
  }

  @Test
  void heartbeatKeepsTheLongerLeaseAndTheLaterProgress() {
    EffectClient effects = new EffectClient(recorder, "account", "remote");
    var heartbeat = HeartbeatEffectRequest.newBuilder().setLeaseToken(leaseEffect(effects));
    List<Request> attempts =
        recordAttempts(
            () -> {
              await(effects.sendHeartbeat(heartbeat.build()));
              await(
                  effects.sendHeartbeat(
                      heartbeat.setProgress(ByteString.copyFromUtf8("1")).build()));
            });
    heartbeat.setProgress(ByteString.copyFromUtf8("2")).setExtendMs(36_000_000);
    await(effects.sendHeartbeat(heartbeat.build()));
    long expiryMs = listTasks().getFirst().getDueTimeMs();

    deliverAttempts(attempts);

    assertThat(listTasks().getFirst().getDueTimeMs()).isEqualTo(expiryMs);
    assertThat(listTasks().getFirst().getRemote().getProgress().toStringUtf8()).isEqualTo("2");
  }

  @Test
  void retryOfATaskEndsOnlyItsOwnBackoff() {
    worker.sendDeposit(STREAM, 0);
    worker.sendSignal(
        STREAM,
        "Call",
        "{'effect':'hourly','mode':'fail','logFile':'%s'}".formatted(directory.resolve("log")));
    waitUntil(() -> listTasks().getFirst().getAttempts().getFailedCount() == 1);
    RetryTaskRequest retry =
        RetryTaskRequest.newBuilder()
            .setStreamId(STREAM)
            .setTaskId(listTasks().getFirst().getTaskId())
            .build();
    List<Request> attempts =
        recordAttempts(() -> await(new WorkflowClient(recorder).retryTask(retry)));
    waitUntil(() -> listTasks().getFirst().getAttempts().getFailedCount() == 2);

    assertThat(deliverAttempts(attempts))
        .allMatch(response -> Edits.isOutdated(response.getFailure()));
  }

  @Test
  void unparkEndsOnlyItsOwnParking() {
    worker.sendDeposit(STREAM, 0);
    worker.sendSignal(STREAM, "StartFailingTimer", "{'mode':'throw'}");
    waitUntil(() -> partition.getHead(STREAM).hasParking());
    long parkingTimeMs = partition.getHead(STREAM).getParking().getTimeMs();
    waitUntil(() -> System.currentTimeMillis() > parkingTimeMs + 1);
    List<Request> attempts =
        recordAttempts(() -> await(new WorkflowClient(recorder).unparkWorkflow(STREAM)));
    waitUntil(() -> partition.getHead(STREAM).hasParking());

    assertThat(deliverAttempts(attempts))
        .allMatch(response -> Edits.isOutdated(response.getFailure()));
  }

  /** Runs every sequence of three edits, and delivers the attempts of all earlier ones again. */
  private void checkSequences(Map<String, Runnable> edits, Supplier<Object> stateReader) {
    List<String> names = List.copyOf(edits.keySet());
    Set<Object> states = new HashSet<>();
    for (List<String> sequence : Lists.cartesianProduct(names, names, names)) {
      List<Request> attempts = new ArrayList<>();
      for (String name : sequence) {
        attempts.addAll(recordAttempts(() -> runEdit(edits.get(name))));
        Object state = stateReader.get();
        states.add(state);
        for (Request attempt : attempts) {
          deliverAttempts(List.of(attempt));
          assertThat(stateReader.get()).as("%s, then %s", sequence, attempt).isEqualTo(state);
        }
      }
    }
    assertThat(states).hasSizeGreaterThanOrEqualTo(edits.size());
  }

  private static void runEdit(Runnable edit) {
    try {
      edit.run();
    } catch (PinlogException e) {
      assertThat(e.getCode()).as(e.getMessage()).isIn(ErrorCode.NOT_FOUND, ErrorCode.CONFLICT);
      assertThat(Edits.isOutdated(e.getFailure())).isFalse();
    }
  }

  private List<Request> recordAttempts(Runnable call) {
    sentRequests.clear();
    call.run();
    return sentRequests.stream()
        .filter(request -> !request.hasStoreQuery() && !request.getCluster().hasGetClusterMap())
        .toList();
  }

  private List<Response> deliverAttempts(List<Request> attempts) {
    return attempts.stream()
        .map(
            attempt ->
                cluster
                    .execute(attempt)
                    .exceptionally(error -> PinlogException.from(error).toResponse())
                    .join())
        .toList();
  }

  private CompletableFuture<Response> routeToWorker(Request request) {
    var map = ClusterMap.newBuilder().setFeatureLevel(partition.featureLevel);
    map.addGroupsBuilder().setGroupId(TestPartition.GROUP_ID).setSlots(Slots.ALL);
    return request.hasCluster()
        ? CompletableFuture.completedFuture(wrapMap(map.build()))
        : routeRequest(request);
  }

  private static Response wrapMap(ClusterMap map) {
    return Response.newBuilder()
        .setCluster(ClusterResponse.newBuilder().setClusterMap(map))
        .build();
  }

  private static Schedule createSchedule(String cron) {
    return Schedule.newBuilder()
        .setStreamType("account")
        .setName("s")
        .setCron(cron)
        // No run is due while the test runs.
        .setStartTimeMs(Instant.parse("2200-01-01T00:00:00Z").toEpochMilli())
        .setSignal(TestWorker.createPayload("Deposit", "{'amount':5}"))
        .build();
  }

  /** A cluster map, and the state machines of its partitions. */
  private static final class TwoPartitions implements RequestExecutor {
    ClusterMap map;
    private final List<InMemoryHistoryStore> stores = new ArrayList<>();
    private final List<PartitionStateMachine> machines = new ArrayList<>();

    TwoPartitions() {
      var initial =
          ClusterMap.newBuilder()
              .setVersion(1)
              .setFeatureLevel(FeatureLevels.FIFTH_LEVEL)
              .setReplicationFactor(3);
      List<Long> nodeIds = List.of(1L, 2L, 3L);
      nodeIds.forEach(
          nodeId -> initial.addNodesBuilder().setNodeId(nodeId).setAddress("node" + nodeId));
      initial.addGroupsBuilder().addAllReplicaNodeIds(nodeIds);
      var deployment = Deployment.newBuilder().setApplication("account").setGeneration(1);
      deployment
          .addStreamTypesBuilder()
          .setStreamType("account")
          .addVersions(TestPartition.assignVersion(1, AccountReleases.ORIGINAL));
      for (SlotRange slots :
          List.of(Splits.getLowerHalf(Slots.ALL), Splits.getUpperHalf(Slots.ALL))) {
        stores.add(new InMemoryHistoryStore());
        machines.add(new PartitionStateMachine(stores.getLast(), slots));
        initial
            .addGroupsBuilder()
            .setGroupId(machines.size())
            .setSlots(slots)
            .addAllReplicaNodeIds(nodeIds);
        await(new StoreClient(this).installDeployment(machines.size(), deployment.build()));
      }
      map = initial.build();
    }

    @Override
    public CompletableFuture<Response> execute(Request request) {
      if (request.hasCluster()) {
        try {
          map = MapUpdates.applyUpdate(map, request.getCluster().getUpdateMap());
          return CompletableFuture.completedFuture(wrapMap(map));
        } catch (PinlogException e) {
          return CompletableFuture.failedFuture(e);
        }
      }
      PartitionStateMachine machine =
          machines.get(
              request.hasSlot()
                  ? request.getSlot() * 2 / Slots.ALL.getEnd()
                  : request.getGroupId() - 1);
      if (request.hasStoreQuery()) {
        return TestPartition.convertResponse(machine.executeQuery(request));
      }
      RequestBatch entry =
          RequestBatch.newBuilder()
              .setFormatVersion(Protocol.FORMAT_VERSION)
              .setFeatureLevel(FeatureLevels.FIFTH_LEVEL)
              .addRequests(request)
              .build();
      Response response =
          machine.applyCommand(machine.getAppliedIndex() + 1, entry.toByteArray()).getFirst();
      machine.finishBatch();
      return TestPartition.convertResponse(response);
    }

    List<ByteString> readTable(Table table) {
      List<ByteString> values = new ArrayList<>();
      for (InMemoryHistoryStore store : stores) {
        try (HistoryView view = store.openView()) {
          view.scanPrefix(table, ByteString.EMPTY, (_, value) -> values.add(value));
        }
      }
      assertThat(values.size()).isIn(0, stores.size());
      return values;
    }
  }
}
