package io.pinlog.systemtests.security;

import static io.pinlog.client.Futures.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import com.sun.net.httpserver.HttpServer;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.stub.MetadataUtils;
import io.pinlog.api.Hashes;
import io.pinlog.api.Traces;
import io.pinlog.api.v1.CancelWorkflowRequest;
import io.pinlog.api.v1.LeasedEffect;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.SignalRequest;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.TokenRole;
import io.pinlog.api.v1.WorkflowServiceGrpc;
import io.pinlog.client.Credentials;
import io.pinlog.client.DeployClient;
import io.pinlog.client.EffectClient;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.StoreClient;
import io.pinlog.client.WorkflowClient;
import io.pinlog.systemtests.ClusterExtension;
import io.pinlog.testkit.ReleaseCompiler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Follows traces to an OTLP endpoint, and callers to their records. */
@Timeout(180)
class TracingTest {
  private static final String TRACE_ID = "0af7651916cd43dd8448eb211c80319c";
  private static final String CALLER_SPAN_ID = "b7ad6b7169203331";
  private static final String RELEASE =
      """
      import io.pinlog.sdk.*;
      sealed interface Input {}
      record Start() implements Input {}
      record Note() implements Input {}
      record Due() implements Input {}
      record Ended() implements Input {}
      record Pack() implements Input {}
      record Packed(String traceparent) implements Input {}
      record Shipped() implements Input {}
      record Parcel() {}
      @Workflow(application = "shop", type = "order", version = 1, startsOn = {Start.class, Note.class})
      class Order implements Logic<Parcel, Input>, ChildHandler<Input> {
        public Input createChildEvent(ChildOutcome outcome) { return new Ended(); }
        public Parcel applyEvent(Parcel state, Input input, Context context) {
          if (input instanceof Start) context.startTimer("due", java.time.Duration.ofMillis(10), new Due());
          if (input instanceof Due) context.startChild("parcel/" + context.getKey(), new Pack(), ParentClosePolicy.ABANDON);
          return input instanceof Ended ? context.completeWorkflow(state) : new Parcel();
        }
      }
      @Workflow(application = "shop", type = "parcel", version = 1, startsOn = Pack.class)
      class ParcelLogic implements Logic<Parcel, Input> {
        public Parcel applyEvent(Parcel state, Input input, Context context) {
          if (input instanceof Pack) context.scheduleEffect("pack", new Parcel());
          if (input instanceof Packed) context.scheduleEffect("ship", new Parcel());
          return input instanceof Shipped ? context.completeWorkflow(state) : new Parcel();
        }
      }
      @Effect(type = "parcel", name = "pack", initialBackoffMs = 10)
      class Packer implements EffectHandler<Parcel, Input> {
        public Input runEffect(Parcel parcel, EffectContext context) {
          if (context.getAttempt() == 1) throw new IllegalStateException("No tape");
          return new Packed(context.getTraceHeaders().get("traceparent"));
        }
        public Input createFailureEvent(Parcel parcel, String message) { return new Note(); }
      }
      @Effect(type = "parcel", name = "ship")
      class Shipper implements RemoteEffectHandler<Parcel, Input> {
        public Input createFailureEvent(Parcel parcel, String message) { return new Note(); }
      }
      """;

  private record Span(
      String traceId, String id, String state, String parentId, String name, boolean isError) {}

  private static final List<Span> SPANS = new CopyOnWriteArrayList<>();
  private static final HttpServer COLLECTOR = startCollector();
  private static final SecuredCluster CLUSTER =
      new SecuredCluster(
          options ->
              options
                  .setNodeCount(1)
                  .setPartitionCount(2)
                  .putEnvironmentVariable(
                      "OTEL_EXPORTER_OTLP_ENDPOINT",
                      "http://127.0.0.1:" + COLLECTOR.getAddress().getPort()));

  @RegisterExtension static final ClusterExtension EXTENSION = CLUSTER.extension;

