package io.pinlog.audit.clients;

import static io.pinlog.client.Futures.await;
import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import io.pinlog.audit.record.AuditRecord;
import io.pinlog.audit.record.Check;
import io.pinlog.audit.record.Probe;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repeats client actions on virtual threads. An action that throws fails the audit. */
final class ClientScheduler {
  private static final Logger LOG = LoggerFactory.getLogger(ClientScheduler.class);

  @FunctionalInterface
  interface Action {
    void run(SplittableRandom random) throws Exception;
  }

  /** Fails an action, and prevents its repetition. */
  static final class FatalActionException extends RuntimeException {
    private static final long serialVersionUID = 1;

    FatalActionException(String message) {
      super(message);
    }
  }

  private final AuditRecord record;
  private final SplittableRandom seedRandom;
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final List<Future<?>> loops = new ArrayList<>();
  private final CountDownLatch stopRequest = new CountDownLatch(1);

  ClientScheduler(AuditRecord record, long seed) {
    this.record = record;
    this.seedRandom = new SplittableRandom(seed);
  }

  /**
   * Starts {@code action} at each {@code interval}, unless {@code maxInFlightCount} are running.
   */
  void repeatAction(String name, Duration interval, int maxInFlightCount, Action action) {
    SplittableRandom loopRandom = seedRandom.split();
    Semaphore permits = new Semaphore(maxInFlightCount);
    AtomicReference<String> outcome = new AtomicReference<>(Probe.OK);
    AtomicBoolean isStopped = new AtomicBoolean();
    Consumer<SplittableRandom> runAction =
        random -> {
          try {
            if (!isStopped.get()) {
              action.run(random);
            }
          } catch (Exception e) {
            isStopped.compareAndSet(false, e instanceof FatalActionException);
            if (outcome.compareAndSet(Probe.OK, e.toString())) {
              LOG.error("Client {} failed", name, e);
            }
          } finally {
            permits.release();
          }
        };
    loops.add(
        executor.submit(
            () -> {
              do {
                SplittableRandom random = loopRandom.split();
                if (permits.tryAcquire()) {
                  executor.execute(() -> runAction.accept(random));
                }
              } while (!Uninterruptibles.awaitUninterruptibly(stopRequest, interval));
              permits.acquireUninterruptibly(maxInFlightCount);
              record.addProbe(
                  Check.AUDIT_CLIENT_FINISHES, name, Probe.OK, requireNonNull(outcome.get()));
            }));
  }

  /** Starts no more actions, and waits for the running ones. */
  void stopActions() {
    stopRequest.countDown();
    loops.forEach(loop -> await(loop));
    executor.close();
  }
}
