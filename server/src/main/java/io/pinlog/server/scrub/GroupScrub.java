package io.pinlog.server.scrub;

import io.pinlog.api.FeatureLevels;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.ScrubProgress;
import io.pinlog.api.v1.ScrubReport;
import io.pinlog.api.v1.ScrubVerdict;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.core.GroupStateMachine;
import io.pinlog.server.scrub.ScrubHost.ScrubbedReplica;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A leader's scrub of all voters of one group, one range of slots at a time. Each part has its own
 * marker, so no replica keeps old runs for long, and another leader can continue.
 */
final class GroupScrub {
  /** The total wait for replicas that are being repaired. They then count as not verified. */
  private static final Duration REPAIR_TIMEOUT = Duration.ofMinutes(30);

  private static final long RETRY_DELAY_MS = 1_000;

  /** About a minute at the default rate. */
  private final long partBytes =
      ScrubService.getPositiveSetting("pinlog.scrub.partBytes", 1L << 30);

  private final ScrubHost host;
  private final ScrubbedReplica target;
  private final ScrubThrottle throttle;
  private long remainingWaitNanos = REPAIR_TIMEOUT.toNanos();

  GroupScrub(ScrubHost host, ScrubbedReplica target, ScrubThrottle throttle) {
    this.host = host;
    this.target = target;
    this.throttle = throttle;
  }

  /** Blocks. Throws {@link PinlogException} if a marker cannot be committed. */
  ScrubReport scrubGroup(long scrubId, int firstSlot) {
    ScrubReport.Builder total = ScrubReport.newBuilder();
    ScrubProgress.Builder progress =
        ScrubProgress.newBuilder().setScrubId(scrubId).setNextSlot(firstSlot);
    Map<Long, ScrubVerdict> unrepaired = new HashMap<>();
    for (int slot = firstSlot; slot < Slots.COUNT; ) {
      SlotRange slots = selectPart(slot);
      PartScrub part = compareReplicas(slots);
      // A new leader repeats the first part with a finding, so that its report has it too.
      if (part.isClean() && progress.getNextSlot() == slot) {
        progress.setNextSlot(slots.getEnd());
      }
      slot = slots.getEnd();
      ScrubReport report =
          part.sendVerdicts(slot < Slots.COUNT ? progress.build() : null, unrepaired);
      long scrubbedBytes = total.getScrubbedBytes() + report.getScrubbedBytes();
      total.clearHash().mergeFrom(report).setScrubbedBytes(scrubbedBytes);
    }
    total.setSlots(target.stateMachine().getSlots());
    List<String> unverified = total.getUnverifiedReplicasList().stream().distinct().toList();
    return total.clearUnverifiedReplicas().addAllUnverifiedReplicas(unverified).build();
  }

  /** The last part ends at the slot count. */
  private SlotRange selectPart(int firstSlot) {
    GroupStateMachine stateMachine = target.stateMachine();
    SlotRange slots = stateMachine.getSlots();
    long partCount = Math.ceilDiv(stateMachine.estimateStoredBytes(), partBytes);
    // A replica of release 0.3.0 always hashes its whole state.
    if (partCount <= 1 || host.getFeatureLevel() < FeatureLevels.FOURTH_LEVEL) {
      return Slots.createRange(firstSlot, Slots.COUNT);
    }
    int end =
        Math.max(firstSlot, slots.getStart())
            + (int) Math.max(1, Slots.countSlots(slots) / partCount);
    return Slots.createRange(firstSlot, end < slots.getEnd() ? end : Slots.COUNT);
  }

  private PartScrub compareReplicas(SlotRange slots) {
    while (true) {
      long startNanos = System.nanoTime();
      PartScrub part = new PartScrub(host, target.replica(), throttle);
      if (part.compareReplicas(slots, /* awaitsRepairs= */ remainingWaitNanos > 0)) {
        return part;
      }
      throttle.sleepUnlessCancelled(RETRY_DELAY_MS);
      remainingWaitNanos -= System.nanoTime() - startNanos;
    }
  }
}
