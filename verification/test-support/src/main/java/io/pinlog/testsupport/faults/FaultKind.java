package io.pinlog.testsupport.faults;

/**
 * The faults that {@link FaultInjector} injects. Only {@link #LATENT_CORRUPTION} damages two disks
 * at a time.
 */
public enum FaultKind {
  /** SIGKILL of a store and its worker. */
  KILL_NODE,
  KILL_STORE,
  KILL_WORKER,
  /** SIGSTOP of a store and its worker. */
  PAUSE_NODE,
  PAUSE_STORE,
  PAUSE_WORKER,
  /** A node exchanges nothing with peers or clients. */
  PARTITION_NODE,
  /** A node exchanges nothing with its peers, but clients still reach it. */
  PARTITION_PEERS,
  /** A node receives nothing from its peers. */
  PARTITION_INBOUND,
  /** A node's peers receive nothing from it. */
  PARTITION_OUTBOUND,
  /** Two nodes exchange nothing, and both reach all others. */
  PARTITION_LINK,
  /** Random one-way partitions that change faster than elections complete. */
  PARTITION_FLAPPING,
  /** A partition's nodes restart gracefully on the next build, one by one, and then roll back. */
  ROLLING_UPGRADE,
  WIPE_DISK,
  /** A wiped node is killed again while it receives its replicas. */
  KILL_DURING_REPAIR,
  /** A node restarts from an old copy of its data directory. */
  RESTORE_DISK,
  CORRUPT_DISK,
  /** The only running replicas of a partition are a restored one and one that missed writes. */
  RESTORE_WITH_LAGGING_PEER,
  /** SIGKILL of every process. Unsynced writes survive in the page cache. */
  POWER_OFF,
  POWER_OFF_WITH_CORRUPTION,
  /** SIGKILL of a majority of the metadata group, and then of a surviving leader's worker. */
  METADATA_LOSS,
  /** The leader's node is drained for a few seconds, and rebalancing then refills it. */
  MOVE_REPLICAS,
  /** SIGKILL of a random node while replicas move. */
  KILL_DURING_MOVE,
  /** An online split of the target partition. */
  SPLIT,
  /** SIGKILL of the leader's node shortly after a split is requested. */
  KILL_DURING_SPLIT,
  /** A node is paused for most of the time, but never for an election timeout. */
  SLOW_NODE,
  /** Each fsync of a node is delayed. */
  SLOW_DISK,
  /** Everything that a node sends or receives is delayed. */
  SLOW_LINKS,
  /** One direction between two nodes is blocked. */
  ONE_WAY_LINK,
  /** A node loses and regains its peers about once a second. */
  FLAPPING_LINKS,
  /**
   * A partition's nodes restart gracefully, one by one, with new IP addresses under their names.
   */
  NEW_IP_ADDRESS,
  /** A node restarts gracefully while another is down. */
  RESTART_WITH_NODE_DOWN,
  /** A node is wiped, and the store from which it is rebuilt has an unread corrupt block. */
  LATENT_CORRUPTION,
  /** Each write of a node fails with {@code ENOSPC}. */
  FULL_DISK,
  /** {@link #PARTITION_PEERS} for longer than a node may leave its subscribers without an error. */
  PARTITION_PEERS_LONG;

  boolean killsStores() {
    return this != KILL_WORKER
        && this != SPLIT
        && this != FULL_DISK
        && this != MOVE_REPLICAS
        && !isLinkFault()
        && !name().startsWith("SLOW_")
        && !name().startsWith("PAUSE_")
        && !name().startsWith("PARTITION_");
  }

  /** Returns whether the cluster must advertise the addresses of a {@link ProxyNetwork}. */
  public boolean needsProxies() {
    return name().startsWith("PARTITION_")
        || isLinkFault()
        || this == RESTORE_WITH_LAGGING_PEER
        || this == NEW_IP_ADDRESS;
  }

  /** Returns whether the nodes must have the library of {@link DiskFault}. */
  boolean needsDiskLibrary() {
    return this == SLOW_DISK || this == FULL_DISK;
  }

  private boolean isLinkFault() {
    return this == SLOW_LINKS || this == ONE_WAY_LINK || this == FLAPPING_LINKS;
  }
}
