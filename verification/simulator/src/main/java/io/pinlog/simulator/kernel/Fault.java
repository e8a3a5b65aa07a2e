package io.pinlog.simulator.kernel;

/** The faults that {@code FaultInjector} schedules. */
public enum Fault {
  /** Frames are lost, duplicated, delayed for seconds and reordered. */
  UNRELIABLE_NETWORK,
  PARTITION,
  ONE_WAY_PARTITION,
  /** A node's frames are withheld, and all arrive much later. */
  LINK_STALL,
  /** A node's transport reports back-pressure. */
  CONGESTION,
  /** Some peers are told that a node is down, whether or not it is. */
  PEER_DOWN_REPORT,
  PAUSE,
  CLOCK_JUMP,
  /** The process ends, and its unsynced writes stay in the page cache. */
  KILL,
  /** The machine loses power, which drops or tears unsynced writes. */
  CRASH,
  CRASH_ALL,
  /** The process stores its restart tokens before it ends. */
  GRACEFUL_RESTART,
  /** A node runs after a graceful restart, and is then restored to the time of that stop. */
  REUSED_RESTART_TOKEN,
  /** A node's log loses its end after a graceful stop, while its restart tokens survive. */
  RESTART_TOKEN_WITH_OLD_LOG,
  SLOW_DISK,
  SLOW_STATE_MACHINE,
  FAILED_FSYNC,
  FULL_DISK,
  OLD_DISK,
  EMPTY_DISK,
  LOG_BIT_FLIP,
  /** A read, a merge, a transfer, a restart or a scrub finds the damage. */
  STORE_BIT_FLIP,
  /** The next operation on a state machine finds corruption. */
  STATE_CORRUPTION,
  /** A state machine is empty after a restart, while its log survives. */
  STATE_LOSS,
  /** The log and all stores are deleted, while the node keeps its ID and its map. */
  LOG_AND_STATE_LOSS,
  /** Nodes restart on a newer build, one may roll back, and the upgrade is finalized. */
  UPGRADE,
  MEMBERSHIP_CHANGE,
  SPLIT,
  LEADERSHIP_TRANSFER,
  LEADERSHIP_AVOIDANCE
}
