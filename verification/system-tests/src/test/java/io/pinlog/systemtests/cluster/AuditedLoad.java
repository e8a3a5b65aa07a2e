package io.pinlog.systemtests.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.RequestExecutor;
import io.pinlog.client.DeployClient;
import io.pinlog.client.Futures;
import io.pinlog.client.PinlogClient;
import io.pinlog.local.cluster.Examples;
import io.pinlog.local.load.CounterWorkload;
import io.pinlog.local.load.LoadGenerator;
import io.pinlog.local.load.StoreHistoryReader;
import io.pinlog.local.load.Violations;
import java.time.Duration;

/** Signals counters in the background, and compares what was acknowledged with what is stored. */
public final class AuditedLoad implements AutoCloseable {
  private static final int STREAM_COUNT = 200;
  private static final int SIGNALS_PER_SECOND = 100;

  private final Violations violations = new Violations();
  private final RequestExecutor executor;
  private final LoadGenerator generator;

  public AuditedLoad(PinlogClient client, String keyPrefix) {
    executor = client.withTimeout(Duration.ofMinutes(2));
    generator =
        new LoadGenerator(new CounterWorkload(executor, keyPrefix, STREAM_COUNT, 1), 1, violations);
    writeRecords(STREAM_COUNT);
  }

  public static void deployCounter(PinlogClient client) {
    Futures.await(new DeployClient(client).deployRelease(Examples.getReleaseJar("counter-v1")));
  }

  /** Returns when the records, of about 512 bytes each, are acknowledged. */
  public void writeRecords(int recordCount) {
    generator.preloadStreams(_ -> recordCount / STREAM_COUNT);
    generator.startOpenLoop(SIGNALS_PER_SECOND);
  }

  public void assertNoViolations() {
    long acknowledgedCount = generator.auditHistories(new StoreHistoryReader(executor));
    assertThat(violations.getDescriptions()).isEmpty();
    assertThat(acknowledgedCount).isGreaterThan(STREAM_COUNT);
  }

  @Override
  public void close() {
    generator.close();
  }
}
