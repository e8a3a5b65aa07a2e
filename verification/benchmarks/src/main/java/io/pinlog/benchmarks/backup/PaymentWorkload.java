package io.pinlog.benchmarks.backup;

import static io.pinlog.client.Futures.await;

import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.Payload;
import io.pinlog.client.DeployClient;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.WorkflowClient;
import io.pinlog.local.load.Acknowledgement;
import io.pinlog.local.load.RandomBytes;
import io.pinlog.local.load.Violations;
import io.pinlog.local.load.Workload;
import io.pinlog.testkit.ReleaseCompiler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Signals of which one in ten starts a timer. That sends a credit to another workflow, and
 * schedules one effect with a business key and one without. It records what a promotion's audit
 * needs.
 */
final class PaymentWorkload implements Workload {
  static final int PAYMENT_INTERVAL = 10;

  private static final int NOTE_BYTES = 330;
  private static final String SOURCE =
      """
      import io.pinlog.sdk.*;
      import java.nio.file.*;
      import java.time.Duration;

      sealed interface WalletEvent {}
      record Order(long number, String receiver, String note) implements WalletEvent {}
      record Due(long number, String receiver) implements WalletEvent {}
      record Credit(long number) implements WalletEvent {}
      record Paid(long number) implements WalletEvent {}
      record Payment(long number, String kind) {}
      record Wallet(long orderCount, long creditCount, long paidCount) {}

      @Workflow(type = "wallet", version = LOGIC_VERSION, startsOn = {Order.class, Credit.class})
      class WalletLogic implements Logic<Wallet, WalletEvent> {
        public Wallet createInitialState() { return new Wallet(0, 0, 0); }

        public Wallet applyEvent(Wallet wallet, WalletEvent event, Context context) {
          if (event instanceof Order order && !order.receiver().isEmpty()) {
            context.startTimer("due-" + order.number(), Duration.ofMillis(200),
                new Due(order.number(), order.receiver()));
          } else if (event instanceof Due due) {
            context.sendSignal(due.receiver(), new Credit(due.number()));
            context.scheduleEffect("pay", new Payment(due.number(), "keyed"), "" + due.number());
            context.scheduleEffect("pay", new Payment(due.number(), "unkeyed"));
          }
          return new Wallet(wallet.orderCount() + (event instanceof Order ? 1 : 0),
              wallet.creditCount() + (event instanceof Credit ? 1 : 0),
              wallet.paidCount() + (event instanceof Paid ? 1 : 0));
        }
      }

      @Effect(type = "wallet", name = "pay")
      class PayHandler implements EffectHandler<Payment, Paid> {
        public Paid runEffect(Payment payment, EffectContext context) throws Exception {
          Files.writeString(Path.of("EFFECT_LOG"),
              payment.number() + " " + payment.kind() + " " + context.getIdempotencyKey() + "\\n",
              StandardOpenOption.CREATE, StandardOpenOption.APPEND);
          return new Paid(payment.number());
        }
        public Paid createFailureEvent(Payment payment, String message) { return null; }
      }
      """;

  /** {@code acknowledgement} is null if the primary gave none. */
  record Outcome(int streamIndex, @Nullable Acknowledgement acknowledgement, long timeMs) {}

  final Map<Long, Outcome> outcomes = new ConcurrentHashMap<>();
  final Path effectLog;
  private final WorkflowClient primary;
  private final int streamCount;
  private final long seed;
  private volatile boolean expectsFailures;

  PaymentWorkload(RequestExecutor primary, int streamCount, long seed, Path outputDirectory) {
    this.primary = new WorkflowClient(primary);
    this.streamCount = streamCount;
    this.seed = seed;
    effectLog = outputDirectory.resolve("effects.log");
  }

  void deployVersion(PinlogClient client, int logicVersion) throws IOException {
    byte[] jar =
        ReleaseCompiler.compileRelease(
            SOURCE
                .replace("LOGIC_VERSION", Integer.toString(logicVersion))
                .replace("EFFECT_LOG", effectLog.toString()));
    await(
        new DeployClient(client)
            .deployRelease(Files.write(effectLog.resolveSibling("wallet.jar"), jar)));
  }

  /** Later failures of the primary are no violations. */
  void expectFailures() {
    expectsFailures = true;
  }

  @Override
  public int getStreamCount() {
    return streamCount;
  }

  @Override
  public String getStreamId(int streamIndex) {
    return "wallet/" + streamIndex;
  }

  @Override
  public Payload createPayload(long requestNumber) {
    String receiver =
        requestNumber % PAYMENT_INTERVAL == 0
            ? getStreamId(new SplittableRandom(seed + requestNumber).nextInt(streamCount))
            : "";
    String note =
        Base64.getUrlEncoder()
            .encodeToString(RandomBytes.createBytes(seed + requestNumber, NOTE_BYTES));
    return Payload.newBuilder()
        .setType("Order")
        .setSchemaVersion(1)
        .setData(
            ByteString.copyFromUtf8(
                "{\"note\":\"%s\",\"number\":%s,\"receiver\":\"%s\"}"
                    .formatted(note, requestNumber, receiver)))
        .build();
  }

  @Override
  public CompletableFuture<Acknowledgement> sendWrite(
      int streamIndex, String requestId, Payload payload) {
    return sendOrder(primary, streamIndex, Long.parseLong(requestId), payload)
        .handle(
            (acknowledgement, error) -> {
              outcomes.put(
                  Long.parseLong(requestId),
                  new Outcome(streamIndex, acknowledgement, System.currentTimeMillis()));
              if (error != null && !expectsFailures) {
                throw PinlogException.from(error);
              }
              return error == null ? acknowledgement : new Acknowledgement(0, 0, ByteString.EMPTY);
            });
  }

  CompletableFuture<Acknowledgement> sendOrder(
      WorkflowClient workflows, int streamIndex, long requestNumber, Payload payload) {
    return workflows
        .sendSignal(getStreamId(streamIndex), Long.toString(requestNumber), payload)
        .thenApply(
            response ->
                new Acknowledgement(
                    response.getPosition(), response.getEpoch(), response.getDigest()));
  }

  /** {@link PromotionAudit} checks the histories instead. */
  @Override
  public StreamChecker createChecker(String streamId, Violations violations) {
    return (_, _) -> {};
  }
}
