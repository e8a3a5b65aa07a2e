package io.pinlog.worker;

import static io.pinlog.client.Futures.await;
import static io.pinlog.worker.AccountReleases.compileRelease;
import static io.pinlog.worker.TestPartition.assignVersion;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.api.Deliveries;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ListDeliveriesRequest;
import io.pinlog.api.v1.RetryTaskRequest;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.api.v1.StreamTypeDeployment;
import io.pinlog.api.v1.Task;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.client.DeliveryClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A termination follows every earlier signal. Only an exception of the child's serving logic ends
 * one of those without a repair. The child has logic version 1, and the parent has version 2.
 */
class TerminationOrderTest extends FamilyTestBase {
  private static final String CHILD = "account/child";
  private static final String PAYMENT = "state.log().add(\"paid\"); return state;";
  private static final String REFUSAL_REASON = "FAILED_BEFORE_TERMINATION";
  private static final ByteString PARENT = compileRelease(addPayment(SECOND_SOURCE, PAYMENT));
  private static final ByteString HEALTHY = compileChild(PAYMENT);
  private static final ByteString THROWING = compileChild("throw new IllegalStateException();");
  private static final ByteString OUT_OF_MEMORY = compileChild("throw new OutOfMemoryError();");
  private static final ByteString PARKING = compileRelease(addPayment(SOURCE, PAYMENT));

  /** Why a payment is pending. */
  enum Cause {
    EXCEPTION,
    OUT_OF_MEMORY,
    SHADOW_EXCEPTION,
    UNKNOWN_EVENT,
    PARKED_BY_LOGIC,
    PARKED_BY_ROLLBACK,
    INTERNAL_ERROR,
    UNAVAILABLE
  }

  enum Repair {
    BEFORE_CLOSE,
    AFTER_CLOSE,
    FAIL_DELIVERY
  }

  private final DeliveryClient deliveries =
      new DeliveryClient(
          request ->
              worker.host.handleRequest(request).thenCompose(TestPartition::convertResponse));
  private volatile boolean isRepaired;