  private static String token;

  private final StoreClient store = new StoreClient(EXTENSION.getClient());

  @BeforeAll
  static void deployRelease(@TempDir Path directory) throws IOException {
    Path jar = Files.write(directory.resolve("shop.jar"), ReleaseCompiler.compileRelease(RELEASE));
    await(new DeployClient(EXTENSION.getClient()).deployRelease(jar));
    token = CLUSTER.createToken("storefront", TokenRole.ROLE_WRITE, "shop");
  }

  @AfterAll
  static void stopCollector() {
    COLLECTOR.stop(0);
  }

  @Test
  void oneTraceCoversATimerAChildAndBothKindsOfEffects() throws Exception {
    sendOverHttp("order/1", "Start", "00-" + TRACE_ID + "-" + CALLER_SPAN_ID + "-01");
    EffectClient effects = new EffectClient(EXTENSION.getClient(), "parcel", "ship");
    LeasedEffect lease = await(effects.pollEffects("test", 1, SecuredCluster.TIMEOUT)).getFirst();
    await(effects.completeEffect(lease.getLeaseToken(), createPayload("Shipped")));
    // The delivery's confirmation is the trace's last record.
    Awaitility.await()
        .atMost(SecuredCluster.TIMEOUT)
        .until(
            () -> listSpans(TRACE_ID).stream().map(Span::name).toList(),
            names ->
                names.containsAll(
                    List.of("order Ended", "parcel SignalDelivered", "order SignalDelivered")));
    sendOverHttp("order/1", "Start", "00-" + TRACE_ID + "-" + CALLER_SPAN_ID + "-01");
    CLUSTER.runCommand(CLUSTER.adminToken, "replay", "--type", "parcel").requireSuccess();
    // Spans are exported in order, so this one follows any of the retry or the replay.
    sendOverHttp("order/sentinel", "Note", "");
    String sentinelId = getTraceId(await(store.readRecord("order/sentinel", 0)));
    Awaitility.await().atMost(SecuredCluster.TIMEOUT).until(() -> !listSpans(sentinelId).isEmpty());

    List<Span> spans = listSpans(TRACE_ID);
    Map<String, String> names = new HashMap<>(Map.of(CALLER_SPAN_ID, "caller"));
    spans.forEach(span -> names.put(span.id(), span.name() + (span.isError() ? " failed" : "")));
    assertThat(spans)
        .allMatch(span -> span.state().equals("shop=1"))
        .extracting(span -> names.get(span.parentId()) + " > " + names.get(span.id()))
        .containsExactlyInAnyOrder(
            "caller > order Start",
            "order Start > order Due",
            "order Due > parcel Pack",
            "order Due > order SignalDelivered",
            "parcel Pack > parcel effect pack failed",
            "parcel Pack > parcel effect pack",
            "parcel Pack > parcel Packed",
            "parcel Packed > parcel Shipped",
            "parcel Pack > parcel LINK_CLOSED",
            "parcel LINK_CLOSED > order Ended",
            "parcel LINK_CLOSED > parcel SignalDelivered");
    assertThat(listSpans(sentinelId)).extracting(Span::parentId).containsExactly("");
    StreamRecord packed = await(store.readRecord("parcel/1", 1));
    assertThat(lease.getTraceparent()).isEqualTo(Traces.formatParent(packed.getTrace()));
    String handlerSpanId = packed.getPayload().getData().toStringUtf8().substring(52, 68);
    assertThat(names).containsEntry(handlerSpanId, "parcel effect pack");
    assertThat(await(store.readRecord("parcel/1", 0)).getCaller()).isEmpty();
    assertThat(CLUSTER.sendGet(token, "/v1/streams/order/1?limit=1").body())
        .contains("\"caller\":\"storefront\"", "\"traceparent\":\"00-" + TRACE_ID);
  }

