package io.pinlog.worker;

import static io.pinlog.worker.AccountReleases.ORIGINAL;
import static io.pinlog.worker.TestPartition.assignVersion;
import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.client.Futures;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;

/** Starts one worker on a partition in which the original account release is deployed. */
@Timeout(180)
abstract class WorkerTestBase {
  static final String STREAM = "account/a";
  static final String OTHER_STREAM = "account/b";

  final TestPartition partition = new TestPartition();
  TestWorker worker;

  @BeforeEach
  void startWorker() {
    partition.deployVersions(assignVersion(1, ORIGINAL));
    worker = partition.startWorker();
  }

  @AfterEach
  void stopWorkers() {
    partition.close();
  }

  /** Replaces the worker with one that has an empty cache. */
  void restartWorker() {
    worker.runtime.close();
    worker = partition.startWorker();
  }

  static Failure assertFailure(CompletableFuture<?> result, ErrorCode expectedCode) {
    Throwable error = Futures.await(result.handle((_, thrown) -> thrown));
    assertThat(error).as("a failure with code " + expectedCode).isNotNull();
    Failure failure = PinlogException.from(error).getFailure();
    assertThat(failure.getCode()).as(failure.getMessage()).isEqualTo(expectedCode);
    return failure;
  }

  static void waitUntil(Callable<Boolean> condition) {
    Awaitility.await()
        .atMost(Duration.ofSeconds(60))
        .pollInterval(Duration.ofMillis(10))
        .until(condition);
  }

  void waitForBalance(String streamId, long expectedBalance) {
    waitUntil(
        () ->
            partition.getHead(streamId).getNextPosition() > 0
                && worker.getBalance(streamId) >= expectedBalance);
    assertThat(worker.getBalance(streamId)).isEqualTo(expectedBalance);
  }
}