  static List<Arguments> listCases() {
    List<Arguments> cases = new ArrayList<>();
    for (Cause cause : Cause.values()) {
      for (String signals : List.of("pay", "pay note", "note pay note pay")) {
        for (Repair repair : Repair.values()) {
          // After the close, an exception leaves nothing to repair.
          if (cause != Cause.EXCEPTION || repair != Repair.FAIL_DELIVERY) {
            cases.add(Arguments.of(cause, List.of(signals.split(" ")), repair));
          }
        }
      }
    }
    return cases;
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void terminationFollowsEverySignal(Cause cause, List<String> signals, Repair repair) {
    startFamily("TERMINATE");
    injectFault(cause);
    runActions(STREAM, signals.stream().map(name -> "send " + name).toArray(String[]::new));
    waitForFailures(2);
    if (repair == Repair.BEFORE_CLOSE) {
      repairFault(cause);
    }
    runActions(STREAM, "complete");
    String paymentRefusal = null;
    if (repair != Repair.BEFORE_CLOSE && cause == Cause.EXCEPTION) {
      paymentRefusal = REFUSAL_REASON;
    } else if (repair != Repair.BEFORE_CLOSE) {
      assertTerminationWaits();
      if (repair == Repair.FAIL_DELIVERY) {
        paymentRefusal = "FAILED_BY_OPERATOR";
        listTasks(STREAM).stream()
            .filter(task -> task.getDecision().getPayload().getType().equals("Pay"))
            .forEach(task -> await(deliveries.failDelivery(Deliveries.fromTask(task).getId(), "")));
      }
      boolean isParked = cause == Cause.PARKED_BY_LOGIC || cause == Cause.PARKED_BY_ROLLBACK;
      if (repair == Repair.AFTER_CLOSE || (isParked && signals.contains("note"))) {
        repairFault(cause);
      }
    }

    waitForTermination();
    repairFault(cause);
    List<String> expectedLog = new ArrayList<>();
    List<String> expectedReasons = new ArrayList<>();
    for (String signal : signals) {
      if (signal.equals("note")) {
        expectedLog.add("noted");
      } else if (paymentRefusal == null) {
        expectedLog.add("paid");
      } else {
        expectedReasons.add(paymentRefusal);
      }
    }
    assertThat(listRefusalReasons()).isEqualTo(expectedReasons);
    assertThat(getLog(CHILD))
        .filteredOn(entry -> entry.equals("paid") || entry.equals("noted"))
        .isEqualTo(expectedLog);
  }

  @Test
  void terminationWaitsForASignalThatTimesOut() {
    startFamily("TERMINATE");
    deployChild(assignVersion(1, compileChild("while (true) {}")));
    worker.runtime.close();
    worker = partition.startWorker(Duration.ofSeconds(3), 256 << 20);
    runActions(STREAM, "send pay", "complete");
    assertTerminationWaits();

    deployChild(assignVersion(1, HEALTHY));

    waitForTermination();
    assertThat(getLog(CHILD)).containsExactly("running", "paid");
  }

  @Test
  void terminationEndsASignalWhoseStepExceedsAFixedLimit() {
    startFamily("TERMINATE");
    deployChild(
        assignVersion(
            1,
            compileChild("context.emitEvent(new Answer(\"x\".repeat(5 << 20))); return state;")));
    restartWorker();
    runActions(STREAM, "send pay");
    waitForFailures(2);
    assertThat(listTasks(STREAM).getLast().getAttempts().getLastFailure().getCode())
        .isEqualTo(ErrorCode.LIMIT_EXCEEDED);

    runActions(STREAM, "complete");

    waitForTermination();
    assertThat(listRefusalReasons()).containsExactly(REFUSAL_REASON);
  }

  @Test
  void exceptionStaysPendingBeforeACancellationRequest() {
    startFamily("REQUEST_CANCEL");
    injectFault(Cause.EXCEPTION);
    runActions(STREAM, "send pay", "complete");
    waitForDecision(DecisionKind.REQUEST_CANCEL);
    waitForFailures(3);

    assertThat(listRefusalReasons()).isEmpty();
  }

  @Test
  void exceptionStaysPendingIfTheTerminatedLinkDidNotStartTheReceiver() {
    startFamily("ABANDON");
    injectFault(Cause.EXCEPTION);
    runActions(STREAM, "send pay", "start %s TERMINATE note_again".formatted(CHILD), "complete");
    assertTerminationWaits();

    repairFault(Cause.EXCEPTION);

    waitForTasks(STREAM);
    assertThat(getLog(CHILD)).containsExactly("running", "paid");
  }

  private static String addPayment(String source, String statement) {
    return source
        .replace("record Answer", "record Pay() implements Event {}\nrecord Answer")
        .replace(
            "if (event instanceof Noted",
            "if (event instanceof Pay) { %s } if (event instanceof Noted".formatted(statement))
        .replace(
            "case \"note\"",
            """
            case "send" -> context.sendSignal(
                "%s", words[1].equals("pay") ? new Pay() : new Run(List.of("note noted")));
            case "note"
            """
                .formatted(CHILD));
  }

  private static ByteString compileChild(String statement) {
    return compileRelease(addPayment(SOURCE.replace("\"poison\"", "\"fixed\""), statement));
  }

  private void startFamily(String policy) {
    partition.deployVersions(assignVersion(2, PARENT));
    restartWorker();
    runActions(STREAM, "note running");
    deployChild(assignVersion(1, HEALTHY));
    restartWorker();
    runActions(STREAM, "start %s %s note_running".formatted(CHILD, policy));
    waitForTasks(STREAM, "child:1:0");
  }

  private void deployChild(VersionAssignment.Builder version) {
    partition.deployType(
        StreamTypeDeployment.newBuilder()
            .setStartVersion(1)
            .addVersions(version)
            .addVersions(assignVersion(2, PARENT)),
        PARENT);
  }

  private void injectFault(Cause cause) {
    switch (cause) {
      case EXCEPTION -> deployChild(assignVersion(1, THROWING));
      case OUT_OF_MEMORY -> deployChild(assignVersion(1, OUT_OF_MEMORY));
      case SHADOW_EXCEPTION -> deployChild(assignVersion(1, HEALTHY).setShadowRelease(THROWING));
      case UNKNOWN_EVENT -> deployChild(assignVersion(1, FAMILY));
      case PARKED_BY_LOGIC -> deployChild(assignVersion(1, PARKING));
      case PARKED_BY_ROLLBACK ->
          partition.deployType(
              StreamTypeDeployment.newBuilder()
                  .setStartVersion(2)
                  .addVersions(assignVersion(2, PARENT))
                  .addSuspendedVersions(assignVersion(1, HEALTHY)),
              PARENT);
      case INTERNAL_ERROR, UNAVAILABLE -> {}
    }
    // The new worker has the deployment from its start.
    restartWorker();
    switch (cause) {
      case PARKED_BY_LOGIC -> {
        runActions(CHILD, "start account/grandchild ABANDON note_poison,complete");
        waitUntil(() -> partition.getHead(CHILD).hasParking());
      }
      case INTERNAL_ERROR -> failPayments(ErrorCode.INTERNAL);
      case UNAVAILABLE -> failPayments(ErrorCode.UNAVAILABLE);
      default -> {}
    }
  }

  /** Fails each attempt at a payment until the repair. */
  private void failPayments(ErrorCode code) {
    worker.interceptNext(
        request -> request.getWorkflow().getSignal().getPayload().getType().equals("Pay"),
        request -> {
          failPayments(code);
          return isRepaired ? partition.execute(request) : TestWorker.createFailure(code);
        });
  }

  private void repairFault(Cause cause) {
    if (!isRepaired && cause != Cause.INTERNAL_ERROR && cause != Cause.UNAVAILABLE) {
      deployChild(assignVersion(1, HEALTHY));
      restartWorker();
    }
    isRepaired = true;
  }

  private void waitForDecision(DecisionKind kind) {
    waitUntil(() -> listTasks(STREAM).stream().anyMatch(t -> t.getDecision().getKind() == kind));
  }

  /** Ends the backoffs of the parent's signals, and returns the highest count of their failures. */
  private int retrySignals() {
    int failedCount = 0;
    for (Task task : listTasks(STREAM)) {
      if (task.hasAttempts()) {
        failedCount = Math.max(failedCount, task.getAttempts().getFailedCount());
        var retry = RetryTaskRequest.newBuilder().setStreamId(STREAM).setTaskId(task.getTaskId());
        // The task may have finished since the listing.
        CompletableFuture<?> result = worker.client.retryTask(retry.build());
        await(result.handle((_, _) -> true));
      }
    }
    return failedCount;
  }

  private void waitForFailures(int additionalCount) {
    int expectedCount = retrySignals() + additionalCount;
    waitUntil(() -> retrySignals() >= expectedCount || !listRefusalReasons().isEmpty());
  }

  private void assertTerminationWaits() {
    waitForDecision(DecisionKind.TERMINATE_CHILD);
    waitForFailures(8);
    assertThat(listRefusalReasons()).isEmpty();
    assertThat(partition.getHead(CHILD).getStatus()).isEqualTo(StreamStatus.STREAM_OPEN);
  }

  private void waitForTermination() {
    waitUntil(() -> retrySignals() == 0 && listTasks(STREAM).isEmpty());
    assertThat(partition.getHead(CHILD).getStatus()).isEqualTo(StreamStatus.STREAM_CANCELLED);
  }

  private List<String> listRefusalReasons() {
    var request = ListDeliveriesRequest.newBuilder().setRefused(true).setReceiver(CHILD);
    return await(deliveries.listDeliveries(request.build())).getDeliveriesList().stream()
        .map(refusal -> refusal.getFailure().getReason())
        .toList();
  }
}
