package io.pinlog.worker.outcome;

import com.google.protobuf.ByteString;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.StoreCommand;
import io.pinlog.api.v1.SweepOutcomesRequest;
import io.pinlog.client.Futures;
import io.pinlog.worker.environment.WorkerEnvironment;
import io.pinlog.worker.ownership.OwnedPartition;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Removes a partition's expired refusals, and the outcomes that deletions have left. Blocks. */
public record OutcomeSweeper(RequestExecutor executor, SlotRange slots) {
  private static final Logger LOG = LoggerFactory.getLogger(OutcomeSweeper.class);

  /** Shorter than the interval, because leaderships may change more often than that. */
  private static final Duration INITIAL_DELAY = Duration.ofMinutes(10);

  private static final Duration INTERVAL = Duration.ofHours(6);
  private static final Duration PAGE_DELAY = Duration.ofMillis(20);

  /** Sweeps periodically, until {@code partition} is revoked. */
  public static void startSweeping(OwnedPartition partition, RequestExecutor executor) {
    partition.startThread(
        () -> new OutcomeSweeper(executor, partition.getSlots()).runSweeps(partition));
  }

  /** Expires nothing, so it needs no clock. */
  void removeOutcomesOfDeletedStreams() {
    ByteString cursor = ByteString.EMPTY;
    do {
      cursor = sweepPage(0, cursor);
    } while (!cursor.isEmpty());
  }

  private void runSweeps(OwnedPartition partition) throws InterruptedException {
    WorkerEnvironment environment = partition.getEnvironment();
    ByteString cursor = ByteString.EMPTY;
    for (Duration delay = INITIAL_DELAY; !partition.isRevoked(); ) {
      environment.sleepFor(delay);
      delay = INITIAL_DELAY;
      if (partition.getFeatureLevel() >= FeatureLevels.FOURTH_LEVEL
          && !environment.isTimeDisputed()) {
        try {
          cursor = sweepPage(environment.getTimeMs(), cursor);
          delay = cursor.isEmpty() ? INTERVAL : PAGE_DELAY;
        } catch (PinlogException | OutOfMemoryError e) {
          LOG.debug("Cannot sweep the outcomes of partition {}", partition.getGroupId(), e);
        }
      }
    }
  }

  private ByteString sweepPage(long timeMs, ByteString cursor) {
    var sweep = SweepOutcomesRequest.newBuilder().setTimeMs(timeMs).setCursor(cursor);
    Request request =
        Request.newBuilder()
            .setSlot(slots.getStart())
            .setPartitionSlots(slots)
            .setStoreCommand(StoreCommand.newBuilder().setSweepOutcomes(sweep))
            .build();
    return Futures.await(executor.execute(request)).getStore().getSweepCursor();
  }
}
