package io.pinlog.worker;

import static io.pinlog.worker.TestPartition.assignVersion;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.StreamChange;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.worker.extension.RecordConverter;
import io.pinlog.worker.extension.WorkerContext;
import io.pinlog.worker.logic.ProjectorPermits;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecordConverterTest extends WorkerTestBase {
  /** Completes once the balance reaches 3. */
  private static final String SOURCE =
      """
          import io.pinlog.sdk.*;
          import java.util.List;
          record Deposit(long amount) {}
          record Batch(List<Long> amounts) {}
          record State(long balance) {}
          @Workflow(type = "account", version = 1, startsOn = Deposit.class)
          class Account implements Logic<State, Deposit> {
            public State createInitialState() { return new State(0); }
            public State applyEvent(State state, Deposit deposit, Context context) {
              if (state.balance() + deposit.amount() >= 3) { return context.completeWorkflow(state); }
              return new State(state.balance() + deposit.amount());
            }
            @Upcaster static List<Deposit> splitBatch(Batch batch) {
              return batch.amounts().stream().map(Deposit::new).toList();
            }
          }
          """;

  private static final ByteString RELEASE = AccountReleases.compileRelease(SOURCE);

  /** Its upcaster enters {@link #MONITOR} for a batch that starts with a positive amount. */
  private static final ByteString STUCK_RELEASE =
      AccountReleases.compileRelease(
          SOURCE.replace(
              "return batch.amounts()",
              "if (batch.amounts().get(0) > 0) synchronized (\"block:upcaster\") {} return batch.amounts()"));

  /** Interned, so a release shares it. Entering a monitor cannot be interrupted. */
  private static final Object MONITOR = "block:upcaster";

  @ParameterizedTest
  @CsvSource({"0, 3", "1, 2", "2, 1"})
  void derivesTheAppliedCountOfAnOlderRecordByReplay(int earlierRecordCount, int expectedCount) {
    partition.deployVersions(assignVersion(1, RELEASE));
    for (int index = 0; index < earlierRecordCount; index++) {
      worker.sendDeposit(STREAM, 1);
    }
    worker.interceptNext(
        TestWorker::isAppend, request -> partition.execute(removeCompletion(request)));
    worker.sendSignal(STREAM, "Batch", "{'amounts':[1,1,1,1]}");
    StreamRecord record = partition.readRecords(STREAM).getLast();
    assertThat(record.hasCompletion()).isFalse();

    WorkerContext context = worker.runtime.getContext();
    RecordConverter converter =
        new RecordConverter(
            context, RecordConverter.findDeployment(context, "account").orElseThrow(), "account");
    assertThat(
            converter.upcastInputs(
                StreamChange.newBuilder().setStreamId(STREAM).setRecord(record).build(),
                context.getRelease(RELEASE).getWorkflow("account", 1)))
        .hasSize(expectedCount)
        .containsOnly(TestWorker.createPayload("Deposit", "{'amount':1}"));
  }

  @Test
  void stuckConvertersOccupyBoundedThreadsAndDoNotBlockTheirFix() throws InterruptedException {
    IntFunction<List<Payload>> stuckConversion = deployConverter(STUCK_RELEASE);
    IntFunction<List<Payload>> fixedConversion = deployConverter(RELEASE);
    assertThat(stuckConversion.apply(1)).hasSize(2);
    List<Thread> threads;
    synchronized (MONITOR) {
      threads =
          IntStream.rangeClosed(1, 2 * ProjectorPermits.PERMIT_COUNT)
              .mapToObj(amount -> startConversion(stuckConversion, amount))
              .toList();
      // A call without a permit waits for one, or has failed after its timeout.
      waitUntil(
          () ->
              countThreads(threads, Thread.State.BLOCKED) == ProjectorPermits.PERMIT_COUNT
                  && countThreads(threads, Thread.State.TIMED_WAITING, Thread.State.TERMINATED)
                      == ProjectorPermits.PERMIT_COUNT);
      assertThat(fixedConversion.apply(1)).hasSize(2);
    }
    for (Thread thread : threads) {
      thread.join();
    }
  }

  @Test
  void conversionsOfOneStuckRecordOccupyOneThread() throws InterruptedException {
    IntFunction<List<Payload>> conversion = deployConverter(STUCK_RELEASE);
    assertThat(conversion.apply(1)).hasSize(2);

    List<Thread> threads;
    synchronized (MONITOR) {
      threads =
          Stream.generate(() -> startConversion(conversion, 1))
              .limit(2L * ProjectorPermits.PERMIT_COUNT)
              .toList();
      waitUntil(
          () ->
              countThreads(threads, Thread.State.BLOCKED) == 1
                  && countThreads(threads, Thread.State.TIMED_WAITING, Thread.State.TERMINATED)
                      == threads.size() - 1);
      assertThat(conversion.apply(0)).hasSize(2);
    }
    for (Thread thread : threads) {
      thread.join();
    }
    assertThat(conversion.apply(1)).hasSize(2);
  }

  @Test
  void stuckConversionsDoNotKeepThePagePermits() throws Exception {
    deployConverter(RELEASE);
    worker.sendSignal("account/stuck", "Batch", "{'amounts':[1]}");
    worker.sendDeposit(STREAM, 1);
    deployConverter(STUCK_RELEASE);
    AtomicLong nowNanos = new AtomicLong();
    UpcastExtension extension =
        new UpcastExtension(worker.runtime.getContext(), new PagePermits(1, nowNanos::get));
    FutureTask<Response> stuckRead = createUpcastRead(extension, "account/stuck");
    FutureTask<Response> otherRead = createUpcastRead(extension, STREAM);

    synchronized (MONITOR) {
      Thread stuckThread = Thread.ofPlatform().start(stuckRead);
      waitUntil(
          () ->
              Stream.of(stuckThread.getStackTrace())
                  .anyMatch(frame -> frame.getMethodName().equals("splitBatch")));
      Thread otherThread = Thread.ofPlatform().start(otherRead);
      waitUntil(() -> otherThread.getState() == Thread.State.TIMED_WAITING);
      assertThat(otherRead).isNotDone();
      nowNanos.addAndGet(PagePermits.STALL_TIMEOUT.toNanos());
      waitUntil(otherRead::isDone);
      assertThat(stuckRead).isNotDone();
    }
    assertThat(otherRead.get().getStore().getReadStream().getUpcastList()).hasSize(1);
    waitUntil(stuckRead::isDone);
  }

  private static FutureTask<Response> createUpcastRead(UpcastExtension extension, String streamId) {
    Request.Builder request = Request.newBuilder().setSlot(Slots.computeSlot(streamId));
    request
        .getUpcastQueryBuilder()
        .getReadStreamBuilder()
        .setStreamId(streamId)
        .setMaxRecordCount(10);
    return new FutureTask<>(() -> extension.handleRequest(request.build()));
  }

  private static Thread startConversion(IntFunction<List<Payload>> conversion, int amount) {
    return Thread.ofPlatform().start(new FutureTask<>(() -> conversion.apply(amount)));
  }

  private static long countThreads(List<Thread> threads, Thread.State... states) {
    return threads.stream().map(Thread::getState).filter(List.of(states)::contains).count();
  }

  /**
   * Deploys {@code release}, and returns its conversion of a batch. Each amount has its own stream.
   */
  private IntFunction<List<Payload>> deployConverter(ByteString release) {
    partition.deployVersions(assignVersion(1, release));
    WorkerContext context = worker.runtime.getContext();
    waitUntil(
        () ->
            RecordConverter.findDeployment(context, "account")
                .filter(found -> found.getCurrentRelease().equals(release))
                .isPresent());
    Deployment deployment = RecordConverter.findDeployment(context, "account").orElseThrow();
    return amount -> {
      StreamChange change =
          StreamChange.newBuilder()
              .setStreamId(STREAM + amount)
              .setRecord(
                  StreamRecord.newBuilder()
                      .setKind(RecordKind.SIGNAL)
                      .setPayload(
                          TestWorker.createPayload("Batch", "{'amounts':[" + amount + ",1]}")))
              .build();
      return new RecordConverter(context, deployment, "account")
          .upcastInputs(change, context.getRelease(release).getWorkflow("account", 1));
    };
  }

  private static Request removeCompletion(Request append) {
    Request.Builder request = append.toBuilder();
    request.getStoreCommandBuilder().getAppendBuilder().getRecordsBuilder(0).clearCompletion();
    return request.build();
  }
}
