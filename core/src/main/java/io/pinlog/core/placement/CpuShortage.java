package io.pinlog.core.placement;

/**
 * The parts of one sampling interval in which a node could not use its cores. Neither includes the
 * CPU time of its store and its worker, so its own load raises neither. No stall spans two
 * intervals.
 *
 * @param stalledPercent its event loop did not run, and not for other threads: as in a stopped
 *     process, a throttled container or a descheduled virtual machine
 * @param foreignPercent the hypervisor had the cores, or other processes at the default priority
 * @param idlePercent nothing ran on the cores, which is no shortage
 */
public record CpuShortage(int stalledPercent, int foreignPercent, int idlePercent) {
  public static final CpuShortage NONE = new CpuShortage(0, 0, 0);
}
