package io.pinlog.systemtests.gateway;

import static io.pinlog.client.Futures.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthCheckResponse.ServingStatus;
import io.grpc.health.v1.HealthGrpc;
import io.grpc.reflection.v1.ServerReflectionGrpc;
import io.grpc.reflection.v1.ServerReflectionRequest;
import io.grpc.reflection.v1.ServiceResponse;
import io.grpc.stub.BlockingClientCall;
import io.pinlog.api.Protocol;
import io.pinlog.api.v1.AcquireStreamRequest;
import io.pinlog.api.v1.AppendRequest;
import io.pinlog.api.v1.CancelWorkflowRequest;
import io.pinlog.api.v1.ClusterServiceGrpc;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ExchangeServiceGrpc;
import io.pinlog.api.v1.GetProjectionRequest;
import io.pinlog.api.v1.GetWorkflowRequest;
import io.pinlog.api.v1.HandoffRequest;
import io.pinlog.api.v1.ListStreamsRequest;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.ProjectionServiceGrpc;
import io.pinlog.api.v1.ReadStreamRequest;
import io.pinlog.api.v1.ReadStreamResponse;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.RequestBatch;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.ResponseBatch;
import io.pinlog.api.v1.SignalRequest;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.StreamServiceGrpc;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.api.v1.SubscribeRequest;
import io.pinlog.api.v1.SubscriptionPage;
import io.pinlog.api.v1.WorkflowServiceGrpc;
import io.pinlog.client.Addresses;
import io.pinlog.client.DeployClient;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.StoreClient;
import io.pinlog.local.cluster.Examples;
import io.pinlog.local.cluster.Polling;
import io.pinlog.systemtests.ClusterExtension;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

@Timeout(180)
class GrpcApiTest {
  @RegisterExtension
  static final ClusterExtension CLUSTER =
      new ClusterExtension(options -> options.addNodeArguments("--in-process-worker"));

  private static final ByteString SMALL_DATA = ByteString.copyFromUtf8("data");

  private ManagedChannel channel;
  private StreamServiceGrpc.StreamServiceBlockingStub streams;

  @BeforeEach
  void openChannel() {
    channel = Addresses.createChannelBuilder(CLUSTER.getCluster().getNode(1).getAddress()).build();
    streams = StreamServiceGrpc.newBlockingStub(channel);
  }

  @AfterEach
  void closeChannel() {
    channel.shutdownNow();
  }

  @Test
  void acquiresAppendsAndIsFenced() {
    long epoch = acquireStream("ledger/a");
    appendRecord("ledger/a", epoch, 0, SMALL_DATA);
    var handoff = HandoffRequest.newBuilder().setStreamId("ledger/a").setExpectedEpoch(epoch);
    assertThat(streams.handoff(handoff.setRequestId("h").setNewOwner("next").build()).getEpoch())
        .isGreaterThan(epoch);
    assertFailure(
        () -> appendRecord("ledger/a", epoch, 1, SMALL_DATA), Status.Code.ABORTED, "STALE_EPOCH");
    assertThat(
            streams
                .listStreams(ListStreamsRequest.newBuilder().setStreamType("ledger").build())
                .getHeadsList())
        .extracting(StreamHead::getNextPosition)
        .containsExactly(1L);
  }

  @Test
  void pacedClientsResponsesDoNotWaitForALongPoll() {
    long epoch = acquireStream("paced/a");
    appendRecord("paced/a", epoch, 0, SMALL_DATA);
    String address = CLUSTER.getCluster().getNode(1).getAddress();
    try (PinlogClient client = PinlogClient.newBuilder(address).setMessageRate(1).build()) {
      StoreClient store = new StoreClient(client);
      var poll = ReadStreamRequest.newBuilder().setStreamId("paced/a").setFromPosition(1);
      var pollResponse = store.readStream(poll.setWaitMs(5_000).build());
      List<CompletableFuture<ReadStreamResponse>> reads = new ArrayList<>();
      while (reads.size() < 60) {
        reads.add(store.readStream("paced/a", 0));
        Polling.sleepFor(Duration.ofMillis(10));
      }
      assertThat(reads).allMatch(read -> read.join().getRecordsCount() == 1);

      appendRecord("paced/a", epoch, 1, SMALL_DATA);
      assertThat(pollResponse.join().getRecordsCount()).isEqualTo(1);
    }
  }

  @Test
  void transfersLargestEventAndRefusesLargerOne() {
    byte[] bytes = new byte[Protocol.MAX_EVENT_BYTES + 1];
    new Random(1).nextBytes(bytes);
    ByteString oversized = ByteString.copyFrom(bytes);
    ByteString largest = oversized.substring(1);
    long epoch = acquireStream("large/a");
    assertFailure(
        () -> appendRecord("large/a", epoch, 0, oversized),
        Status.Code.INVALID_ARGUMENT,
        "LIMIT_EXCEEDED");
    appendRecord("large/a", epoch, 0, largest);
    StreamRecord record =
        streams
            .readStream(ReadStreamRequest.newBuilder().setStreamId("large/a").build())
            .getRecords(0);
    assertThat(record.getPayload().getData()).isEqualTo(largest);
    var pages = streams.subscribe(SubscribeRequest.newBuilder().addStreamTypes("large").build());
    assertThat(readChanges(pages).getChanges(0).getRecord().getPayload().getData())
        .isEqualTo(largest);
  }