  @Test
  void recordNamesTheTokenInsteadOfTheCallerThatItClaims() throws Exception {
    String traceId = "1".repeat(32);
    SignalRequest signal =
        SignalRequest.newBuilder()
            .setStreamId("order/2")
            .setRequestId("r0")
            .setPayload(createPayload("Note"))
            .setCaller("admin")
            .setTraceparent("invalid")
            .build();
    try (PinlogClient client = CLUSTER.connectClient(token)) {
      await(new WorkflowClient(client).sendSignal(signal));
    }
    Metadata headers = new Metadata();
    headers.put(Credentials.AUTHORIZATION_HEADER, "Bearer " + token);
    headers.put(
        Metadata.Key.of("traceparent", Metadata.ASCII_STRING_MARSHALLER),
        "00-" + traceId + "-" + CALLER_SPAN_ID + "-00");
    ManagedChannel channel = CLUSTER.openChannel();
    try {
      var _ =
          WorkflowServiceGrpc.newBlockingStub(channel)
              .withInterceptors(MetadataUtils.newAttachHeadersInterceptor(headers))
              .cancelWorkflow(
                  CancelWorkflowRequest.newBuilder()
                      .setStreamId("order/2")
                      .setRequestId("r1")
                      .setCaller("admin")
                      .build());
    } finally {
      channel.shutdownNow();
    }

    List<StreamRecord> records = store.scanRecords("order/2", 0).toList();
    assertThat(records)
        .extracting(StreamRecord::getCaller)
        .containsExactly("storefront", "storefront");
    assertThat(getTraceId(records.getLast())).isEqualTo(traceId);
    assertThat(records.getLast().getTrace().getSampled()).isFalse();
  }

  private static void sendOverHttp(String streamId, String type, String traceparent)
      throws Exception {
    String body =
        "{\"requestId\": \"r0\", \"type\": \"%s\", \"schemaVersion\": 1, \"data\": {}}"
            .formatted(type);
    var response =
        CLUSTER.sendRequest(
            token,
            "POST",
            "/v1/workflows/" + streamId + "/signals",
            BodyPublishers.ofString(body),
            Map.of("traceparent", traceparent, "tracestate", "shop=1"));
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
  }

  private static Payload createPayload(String type) {
    return Payload.newBuilder()
        .setType(type)
        .setSchemaVersion(1)
        .setData(ByteString.copyFromUtf8("{}"))
        .build();
  }

  private static String getTraceId(StreamRecord record) {
    return Hashes.formatHex(record.getTrace().getTraceId());
  }

  private static List<Span> listSpans(String traceId) {
    return SPANS.stream().filter(span -> span.traceId().equals(traceId)).toList();
  }

  /** The field numbers are those of OTLP's trace.proto. */
  private static HttpServer startCollector() {
    try {
      HttpServer server =
          HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
      server.createContext(
          "/v1/traces",
          exchange -> {
            try (exchange) {
              for (ByteString resource :
                  listFields(ByteString.readFrom(exchange.getRequestBody()), 1)) {
                for (ByteString scope : listFields(resource, 2)) {
                  for (ByteString span : listFields(scope, 2)) {
                    SPANS.add(parseSpan(span));
                  }
                }
              }
              exchange.sendResponseHeaders(200, -1);
            }
          });
      server.start();
      return server;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Span parseSpan(ByteString span) throws IOException {
    return new Span(
        Hashes.formatHex(getField(span, 1)),
        Hashes.formatHex(getField(span, 2)),
        getField(span, 3).toStringUtf8(),
        Hashes.formatHex(getField(span, 4)),
        getField(span, 5).toStringUtf8(),
        !getField(span, 15).isEmpty());
  }

  private static ByteString getField(ByteString message, int number) throws IOException {
    return ByteString.copyFrom(listFields(message, number));
  }

  private static List<ByteString> listFields(ByteString message, int number) throws IOException {
    return UnknownFieldSet.parseFrom(message).getField(number).getLengthDelimitedList();
  }
}
