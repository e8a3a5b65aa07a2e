package io.pinlog.benchmarks.upgrade;

import io.pinlog.api.RequestExecutor;
import io.pinlog.client.PinlogClient;
import io.pinlog.local.load.CounterWorkload;
import io.pinlog.local.load.LoadGenerator;
import io.pinlog.local.load.StoreHistoryReader;
import io.pinlog.local.load.Violations;
import java.time.Duration;
import java.util.stream.IntStream;
import picocli.CommandLine.Option;

/** The audited load of one process: counter workflows, and a {@link StaleOwner} of some of them. */
final class UpgradeLoad {
  /** Longer than any fault and its recovery, so a request that still fails is a violation. */
  static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(150);

  enum Distribution {
    ZIPF,
    UNIFORM
  }

  /** The options that the scenario and its shards share. */
  static final class Options {
    @Option(names = "--streams", description = "Open workflows, in all shards together.")
    int streamCount = 100_000;

    @Option(names = "--rate", description = "Steps per second, in all shards together.")
    int rate = 3_000;

    @Option(
        names = "--probed-streams",
        description = "Streams per process with a stale owner. Use 0 for a secured cluster.")
    int probedStreamCount = 1_000;

    @Option(
        names = "--distribution",
        description = "Of the steps over the streams: ZIPF or UNIFORM.")
    Distribution distribution = Distribution.ZIPF;

    @Option(names = "--history", description = "The records of each stream before the load.")
    int initialRecordCount = 1;

    @Option(names = "--long-history", description = "The further records of one stream in 100.")
    int longRecordCount = 19;
  }

  private final PinlogClient client;
  private final LoadGenerator generator;
  private final StaleOwner staleOwner;

  /** Creates {@code streamCount} workflows, of which one in 100 starts with a longer history. */
  UpgradeLoad(
      PinlogClient client,
      RequestExecutor stepExecutor,
      String keyPrefix,
      int streamCount,
      Options options,
      long seed,
      Violations violations) {
    this.client = client;
    CounterWorkload workload = new CounterWorkload(stepExecutor, keyPrefix, streamCount, seed);
    generator = new LoadGenerator(workload, seed, violations);
    if (options.distribution == Distribution.UNIFORM) {
      generator.disableSkew();
    }
    generator.preloadStreams(
        index -> options.initialRecordCount + (index % 100 == 99 ? options.longRecordCount : 0));
    // The least busy streams, whose position rarely changes during a probe.
    staleOwner =
        new StaleOwner(
            client,
            IntStream.range(Math.max(0, streamCount - options.probedStreamCount), streamCount)
                .mapToObj(workload::getStreamId)
                .toList(),
            violations);
  }

  LoadGenerator getGenerator() {
    return generator;
  }

  /** Waits for the writes in flight, and returns how many of the stale owner's were refused. */
  long stopLoad() {
    generator.stopLoad();
    staleOwner.close();
    return staleOwner.getRefusedCount();
  }

  /** Checks every record of this load's streams, and returns the count of acknowledged writes. */
  long auditHistories() {
    return generator.auditHistories(new StoreHistoryReader(client));
  }
}
