package io.pinlog.worker;

import static io.pinlog.worker.AccountReleases.ORIGINAL;
import static io.pinlog.worker.AccountReleases.SECOND_VERSION;
import static io.pinlog.worker.TestPartition.assignVersion;
import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.Protocol;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.SignalResponse;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.client.Futures;
import java.time.Duration;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A signal is applied at most once, and only committed state is ever visible. */
class SignalTest extends WorkerTestBase {
  @Test
  void responseDescribesTheStoredRecord() {
    worker.sendDeposit(STREAM, 1);
    SignalResponse response = worker.sendDeposit(STREAM, 2);

    StreamRecord record = partition.readRecords(STREAM).getLast();
    assertThat(response)
        .isEqualTo(
            SignalResponse.newBuilder()
                .setPosition(1)
                .setEpoch(record.getEpoch())
                .setLogicVersion(1)
                .setDigest(record.getDigest())
                .build());
    assertThat(worker.getBalance(STREAM)).isEqualTo(3);
    assertThat(worker.rehydrationCount).hasValue(1);
  }

  @Test
  void retryGetsOriginalResponseForTheLifeOfTheStream() {
    worker.sendDeposit(STREAM, 5);
    Supplier<SignalResponse> withdrawal =
        () -> Futures.await(worker.startSignal(STREAM, "w", "Withdraw", "{'amount':5}"));
    SignalResponse original = withdrawal.get();

    assertThat(withdrawal.get()).as("the logic would reject it").isEqualTo(original);
    worker.sendDeposit(STREAM, 9);
    assertThat(withdrawal.get()).as("the logic would accept it").isEqualTo(original);
    assertThat(worker.getBalance(STREAM)).isEqualTo(9);
    restartWorker();
    assertThat(withdrawal.get()).as("another owner").isEqualTo(original);
    partition.deployVersions(assignVersion(2, SECOND_VERSION));
    assertFailure(worker.startDeposit(STREAM, "d", 1), ErrorCode.STREAM_PARKED);
    assertThat(withdrawal.get()).as("parked").isEqualTo(original);
    partition.deployVersions(assignVersion(1, ORIGINAL), assignVersion(2, SECOND_VERSION));
    assertThat(
            worker
                .runtime
                .getContext()
                .migrateStream(STREAM, UUID.randomUUID().toString(), Set.of(1), 2, false, _ -> {}))
        .isTrue();
    assertThat(withdrawal.get()).as("migrated").isEqualTo(original);
    worker.sendSignal(STREAM, "Close", "{}");
    assertThat(withdrawal.get()).as("closed").isEqualTo(original);
  }

  @Test
  void queuedSignalsShareOneAppend() {
    Runnable deliverAppend = worker.holdAppend(() -> worker.startDeposit(STREAM, "first", 1));
    var queued =
        IntStream.range(0, 100)
            .mapToObj(index -> worker.startDeposit(STREAM, "r" + index, 1))
            .toList();
    deliverAppend.run();

    assertThat(queued.stream().map(result -> Futures.await(result).getPosition()))
        .containsExactlyElementsOf(LongStream.rangeClosed(1, 100).boxed().toList());
    assertThat(worker.appendCount).hasValue(2);
  }

  @Test
  void batchSeparatesDuplicatesRejectionsAndNewSignals() {
    SignalResponse original = Futures.await(worker.startDeposit(STREAM, "old", 100));
    Runnable deliverAppend = worker.holdAppend(() -> worker.startDeposit(STREAM, "first", 1));
    var added = worker.startDeposit(STREAM, "new", 10);
    var duplicate = worker.startDeposit(STREAM, "old", 100);
    // Acceptable only if the duplicate were applied.
    var rejected = worker.startSignal(STREAM, "w", "Withdraw", "{'amount':200}");
    var addedAgain = worker.startDeposit(STREAM, "new", 10);
    deliverAppend.run();

    assertThat(Futures.await(duplicate)).isEqualTo(original);
    assertThat(Futures.await(addedAgain)).isEqualTo(Futures.await(added));
    assertThat(assertFailure(rejected, ErrorCode.REJECTED).getReason())
        .isEqualTo("INSUFFICIENT_BALANCE");
    assertThat(worker.getBalance(STREAM)).isEqualTo(111);
    assertThat(partition.readRecords(STREAM))
        .extracting(StreamRecord::getRequestId)
        .containsExactly("old", "first", "new");
  }

  @Test
  void failedAppendLeavesNoState() {
    worker.sendDeposit(STREAM, 1);
    worker.interceptNext(TestWorker::isAppend, _ -> TestWorker.createFailure(ErrorCode.DISK_FULL));

    assertFailure(worker.startDeposit(STREAM, "r", 10), ErrorCode.DISK_FULL);
    assertThat(worker.getBalance(STREAM)).isEqualTo(1);
    assertThat(Futures.await(worker.startDeposit(STREAM, "r", 10)).getPosition()).isEqualTo(1);
  }

