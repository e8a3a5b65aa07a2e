package io.pinlog.worker;

import com.google.protobuf.ByteString;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.Assignment;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.LedGroup;
import io.pinlog.api.v1.LoadStreamRequest;
import io.pinlog.api.v1.LoadStreamResponse;
import io.pinlog.api.v1.PartitionState;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.RequestBatch;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.SnapshotKey;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.StreamTypeDeployment;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.client.Futures;
import io.pinlog.client.StoreClient;
import io.pinlog.core.history.HistoryTransaction;
import io.pinlog.core.history.Table;
import io.pinlog.core.history.keyvalue.InMemoryHistoryStore;
import io.pinlog.core.partition.PartitionStateMachine;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The real state machine of one partition that holds every slot, and its workers. */
final class TestPartition implements RequestExecutor, AutoCloseable {
  static final int GROUP_ID = 1;

  final StoreClient store = new StoreClient(this);
  private final InMemoryHistoryStore historyStore = new InMemoryHistoryStore();
  private final PartitionStateMachine stateMachine =
      new PartitionStateMachine(historyStore, Slots.ALL);
  private final List<TestWorker> workers = new CopyOnWriteArrayList<>();
  volatile int featureLevel = FeatureLevels.FIFTH_LEVEL;
  volatile int initialFeatureLevel;
  volatile Predicate<Request> isUnanswered = _ -> false;
  private volatile TestWorker leader;
  private long logIndex;
  private long term;

  @Override
  public CompletableFuture<Response> execute(Request request) {
    if (isUnanswered.test(request)) {
      return new CompletableFuture<>();
    } else if (request.hasWorkflow()) {
      return leader.host.handleRequest(request).thenCompose(TestPartition::convertResponse);
    }
    Response response =
        request.hasStoreCommand() || request.hasImportCommand()
            ? applyCommand(request)
            : stateMachine.executeQuery(request);
    return convertResponse(response);
  }

  static CompletableFuture<Response> convertResponse(Response response) {
    return response.hasFailure()
        ? CompletableFuture.failedFuture(new PinlogException(response.getFailure()))
        : CompletableFuture.completedFuture(response);
  }

  /** Starts a worker on a node that becomes the leader. The previous leader is not told. */
  TestWorker startWorker() {
    return startWorker(Duration.ofSeconds(30), 256 << 20);
  }

  TestWorker startWorker(Duration stepTimeout, long memoryBytes) {
    return startWorker(new WorkerConfig("node" + workers.size(), stepTimeout, memoryBytes));
  }

  TestWorker startWorker(WorkerConfig config) {
    TestWorker worker = new TestWorker(this, config);
    workers.add(worker);
    electLeader(worker);
    return worker;
  }

  synchronized void electLeader(TestWorker worker) {
    leader = worker;
    term++;
    sendAssignment();
  }

  TestWorker getLeader() {
    return leader;
  }

  synchronized void sendAssignment() {
    if (leader != null) {
      var group =
          LedGroup.newBuilder()
              .setGroupId(GROUP_ID)
              .setSlots(Slots.ALL)
              .setTerm(term)
              .setFeatureLevel(featureLevel)
              .setConfigurationIndex(stateMachine.getConfigurationIndex());
      leader.sendAssignment(
          Assignment.newBuilder()
              .addGroups(group)
              .setInitialFeatureLevel(initialFeatureLevel)
              .build());
    }
  }

  static VersionAssignment.Builder assignVersion(int logicVersion, ByteString release) {
    return VersionAssignment.newBuilder()
        .setLogicVersion(logicVersion)
        .setSchemaVersion(1)
        .setRelease(release);
  }

  /** Installs the next generation. The last version gets new streams and supplies the handlers. */
  void deployVersions(VersionAssignment.Builder... versions) {
    VersionAssignment.Builder last = versions[versions.length - 1];
    var type = StreamTypeDeployment.newBuilder().setStartVersion(last.getLogicVersion());
    Stream.of(versions).forEach(type::addVersions);
    deployType(type, last.getRelease());
  }

  synchronized void deployType(StreamTypeDeployment.Builder type, ByteString currentRelease) {
    var deployment =
        Deployment.newBuilder()
            .setApplication("account")
            .setGeneration(logIndex + 1)
            .setCurrentRelease(currentRelease)
            .addStreamTypes(type.setStreamType("account"));
    Futures.await(store.installDeployment(GROUP_ID, deployment.build()));
    sendAssignment();
  }

  List<StreamRecord> readRecords(String streamId) {
    return store.scanRecords(streamId, 0).toList();
  }

  LoadStreamResponse loadStream(String streamId, ByteString release) {
    return Futures.await(
        store.loadStream(
            LoadStreamRequest.newBuilder().setStreamId(streamId).setRelease(release).build()));
  }

  /** Makes the stream's next load replay its history. */
  void deleteSnapshot(String streamId, ByteString release) {
    Futures.await(
        new StoreClient(this)
            .deleteSnapshots(
                GROUP_ID,
                List.of(
                    SnapshotKey.newBuilder().setStreamId(streamId).setRelease(release).build())));
  }

  StreamHead getHead(String streamId) {
    return Futures.await(store.loadHead(streamId)).getHead();
  }

  /** Stores what only an earlier feature level could write. */
  void putValue(Table table, ByteString key, ByteString value) {
    synchronized (stateMachine) {
      HistoryTransaction transaction = historyStore.beginTransaction();
      transaction.putValue(table, key, value);
      transaction.commit(++logIndex, historyStore.getDescriptor());
    }
  }

  PartitionState getState() {
    return Futures.await(store.getPartitionState(GROUP_ID));
  }

  @Override
  public void close() {
    workers.forEach(worker -> worker.runtime.close());
  }

  private Response applyCommand(Request request) {
    RequestBatch batch =
        RequestBatch.newBuilder()
            .setFormatVersion(Protocol.FORMAT_VERSION)
            .setFeatureLevel(featureLevel)
            .addRequests(request)
            .build();
    synchronized (stateMachine) {
      Response response = stateMachine.applyCommand(++logIndex, batch.toByteArray()).getFirst();
      stateMachine.finishBatch();
      return response;
    }
  }
}
