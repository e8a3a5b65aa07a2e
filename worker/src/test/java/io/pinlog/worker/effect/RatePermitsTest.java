package io.pinlog.worker.effect;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.EffectRequests;
import io.pinlog.api.v1.EffectRateLimit;
import io.pinlog.api.v1.EffectResponse;
import io.pinlog.api.v1.Response;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class RatePermitsTest {
  private static final Response PERMIT =
      Response.newBuilder().setEffect(EffectResponse.newBuilder().setPermitCount(1)).build();

  private final BlockingQueue<CompletableFuture<Response>> requests = new LinkedBlockingQueue<>();
  private final RatePermits permits =
      new RatePermits(
          _ -> {
            CompletableFuture<Response> response = new CompletableFuture<>();
            requests.add(response);
            return response;
          },
          EffectRequests.createName("account", "call"));

  @Test
  void returnedPermitEndsTheWaitOfTheNextAttempt() throws Exception {
    FutureTask<Boolean> waiter = startWaiter();
    CompletableFuture<Response> outstanding = requests.take();

    permits.returnPermit();

    assertThat(waiter.get()).isTrue();
    assertThat(outstanding).isNotDone();
  }

  @Test
  void permitWithoutAWaiterIsNotSavedForABurst() throws Exception {
    permits.returnPermit();

    FutureTask<Boolean> waiter = startWaiter();
    CompletableFuture<Response> request = requests.take();
    assertThat(waiter).isNotDone();
    request.complete(PERMIT);
    assertThat(waiter.get()).isTrue();
  }

  private FutureTask<Boolean> startWaiter() {
    FutureTask<Boolean> waiter =
        new FutureTask<>(
            () -> {
              permits.acquirePermit(EffectRateLimit.getDefaultInstance());
              return true;
            });
    Thread.startVirtualThread(waiter);
    return waiter;
  }
}
