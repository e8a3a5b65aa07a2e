package io.pinlog.raft;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The state that outlives a role, and the transitions between roles. */
final class RaftContext {
  private static final int MAX_WITHHELD_MESSAGES = 64;

  private record WithheldMessage(long peerId, Message message, long hardStateVersion) {}

  final long nodeId;
  final RaftOptions options;
  final RaftEnvironment environment;
  final RaftLog log;

  /** The last nonce seen from each peer. A round counts only incarnations known at its start. */
  final Map<Long, Long> peerNonces = new HashMap<>();

  final TokenHolder tokenHolder = new TokenHolder(this);
  final TokenWitness tokenWitness = new TokenWitness(this);

  long nonce;
  boolean recovering = true;

  /** Whether a recovering replica already counts toward a majority. */
  boolean verified;

  long appliedIndex;

  /** If positive, the state machine is unusable until a state at or after this index arrives. */
  long requiredStateIndex;

  private final Deque<WithheldMessage> withheldMessages = new ArrayDeque<>();
  private @Nullable RoleState roleState;
  private HardState hardState;
  private long hardStateVersion;
  private long syncingHardStateVersion;
  private long durableHardStateVersion;
  private long syncStartMs;
  private long lastSyncMs;

  RaftContext(
      long nodeId,
      RaftOptions options,
      RaftEnvironment environment,
      HardState hardState,
      LogMetadata metadata) {
    this.nodeId = nodeId;
    this.options = options;
    this.environment = environment;
    this.hardState = hardState;
    log = new RaftLog(metadata, environment);
    nonce = environment.getRandom().nextLong();
  }

  RoleState getRoleState() {
    return requireNonNull(roleState);
  }

  HardState getHardState() {
    return hardState;
  }

  long getTerm() {
    return hardState.term();
  }

  long getTimeMillis() {
    return environment.getTimeMillis();
  }

  Health getHealth() {
    if (log.getConfiguration().voters().isEmpty()) {
      return environment.hasHeldState() && environment.isHealthExtended()
          ? Health.LOST
          : Health.EMPTY;
    }
    if (!recovering) {
      return Health.HEALTHY;
    }
    return verified ? Health.VERIFIED : Health.RECOVERING;
  }

  boolean isOwnRecoveredEntry(Entry entry) {
    return entry.type() == EntryType.RECOVERED
        && Arrays.equals(entry.data(), encodeIncarnation(nodeId, nonce));
  }

  boolean isLeadershipAvoided() {
    return requiredStateIndex > 0 || environment.isLeadershipAvoided();
  }

  /**
   * A replica that avoids leadership still campaigns, later, because it may have the newest log.
   */
  long drawElectionTimeout() {
    int timeout = environment.getRandom().nextInt(options.minElectionMs(), options.maxElectionMs());
    return isLeadershipAvoided() ? timeout + options.minElectionMs() / 2L : timeout;
  }

  /**
   * Returns how long a write takes on a disk like this replica's: the sync in progress, and its
   * own. The limits keep a single or an old stall from delaying elections.
   */
  long estimateWriteMs() {
    boolean isRecent = getTimeMillis() - syncStartMs <= 4L * options.maxElectionMs();
    return isRecent ? 2 * Math.min(lastSyncMs, options.maxElectionMs()) : 0;
  }

  Follower becomeFollower() {
    Follower follower = new Follower(this);
    roleState = follower;
    return follower;
  }

  void becomeCandidate(boolean preVote) {
    if (!preVote) {
      saveHardState(new HardState(getTerm() + 1, nodeId, nonce));
    }
    Candidate candidate = new Candidate(this, preVote);
    roleState = candidate;
    candidate.startRound();
  }

  void becomeLeader() {
    Leader leader = new Leader(this);
    roleState = leader;
    environment.reportLeadershipEvent("elected in term " + getTerm());
    leader.startTerm();
  }

  void saveHardState(HardState newHardState) {
    if (!newHardState.equals(hardState)) {
      hardState = newHardState;
      hardStateVersion++;
      environment.saveHardState(hardState);
    }
  }

  boolean isHardStateDurable() {
    return durableHardStateVersion == hardStateVersion;
  }

  /** Sends a message as soon as the current term and vote are durable. */
  void sendMessage(long peerId, long round, Message.Body body) {
    Message message = new Message(getTerm(), nonce, getHealth(), round, body);
    if (isHardStateDurable()) {
      environment.sendMessage(peerId, message);
      return;
    }
    if (withheldMessages.size() == MAX_WITHHELD_MESSAGES) {
      withheldMessages.removeFirst();
    }
    withheldMessages.add(new WithheldMessage(peerId, message, hardStateVersion));
  }

  void beginSync() {
    syncStartMs = getTimeMillis();
    syncingHardStateVersion = hardStateVersion;
    log.beginSync();
  }

  void completeSync() {
    lastSyncMs = getTimeMillis() - syncStartMs;
    durableHardStateVersion = syncingHardStateVersion;
    log.completeSync();
    while (!withheldMessages.isEmpty()
        && withheldMessages.getFirst().hardStateVersion() <= durableHardStateVersion) {
      WithheldMessage withheld = withheldMessages.removeFirst();
      environment.sendMessage(withheld.peerId(), withheld.message());
    }
  }

  /** Returns the payload of the {@code Recovered} entry for one incarnation. */
  static byte[] encodeIncarnation(long nodeId, long nonce) {
    return ByteBuffer.allocate(2 * Long.BYTES).putLong(nodeId).putLong(nonce).array();
  }
}
