package io.pinlog.worker;

import static io.pinlog.client.Futures.await;
import static io.pinlog.worker.TestPartition.assignVersion;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.pinlog.api.v1.RetryTaskRequest;
import io.pinlog.api.v1.Task;
import io.pinlog.api.v1.VersionAssignment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Whatever fails after a handler has returned or thrown, and whatever rolls out, it runs once. */
class AttemptOutcomeTest extends WorkerTestBase {
  private static final String SOURCE =
      """
      import io.pinlog.sdk.*;
      import java.nio.file.*;
      sealed interface Event {}
      record Deposit(long amount) implements Event {}
      record Call(String directory) implements Event {}
      record Paid(String reference) implements Event {}
      record Declined(String message) implements Event {}
      record State(long balance) {}
      @Workflow(type = "account", version = 1, startsOn = Deposit.class)
      class Account implements Logic<State, Event> {
        public State applyEvent(State state, Event event, Context context) {
          if (event instanceof Call call) context.scheduleEffect("pay", call);
          // STEP
          return new State(event instanceof Paid ? 100 : event instanceof Declined ? 1 : 0);
        }
      }
      @Effect(type = "account", name = "pay", maxAttempts = 1, timeoutMs = 600_000)
      class Pay implements EffectHandler<Call, Event> {
        public Event runEffect(Call call, EffectContext context) throws Exception {
          Files.writeString(Path.of(call.directory(), "log"), "run\\n", StandardOpenOption.CREATE, StandardOpenOption.APPEND);
          while (!Files.exists(Path.of(call.directory(), "unblock"))) Thread.sleep(10);
          return new Paid("reference");
        }
        public Event createFailureEvent(Call call, String message) { return new Declined(message); }
      }
      """;
  private static final String RESULT = "return new Paid(\"reference\");";
  private static final String REFUSAL = "throw new NonRetryableException(\"declined\");";
  private static final String FAILURE_EVENT = "return new Declined(message);";
  private static final String HUGE_TEXT = "\"x\".repeat(4_200_000)";
  private static final ByteString FIXED_RELEASE = AccountReleases.compileRelease(SOURCE);
  private static final Map<Fault, ByteString> RELEASES = new EnumMap<>(Fault.class);

  enum Fault {
    INVALID_RESULT("return new Paid(null);", FAILURE_EVENT, ""),
    OVERSIZED_RESULT("return new Paid(" + HUGE_TEXT + ");", FAILURE_EVENT, ""),
    STEP_THROWS_ON_RESULT(RESULT, FAILURE_EVENT, "Paid"),
    FAILURE_EVENT_THROWS(REFUSAL, "throw new IllegalStateException();", ""),
    INVALID_FAILURE_EVENT(REFUSAL, "return new Declined(null);", ""),
    OVERSIZED_FAILURE_EVENT(REFUSAL, "return new Declined(" + HUGE_TEXT + ");", ""),
    STEP_THROWS_ON_FAILURE_EVENT(REFUSAL, FAILURE_EVENT, "Declined");

    private final String source;
    private final boolean handlerSucceeds;

    Fault(String result, String failureEvent, String refusedEvent) {
      handlerSucceeds = !result.equals(REFUSAL);
      source =
          SOURCE
              .replace(RESULT, result)
              .replace(FAILURE_EVENT, failureEvent)
              .replace(
                  "// STEP",
                  refusedEvent.isEmpty()
                      ? ""
                      : "if (event instanceof "
                          + refusedEvent
                          + ") throw new IllegalStateException();");
    }
  }

  /** What happens while the handler runs. */
  enum Rollout {
    NONE,
    DEPLOY,
    TAKEOVER_BY_THE_FIX
  }

  @TempDir Path directory;

  static List<List<Object>> listCases() {
    return Lists.cartesianProduct(
        List.<Object>of((Object[]) Fault.values()), List.<Object>of((Object[]) Rollout.values()));
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void handlerRunsOnce(List<Object> testCase) throws IOException {
    Fault fault = (Fault) testCase.get(0);
    ByteString faulty = startAttempt(fault);
    switch ((Rollout) testCase.get(1)) {
      case NONE -> {}
      case DEPLOY -> deployVersion(assignVersion(1, faulty));
      case TAKEOVER_BY_THE_FIX ->
          deployVersion(assignVersion(1, FIXED_RELEASE).setShadowRelease(faulty));
    }
    Files.createFile(directory.resolve("unblock"));
    waitUntil(this::isParkedOrFinished);

    restartWorker();
    deployVersion(assignVersion(1, FIXED_RELEASE));

    if (fault == Fault.INVALID_RESULT || fault == Fault.OVERSIZED_RESULT) {
      long generation = getGeneration();
      waitUntil(() -> partition.getHead(STREAM).getParking().getGeneration() == generation);
      assertThat(partition.getHead(STREAM).getParking().getReason()).contains("--discard-result 1");
    } else {
      waitForBalance(STREAM, fault.handlerSucceeds ? 100 : 1);
    }
    assertThat(countRuns()).isOne();
  }

  @Test
  void operatorRepeatsAnEffectWhoseResultIsInvalid() throws IOException {
    startAttempt(Fault.INVALID_RESULT);
    Files.createFile(directory.resolve("unblock"));
    waitUntil(this::isParkedOrFinished);

    await(
        worker.client.retryTask(
            RetryTaskRequest.newBuilder()
                .setStreamId(STREAM)
                .setTaskId(listTasks().getFirst().getTaskId())
                .setDiscardedAttempt(1)
                .build()));
    deployVersion(assignVersion(1, FIXED_RELEASE));

    waitForBalance(STREAM, 100);
    assertThat(countRuns()).isEqualTo(2);
  }

  @Test
  void invalidResultDoesNotParkAClosedWorkflow() throws IOException {
    startAttempt(Fault.INVALID_RESULT);
    await(worker.client.cancelWorkflow(STREAM, "cancel", ""));

    Files.createFile(directory.resolve("unblock"));

    waitUntil(this::isParkedOrFinished);
    assertThat(partition.getHead(STREAM).hasParking()).isFalse();
    assertThat(countRuns()).isOne();
  }

  private ByteString startAttempt(Fault fault) {
    ByteString release =
        RELEASES.computeIfAbsent(fault, _ -> AccountReleases.compileRelease(fault.source));
    deployVersion(assignVersion(1, release));
    worker.sendDeposit(STREAM, 0);
    worker.sendSignal(STREAM, "Call", "{'directory':'" + directory + "'}");
    waitUntil(() -> Files.exists(directory.resolve("log")));
    return release;
  }

  private void deployVersion(VersionAssignment.Builder version) {
    partition.deployVersions(version);
    worker.runtime.getContext().awaitOwnership(TestPartition.GROUP_ID, "account", getGeneration());
  }

  private long getGeneration() {
    return partition.getState().getApplications(0).getDeploymentsList().getLast().getGeneration();
  }

  private boolean isParkedOrFinished() {
    return partition.getHead(STREAM).hasParking() || listTasks().isEmpty();
  }

  private List<Task> listTasks() {
    return await(partition.store.listTasks(STREAM, "", 1)).getTasksList();
  }

  private int countRuns() throws IOException {
    return Files.readAllLines(directory.resolve("log")).size();
  }
}
