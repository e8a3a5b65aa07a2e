package io.pinlog.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
class LargeStackTest {
  @Test
  void concurrentRetriesShareABoundedNumberOfThreads() throws Exception {
    CompletableFuture<Integer> result = new CompletableFuture<>();
    ThreadGroup group = new ThreadGroup("callers");
    List<FutureTask<Integer>> calls = new ArrayList<>();
    for (int index = 0; index < 16; index++) {
      FutureTask<Integer> call = new FutureTask<>(() -> callWithOverflow(result));
      calls.add(call);
      Thread caller = new Thread(group, call);
      caller.start();
      while (caller.getState() != Thread.State.WAITING) {
        Thread.sleep(1);
      }
    }
    int retryThreadCount = group.activeCount() - calls.size();
    result.complete(7);

    assertThat(retryThreadCount).isLessThanOrEqualTo(2);
    for (FutureTask<Integer> call : calls) {
      assertThat(call.get()).isEqualTo(7);
    }
  }

  private static int callWithOverflow(CompletableFuture<Integer> result) {
    Thread caller = Thread.currentThread();
    return LargeStack.callWithRetry(
        () -> {
          if (Thread.currentThread().equals(caller)) {
            throw new PinlogException(ErrorCode.LOGIC_FAILED, "overflow", new StackOverflowError());
          }
          return result.join();
        });
  }
}