  @Test
  void subscriptionFollowsAppendsAndResumesFromCheckpoint() {
    long epoch = acquireStream("feed/a");
    var pages = streams.subscribe(SubscribeRequest.newBuilder().addStreamTypes("feed").build());
    assertThat(pages.next().getCaughtUp()).isTrue();
    appendRecord("feed/a", epoch, 0, SMALL_DATA);
    SubscriptionPage first = readChanges(pages);
    appendRecord("feed/a", epoch, 1, SMALL_DATA);
    var resumed =
        streams.subscribe(
            SubscribeRequest.newBuilder().setCheckpoint(first.getCheckpoint()).build());
    assertThat(readChanges(resumed).getChangesList())
        .isEqualTo(readChanges(pages).getChangesList())
        .extracting(change -> change.getRecord().getPosition())
        .containsExactly(1L);
  }

  @Test
  void signalsQueriesAndCancelsWorkflow() {
    await(
        new DeployClient(CLUSTER.getClient()).deployRelease(Examples.getReleaseJar("counter-v1")));
    var workflows = WorkflowServiceGrpc.newBlockingStub(channel);
    var get = GetWorkflowRequest.newBuilder().setStreamId("counter/a").build();
    assertFailure(() -> workflows.getWorkflow(get), Status.Code.NOT_FOUND, "NOT_FOUND");
    var signal = SignalRequest.newBuilder().setStreamId("counter/a").setRequestId("r");
    signal.setPayload(createPayload("Add", ByteString.copyFromUtf8("{\"amount\":7}")));
    assertThat(workflows.signal(signal.build()).getLogicVersion()).isEqualTo(1);
    assertThat(workflows.getWorkflow(get).getState().toStringUtf8()).isEqualTo("{\"total\":7}");
    var cancel = CancelWorkflowRequest.newBuilder().setStreamId("counter/a").setRequestId("c");
    assertThat(workflows.cancelWorkflow(cancel.build()).getPosition()).isEqualTo(1);
    assertThat(workflows.getWorkflow(get).getHead().getStatus())
        .isEqualTo(StreamStatus.STREAM_CANCELLED);
    var projection = GetProjectionRequest.newBuilder().setName("absent").build();
    assertFailure(
        () -> ProjectionServiceGrpc.newBlockingStub(channel).getProjection(projection),
        Status.Code.NOT_FOUND,
        "NOT_FOUND");
  }

  @Test
  void servesHealthReflectionAndClusterStatus() throws Exception {
    var health = HealthGrpc.newBlockingStub(channel);
    Awaitility.await()
        .until(
            () ->
                health.check(HealthCheckRequest.getDefaultInstance()).getStatus()
                    == ServingStatus.SERVING);
    var reflection = ServerReflectionGrpc.newBlockingV2Stub(channel).serverReflectionInfo();
    reflection.write(ServerReflectionRequest.newBuilder().setListServices("").build());
    assertThat(reflection.read().getListServicesResponse().getServiceList())
        .extracting(ServiceResponse::getName)
        .contains(StreamServiceGrpc.SERVICE_NAME, WorkflowServiceGrpc.SERVICE_NAME);
    assertThat(
            ClusterServiceGrpc.newBlockingStub(channel)
                .getClusterStatus(Empty.getDefaultInstance())
                .getNodesList())
        .hasSize(3);
  }

  @Test
  void exchangeRefusesUnknownFormatUnknownOperationAndOtherCluster() throws Exception {
    var exchange = ExchangeServiceGrpc.newBlockingV2Stub(channel).exchange();
    RequestBatch.Builder batch =
        RequestBatch.newBuilder().addRequests(Request.getDefaultInstance());
    exchange.write(batch.setFormatVersion(Protocol.FORMAT_VERSION + 1).build());
    assertThat(readResponse(exchange).getFailure().getCode()).isEqualTo(ErrorCode.UNKNOWN_VERSION);
    exchange.write(batch.setFormatVersion(Protocol.FORMAT_VERSION).build());
    assertThat(readResponse(exchange).getFailure().getCode()).isEqualTo(ErrorCode.INVALID_ARGUMENT);
    exchange.write(batch.setClusterId("other").build());
    assertThatThrownBy(exchange::read).hasMessageContaining("Expected cluster other");
  }

  private long acquireStream(String streamId) {
    return streams
        .acquireStream(
            AcquireStreamRequest.newBuilder().setStreamId(streamId).setOwner("test").build())
        .getEpoch();
  }

  private void appendRecord(String streamId, long epoch, long position, ByteString data) {
    AppendRequest request =
        AppendRequest.newBuilder()
            .setStreamId(streamId)
            .setEpoch(epoch)
            .setExpectedPosition(position)
            .addRecords(
                StreamRecord.newBuilder()
                    .setRequestId("r" + position)
                    .setPayload(createPayload("T", data)))
            .build();
    assertThat(streams.append(request).getPosition()).isEqualTo(position);
  }

  private static Payload createPayload(String type, ByteString data) {
    return Payload.newBuilder().setType(type).setSchemaVersion(1).setData(data).build();
  }

  private static SubscriptionPage readChanges(Iterator<SubscriptionPage> pages) {
    SubscriptionPage page = pages.next();
    return page.getChangesCount() > 0 ? page : readChanges(pages);
  }

  private static void assertFailure(ThrowingCallable call, Status.Code status, String errorCode) {
    Throwable error = catchThrowable(call);
    assertThat(Status.fromThrowable(error).getCode()).as("%s", error).isEqualTo(status);
    var key = Metadata.Key.of("pinlog-error-code", Metadata.ASCII_STRING_MARSHALLER);
    assertThat(Status.trailersFromThrowable(error).get(key)).isEqualTo(errorCode);
  }

  /** Skips the empty batches that a node sends while a request is slow. */
  private static Response readResponse(BlockingClientCall<RequestBatch, ResponseBatch> exchange)
      throws Exception {
    ResponseBatch batch = exchange.read();
    return batch.getResponsesCount() > 0 ? batch.getResponses(0) : readResponse(exchange);
  }
}
