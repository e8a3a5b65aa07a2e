package io.pinlog.server.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.pinlog.api.v1.UploadRequest;
import io.pinlog.objectstore.ObjectStores;
import io.pinlog.server.backup.LocationProbes.Result;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A probe blocks until the test gives its result, so a request that waits for one never ends. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LocationProbesTest {
  private static final Result FAILURE = new Result(null, "connect timed out");
  private static final UploadRequest UPLOAD =
      UploadRequest.newBuilder().setUrl("s3://bucket").setProbeName("first").build();

  private final BlockingQueue<Result> results = new LinkedBlockingQueue<>();
  private final AtomicInteger probeCount = new AtomicInteger();
  @TempDir Path directory;

  @Test
  void requestsSkipTheProbeFromASlowFailureUntilASuccess() {
    LocationProbes probes = createProbes(Duration.ZERO);
    results.add(FAILURE);

    for (int index = 0; index < 10; index++) {
      assertThat(probes.probeLocation(UPLOAD)).isEqualTo(FAILURE);
    }
    assertThat(probeCount).hasValueLessThanOrEqualTo(2);

    results.add(createSuccess());
    while (probes.probeLocation(UPLOAD).equals(FAILURE)) {
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1));
    }
  }

  @Test
  void requestDoesNotOutwaitTheTimeoutOnAnOpenConnection() {
    LocationProbes probes = createProbes(Duration.ofMillis(10));
    results.add(createSuccess());
    assertThat(probes.probeLocation(UPLOAD).store()).isNotNull();

    assertThat(probes.probeLocation(UPLOAD).relayReason()).contains("did not answer");
    assertThat(probes.probeLocation(UPLOAD).relayReason()).contains("did not answer");

    assertThat(probeCount).hasValue(2);
    results.add(FAILURE);
  }

  @Test
  void fastFailureIsNotRemembered() {
    LocationProbes probes = createProbes(Duration.ofHours(1));
    results.add(FAILURE);
    results.add(createSuccess());

    assertThat(probes.probeLocation(UPLOAD)).isEqualTo(FAILURE);
    assertThat(probes.probeLocation(UPLOAD).store()).isNotNull();
  }

  @Test
  void failureIsNotRememberedForAnotherCommand() {
    LocationProbes probes = createProbes(Duration.ZERO);
    results.add(FAILURE);
    results.add(createSuccess());

    assertThat(probes.probeLocation(UPLOAD)).isEqualTo(FAILURE);
    assertThat(probes.probeLocation(UPLOAD.toBuilder().setProbeName("second").build()).store())
        .isNotNull();
  }

  @Test
  void stalledWriteIsRelayedOnceAProbeFails() {
    LocationProbes probes = createProbes(Duration.ofMillis(10));
    results.add(createSuccess());
    results.add(FAILURE);

    assertThat(probes.awaitWrite(UPLOAD, CompletableFuture.completedFuture(""))).isEmpty();
    assertThat(probeCount).hasValue(0);
    assertThat(probes.awaitWrite(UPLOAD, new CompletableFuture<>())).isNotEmpty();
    assertThat(probeCount).hasValue(2);
  }

  private Result createSuccess() {
    return new Result(ObjectStores.openStore(directory.toUri().toString(), Map.of()), "");
  }

  private LocationProbes createProbes(Duration timeout) {
    return new LocationProbes(
        _ -> Uninterruptibles.takeUninterruptibly(results),
        task -> {
          probeCount.incrementAndGet();
          Thread.startVirtualThread(task);
        },
        timeout);
  }
}
