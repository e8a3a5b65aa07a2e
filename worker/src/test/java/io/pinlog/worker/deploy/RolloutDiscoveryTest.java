package io.pinlog.worker.deploy;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.pinlog.api.Protocol;
import io.pinlog.api.v1.MetadataEntry;
import io.pinlog.api.v1.MetadataQuery;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.worker.deploy.plan.RolloutTransitions;
import io.pinlog.worker.environment.SystemEnvironment;
import io.pinlog.worker.environment.WorkerEnvironment;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** A coordinator whose discovery loop continues only when the test ends its delay. */
class RolloutDiscoveryTest {
  private final List<MetadataEntry> states = new CopyOnWriteArrayList<>();
  private final BlockingQueue<String> readKeys = new LinkedBlockingQueue<>();
  private final BlockingQueue<Duration> delays = new LinkedBlockingQueue<>();
  private final Semaphore iterationPermits = new Semaphore(0);

  @Test
  void restoredApplicationsGetTheirDriversAfterAShortDelay() throws InterruptedException {
    RolloutCoordinator coordinator = createCoordinator();
    try (coordinator) {
      assertThat(takeItem(delays)).hasSeconds(1);
      assertThat(runIteration()).hasSeconds(1);

      String firstKey = restoreState("first");
      assertThat(runIteration()).hasSeconds(2);
      awaitRead(firstKey);
      String secondKey = restoreState("second");
      assertThat(runIteration()).hasSeconds(4);
      awaitRead(secondKey);

      for (int seconds : List.of(8, 16, 32, 60, 60)) {
        assertThat(runIteration()).hasSeconds(seconds);
      }
    }
  }

  @Test
  void newLeaderOfExistingApplicationsListsThemOnceAMinute() throws InterruptedException {
    String key = restoreState("first");
    RolloutCoordinator coordinator = createCoordinator();
    try (coordinator) {
      assertThat(takeItem(delays)).hasMinutes(1);
      awaitRead(key);
    }
  }

  private RolloutCoordinator createCoordinator() {
    WorkerEnvironment system = new SystemEnvironment();
    WorkerEnvironment environment =
        Reflection.newProxy(
            WorkerEnvironment.class,
            (_, method, arguments) -> {
              if (!method.getName().equals("awaitCompletion")) {
                return method.invoke(system, arguments);
              }
              Duration delay = (Duration) requireNonNull(arguments)[1];
              if (!Thread.currentThread().getName().equals("rollout-discovery")) {
                return system.awaitCompletion((CompletableFuture<?>) arguments[0], delay);
              }
              delays.add(delay);
              iterationPermits.acquire();
              return false;
            });
    ApplicationRepository repository = new ApplicationRepository(this::executeRequest);
    return new RolloutCoordinator(
        environment,
        this::executeRequest,
        repository,
        new ManifestCatalog(
            repository,
            release -> {
              throw new AssertionError("Expected no use of a release, found " + release);
            }));
  }

  /** Returns the key of the state. */
  private String restoreState(String application) {
    String key = Protocol.APPLICATION_STATE_KEY_PREFIX + application;
    states.add(
        MetadataEntry.newBuilder()
            .setKey(key)
            .setValue(RolloutTransitions.createInitialState(application).toByteString())
            .build());
    return key;
  }

  /** Returns the delay after the iteration. */
  private Duration runIteration() throws InterruptedException {
    iterationPermits.release();
    return takeItem(delays);
  }

  /** Only an application's drivers read its state by key. */
  private void awaitRead(String key) throws InterruptedException {
    String readKey;
    do {
      readKey = takeItem(readKeys);
    } while (!readKey.equals(key));
  }

  private static <T> T takeItem(BlockingQueue<T> queue) throws InterruptedException {
    return requireNonNull(queue.poll(1, TimeUnit.MINUTES));
  }

  /** Answers only listings of the states, so every other loop waits in its first request. */
  private CompletableFuture<Response> executeRequest(Request request) {
    MetadataQuery query = request.getMetadataQuery();
    if (!query.getKeyPrefix().equals(Protocol.APPLICATION_STATE_KEY_PREFIX)) {
      readKeys.add(query.getKey());
      return new CompletableFuture<>();
    }
    Response.Builder response = Response.newBuilder();
    response.getMetadataBuilder().addAllEntries(states);
    return CompletableFuture.completedFuture(response.build());
  }
}
