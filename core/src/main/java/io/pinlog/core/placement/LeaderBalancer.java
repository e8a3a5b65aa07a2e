package io.pinlog.core.placement;

import java.util.HashMap;
import java.util.Map;

/**
 * Decides when a leader returns a group to its preferred leader. Not thread-safe.
 *
 * <p>The preferred leader is fixed in the map, so nodes never compete for a group. It must stay
 * eligible for a delay first, which doubles with each recent transfer of that group, so an unstable
 * node causes ever fewer handoffs.
 */
public final class LeaderBalancer {
  private static final long INITIAL_DELAY_MILLIS = 500;
  private static final long MAX_DELAY_MILLIS = 16_000;

  /** The delay is reset after this long without a transfer. */
  private static final long RESET_MILLIS = 60_000;

  private static final long MAX_PACING_INTERVAL_MILLIS = 2_000;

  /** In a saturated cluster every node has a backlog, and leaders must still be balanced. */
  private static final long MAX_BACKLOG_DELAY_MILLIS = 20_000;

  private static final long MIN_PACING_INTERVAL_MILLIS = 1_500;
  private static final long MIN_BUSY_COMMANDS_PER_SECOND = 5;

  private record Backoff(long transferMillis, long delayMillis) {}

  private final Map<Integer, Long> eligibleSinceMillis = new HashMap<>();
  private final Map<Integer, Long> caughtUpSinceMillis = new HashMap<>();
  private final Map<Integer, Long> backloggedSinceMillis = new HashMap<>();
  private final Map<Integer, Backoff> backoffs = new HashMap<>();

  /**
   * Returns an additional delay that makes busy groups return one at a time, because a node with
   * cold code and caches cannot absorb its whole load at once. Each group adds one millisecond for
   * each of its commands per second, and at least the time in which one core compiles the code of a
   * leader.
   *
   * @param groupRank the group's position, from 1, among those with the same preferred leader
   */
  public static long computePacingMillis(long groupRank, long groupCommandsPerSecond) {
    return groupCommandsPerSecond < MIN_BUSY_COMMANDS_PER_SECOND
        ? 0
        : groupRank
            * Math.clamp(
                groupCommandsPerSecond, MIN_PACING_INTERVAL_MILLIS, MAX_PACING_INTERVAL_MILLIS);
  }

  /**
   * Records one observation of a group, and returns whether to transfer its leadership now.
   *
   * @param eligible whether this node leads the group while its preferred leader is eligible
   * @param caughtUp whether the preferred leader could take over without delaying commands
   * @param backlogged whether the preferred leader has queued requests or unapplied entries
   * @param pacingMillis see {@link #computePacingMillis}
   */
  public boolean pollTransfer(
      int groupId,
      boolean eligible,
      boolean caughtUp,
      boolean backlogged,
      long pacingMillis,
      long nowMillis) {
    if (!eligible) {
      resetObservations(groupId);
      return false;
    }
    long eligibleMillis = nowMillis - eligibleSinceMillis.computeIfAbsent(groupId, _ -> nowMillis);
    if (backlogged
        && caughtUp
        && nowMillis - backloggedSinceMillis.computeIfAbsent(groupId, _ -> nowMillis)
            < MAX_BACKLOG_DELAY_MILLIS) {
      caughtUpSinceMillis.remove(groupId);
      return false;
    }
    // A paused node still appears eligible, so pacing starts when it first catches up.
    boolean due =
        caughtUp
            && nowMillis - caughtUpSinceMillis.computeIfAbsent(groupId, _ -> nowMillis)
                >= pacingMillis;
    Backoff backoff = backoffs.get(groupId);
    long delayMillis =
        backoff == null || nowMillis - backoff.transferMillis() > RESET_MILLIS
            ? INITIAL_DELAY_MILLIS
            : backoff.delayMillis();
    if (eligibleMillis < delayMillis || !due) {
      return false;
    }
    resetObservations(groupId);
    backoffs.put(groupId, new Backoff(nowMillis, Math.min(2 * delayMillis, MAX_DELAY_MILLIS)));
    return true;
  }

  private void resetObservations(int groupId) {
    eligibleSinceMillis.remove(groupId);
    caughtUpSinceMillis.remove(groupId);
    backloggedSinceMillis.remove(groupId);
  }
}