  @Test
  void appendWithLostResponseIsAppliedOnce() {
    worker.sendDeposit(STREAM, 1);
    worker.interceptNext(
        TestWorker::isAppend,
        request ->
            partition
                .execute(request)
                .thenCompose(_ -> TestWorker.createFailure(ErrorCode.UNAVAILABLE)));

    assertFailure(worker.startDeposit(STREAM, "r", 10), ErrorCode.UNAVAILABLE);
    assertThat(Futures.await(worker.startDeposit(STREAM, "r", 10)).getPosition()).isEqualTo(1);
    assertThat(worker.getBalance(STREAM)).isEqualTo(11);
  }

  @Test
  void delayedAppendCannotCommitAfterALaterAnswer() {
    worker.sendDeposit(STREAM, 1);
    AtomicReference<Request> delayed = new AtomicReference<>();
    worker.interceptNext(
        TestWorker::isAppend,
        request -> {
          delayed.set(request);
          return TestWorker.createFailure(ErrorCode.UNAVAILABLE);
        });

    assertFailure(worker.startDeposit(STREAM, "r", 10), ErrorCode.UNAVAILABLE);
    assertThat(worker.getBalance(STREAM)).isEqualTo(1);
    assertFailure(partition.execute(delayed.get()), ErrorCode.STALE_EPOCH);
  }

  @Test
  void invalidRequestsStoreNothing() {
    assertFailure(worker.startDeposit(STREAM, "", 1), ErrorCode.INVALID_ARGUMENT);
    assertFailure(
        worker.startDeposit(STREAM, "pinlog:import-completed", 1), ErrorCode.INVALID_ARGUMENT);
    assertFailure(worker.startDeposit(STREAM, "r".repeat(257), 1), ErrorCode.LIMIT_EXCEEDED);
    assertFailure(worker.startDeposit("account", "r", 1), ErrorCode.INVALID_ARGUMENT);
    assertFailure(worker.startDeposit("unknown/a", "r", 1), ErrorCode.NOT_FOUND);
    assertFailure(
        worker.startSignal(STREAM, "r", "Deposit", "{'amount':"), ErrorCode.INVALID_ARGUMENT);
    assertFailure(
        worker.startSignal(STREAM, "r", "Deposit", " ".repeat(Protocol.MAX_EVENT_BYTES + 1)),
        ErrorCode.LIMIT_EXCEEDED);
    assertFailure(worker.startSignal(STREAM, "s", "Close", "{}"), ErrorCode.NOT_FOUND);
    assertFailure(worker.client.getWorkflow(STREAM), ErrorCode.NOT_FOUND);
    assertThat(worker.appendCount).hasValue(0);
  }

  @Test
  void unreadableSignalDoesNotPark() {
    worker.sendDeposit(STREAM, 1);
    Payload newer =
        TestWorker.createPayload("Deposit", "{'amount':1}").toBuilder().setSchemaVersion(9).build();

    assertFailure(worker.client.sendSignal(STREAM, "r", newer), ErrorCode.UNKNOWN_VERSION);
    assertThat(worker.sendDeposit(STREAM, 1).getPosition()).isEqualTo(1);
  }

  @Test
  void largestSignalsAreSplitAcrossAppends() {
    worker = partition.startWorker(Duration.ofSeconds(30), 1 << 30);
    Runnable deliverAppend = worker.holdAppend(() -> worker.startDeposit(STREAM, "first", 1));
    String json = "{'text':'" + "x".repeat(Protocol.MAX_EVENT_BYTES - 11) + "'}";
    var queued =
        IntStream.range(0, 5)
            .mapToObj(index -> worker.startSignal(STREAM, "r" + index, "Annotate", json))
            .toList();
    deliverAppend.run();

    assertThat(queued.stream().map(result -> Futures.await(result).getPosition()))
        .containsExactly(1L, 2L, 3L, 4L, 5L);
  }

  @Test
  void overloadRefusesTheHotStreamOnly() {
    Runnable deliverAppend = worker.holdAppend(() -> worker.startDeposit(STREAM, "first", 1));
    // The admission queue holds about 62,000.
    var results =
        IntStream.range(0, 70_000)
            .mapToObj(index -> worker.startDeposit(STREAM, "r" + index, 1))
            .toList();

    assertFailure(results.getLast(), ErrorCode.OVERLOADED);
    worker.sendDeposit(OTHER_STREAM, 1);
    var admitted = results.stream().filter(result -> !result.isDone()).toList();
    deliverAppend.run();
    admitted.forEach(Futures::await);
    assertThat(worker.getBalance(STREAM)).isEqualTo(1L + admitted.size());
  }
}
