package io.pinlog.server.cluster;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.InvalidProtocolBufferException;
import io.pinlog.api.v1.RestartFile;
import io.pinlog.api.v1.StoredRestartToken;
import io.pinlog.core.replica.CorruptDataException;
import io.pinlog.core.replica.host.ReplicaHost;
import io.pinlog.raft.HardState;
import io.pinlog.raft.RestartToken;
import io.pinlog.server.threads.NodeThreads;
import io.pinlog.storage.wal.ChecksummedFile;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries the {@link RestartToken}s of a graceful stop to the next start. A missing, damaged or
 * outdated file is safe: the replicas then recover as after a crash.
 */
record RestartTokens(ChecksummedFile file, ReplicaHost host, NodeThreads threads) {
  private static final Logger LOG = LoggerFactory.getLogger(RestartTokens.class);

  /** Covers the election that a replica waits for if it stops soon after its start. */
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(4);

  private static final Duration REQUEST_INTERVAL = Duration.ofMillis(10);

  /** A write to a full disk is repeated until it succeeds, which must not prevent the stop. */
  private static final Duration SAVE_TIMEOUT = Duration.ofSeconds(3);

  /** Must precede the opening of the replicas. */
  void loadTokens() {
    Map<Integer, RestartToken> tokens = new HashMap<>();
    try {
      byte[] content = file.loadContent();
      if (content != null) {
        RestartFile.parseFrom(content)
            .getTokensList()
            .forEach(token -> tokens.put(token.getGroupId(), decodeToken(token)));
      }
    } catch (CorruptDataException | UncheckedIOException | InvalidProtocolBufferException e) {
      LOG.warn("Ignoring the restart tokens: {}", e.getMessage());
    }
    threads.runOnLoop(() -> host.setRestartTokens(tokens));
  }

  /** Blocks, and closes each replica that has obtained a token. */
  void saveTokens() {
    long deadlineNanos = System.nanoTime() + REQUEST_TIMEOUT.toNanos();
    while (threads.callOnLoop(host::requestRestartTokens)
        && System.nanoTime() - deadlineNanos < 0) {
      Uninterruptibles.sleepUninterruptibly(REQUEST_INTERVAL);
    }
    RestartFile.Builder content = RestartFile.newBuilder();
    threads
        .callOnLoop(host::sealReplicas)
        .forEach((groupId, token) -> content.addTokens(encodeToken(groupId, token)));
    if (content.getTokensCount() > 0) {
      Uninterruptibles.joinUninterruptibly(
          Thread.ofVirtual().start(() -> writeFile(content.build())), SAVE_TIMEOUT);
    }
  }

  private void writeFile(RestartFile content) {
    try {
      file.saveContent(content.toByteArray());
      LOG.info("Stored the restart tokens of {} groups", content.getTokensCount());
    } catch (UncheckedIOException e) {
      LOG.warn("Cannot store the restart tokens: {}", e.getMessage());
    }
  }

  private static StoredRestartToken encodeToken(int groupId, RestartToken token) {
    return StoredRestartToken.newBuilder()
        .setGroupId(groupId)
        .setWitnessNodeId(token.witnessId())
        .setValue(token.value())
        .setTerm(token.hardState().term())
        .setVotedForNodeId(token.hardState().votedFor())
        .setVotedForNonce(token.hardState().votedForNonce())
        .setLogIndex(token.logIndex())
        .setLogTerm(token.logTerm())
        .build();
  }

  private static RestartToken decodeToken(StoredRestartToken token) {
    return new RestartToken(
        token.getWitnessNodeId(),
        token.getValue(),
        new HardState(token.getTerm(), token.getVotedForNodeId(), token.getVotedForNonce()),
        token.getLogIndex(),
        token.getLogTerm());
  }
}
