package io.pinlog.audit.clients;

import static io.pinlog.client.Futures.await;
import static io.pinlog.local.cluster.Polling.sleepFor;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.ListStreamsRequest;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.SignalRequest;
import io.pinlog.api.v1.SignalResponse;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.audit.record.AuditRecord;
import io.pinlog.audit.record.Operation;
import io.pinlog.client.Addresses;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.StoreClient;
import io.pinlog.client.WorkflowClient;
import io.pinlog.local.cluster.NodeHttp;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** Sends requests over every route, and records each invocation. Thread-safe; methods block. */
final class RecordingClient implements AutoCloseable {
  /** Longer than any fault and its recovery. */
  static final Duration RETRY_TIMEOUT = Duration.ofMinutes(2);

  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(5);

  record Connection(Operation.Route route, RequestExecutor executor) {}

  private final AuditRecord record;
  private final List<String> addresses;
  private final PinlogClient client;
  private final HttpClient http = NodeHttp.createClient();
  private final AtomicLong requestCount = new AtomicLong();

  RecordingClient(String addresses, AuditRecord record) {
    this.record = record;
    this.addresses = Addresses.splitAddresses(addresses);
    this.client = PinlogClient.newBuilder(addresses).setRequestTimeout(RETRY_TIMEOUT).build();
  }

  static Payload createPayload(String type, int schemaVersion, String json) {
    return Payload.newBuilder()
        .setType(type)
        .setSchemaVersion(schemaVersion)
        .setData(ByteString.copyFromUtf8(json))
        .build();
  }

  /** Repeats {@code attempt} until {@code isFinal} or the timeout, and returns its last result. */
  static <T> T retryUntil(Supplier<T> attempt, Predicate<T> isFinal) {
    long deadlineNanos = System.nanoTime() + RETRY_TIMEOUT.toNanos();
    T result = attempt.get();
    while (!isFinal.test(result) && System.nanoTime() - deadlineNanos < 0) {
      sleepFor(Duration.ofMillis(25));
      result = attempt.get();
    }
    return result;
  }

  /** Returns the underlying client, whose requests are not recorded. */
  PinlogClient getClient() {
    return client;
  }

  String getAddresses() {
    return String.join(",", addresses);
  }

  String createRequestId() {
    return "request-" + requestCount.incrementAndGet();
  }

  SignalRequest createSignal(String streamId, Payload payload) {
    return SignalRequest.newBuilder()
        .setStreamId(streamId)
        .setRequestId(createRequestId())
        .setPayload(payload)
        .build();
  }

  Connection getRoutedConnection() {
    return new Connection(Operation.Route.JAVA, client);
  }

  Connection drawConnection(RandomGenerator random) {
    Duration timeout = drawTimeout(random);
    String address = drawAddress(random);
    List<Operation.Route> routes = List.of(Operation.Route.values());
    Operation.Route route = routes.get(random.nextInt(routes.size()));
    return new Connection(
        route,
        switch (route) {
          case JAVA -> client.withTimeout(timeout);
          case DIRECT -> request -> client.executeOnNode(address, request, timeout);
          case HTTP -> new HttpExecutor(http, address, timeout);
        });
  }

  HttpExecutor drawHttpExecutor(RandomGenerator random) {
    return new HttpExecutor(http, drawAddress(random), ATTEMPT_TIMEOUT);
  }

  HttpExecutor createHttpExecutor(String address, Duration timeout) {
    return new HttpExecutor(http, address, timeout);
  }

  /** Makes one attempt on a random node: a POST if there is a body, and otherwise a GET. */
  Operation<JsonNode, JsonNode> recordHttpCall(
      List<Operation<JsonNode, JsonNode>> operations,
      String subject,
      RandomGenerator random,
      String path,
      @Nullable JsonNode body) {
    HttpExecutor executor = new HttpExecutor(http, drawAddress(random), drawTimeout(random));
    return recordCall(
        operations,
        subject,
        new Connection(Operation.Route.HTTP, executor),
        body == null ? NullNode.getInstance() : body,
        _ -> CompletableFuture.completedFuture(executor.sendRequest(path, body)));
  }

  /** Tries random nodes until one answers, and records nothing. */
  JsonNode retryHttpRequest(
      RandomGenerator random, String method, String path, @Nullable JsonNode body) {
    long startNanos = System.nanoTime();
    while (true) {
      try {
        return drawHttpExecutor(random).sendRequest(method, path, body);
      } catch (PinlogException e) {
        if (!e.isRetryable() || System.nanoTime() - startNanos > RETRY_TIMEOUT.toNanos()) {
          throw e;
        }
        sleepFor(Duration.ofMillis(100));
      }
    }
  }

  /** Returns the records of each stream of {@code streamType}. */
  Map<String, List<StreamRecord>> readHistories(String streamType) {
    StoreClient store = new StoreClient(client);
    return store
        .scanStreams(ListStreamsRequest.newBuilder().setStreamType(streamType).build())
        .map(StreamHead::getStreamId)
        .gather(
            Gatherers.mapConcurrent(
                32, streamId -> Map.entry(streamId, store.scanRecords(streamId, 0).toList())))
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  Operation<SignalRequest, SignalResponse> sendSignal(Connection connection, SignalRequest signal) {
    return recordCall(
        record.signals,
        signal.getStreamId(),
        connection,
        signal,
        executor -> new WorkflowClient(executor).sendSignal(signal));
  }

  Operation<SignalRequest, SignalResponse> sendSignal(String streamId, Payload payload) {
    return sendSignal(getRoutedConnection(), createSignal(streamId, payload));
  }

  <Q, R> Operation<Q, R> recordCall(
      List<Operation<Q, R>> operations,
      String streamId,
      Connection connection,
      Q request,
      Function<RequestExecutor, CompletableFuture<R>> call) {
    long startNanos = System.nanoTime();
    R response = null;
    Failure failure = null;
    try {
      response = await(call.apply(connection.executor()));
    } catch (PinlogException e) {
      failure = e.getFailure();
    }
    Operation<Q, R> operation =
        new Operation<>(
            streamId,
            connection.route(),
            request,
            startNanos,
            System.nanoTime(),
            response,
            failure);
    operations.add(operation);
    return operation;
  }

  @Override
  public void close() {
    client.close();
    http.shutdownNow();
  }

  /** One attempt in ten times out within milliseconds, which makes outcomes indeterminate. */
  private static Duration drawTimeout(RandomGenerator random) {
    return random.nextInt(10) == 0 ? Duration.ofMillis(random.nextInt(1, 20)) : ATTEMPT_TIMEOUT;
  }

  private String drawAddress(RandomGenerator random) {
    return addresses.get(random.nextInt(addresses.size()));
  }
}
