package io.pinlog.server.release;

import static java.util.stream.Collectors.toUnmodifiableSet;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.pinlog.api.Deployments;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.v1.ApplicationState;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.MetadataEntry;
import io.pinlog.client.Futures;
import io.pinlog.client.internal.MetadataClient;
import io.pinlog.server.cluster.ClusterNode;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches every retained JAR after a start, and whenever the node gains a replica, because the node
 * may replace one that holds the last copy. Thread-safe, but one thread runs the fetches.
 */
final class RetainedReleases {
  private static final Logger LOG = LoggerFactory.getLogger(RetainedReleases.class);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(3);

  private final ClusterNode node;
  private final MetadataClient metadata;
  private final Function<ByteString, CompletableFuture<Boolean>> fetcher;
  private volatile Set<Integer> fetchedGroupIds = Set.of();
  private volatile Set<String> awaitedSources = Set.of();
  private long retryNanos = System.nanoTime();

  RetainedReleases(
      ClusterNode node,
      MetadataClient metadata,
      Function<ByteString, CompletableFuture<Boolean>> fetcher) {
    this.node = node;
    this.metadata = metadata;
    this.fetcher = fetcher;
  }

  boolean isFetching() {
    return !fetchedGroupIds.containsAll(node.getHostedGroupIds());
  }

  /** Returns the members whose silence alone has made the last attempt fail. */
  Set<String> getAwaitedSources() {
    return awaitedSources;
  }

  /** Blocks, and returns the releases that serve, or that a rollback or a replay may need. */
  Set<ByteString> listReleases() throws InvalidProtocolBufferException {
    Set<ByteString> releases = new HashSet<>();
    for (MetadataEntry entry :
        Futures.await(metadata.listEntries(Protocol.APPLICATION_STATE_KEY_PREFIX))) {
      releases.addAll(Deployments.getStoredReleases(ApplicationState.parseFrom(entry.getValue())));
    }
    return releases;
  }

  /** Blocks. A later call repeats a failed attempt. */
  void fetchIfDue() {
    Set<Integer> groupIds = node.getHostedGroupIds();
    try {
      if (!fetchedGroupIds.containsAll(groupIds)) {
        if (System.nanoTime() - retryNanos < 0 || !knowsLeader()) {
          return;
        }
        awaitedSources =
            listReleases().stream().map(fetcher).toList().stream()
                .flatMap(fetch -> awaitFetch(fetch).stream())
                .collect(toUnmodifiableSet());
        if (!awaitedSources.isEmpty()) {
          scheduleRetry("only the silent nodes " + awaitedSources + " may have a missing JAR");
          return;
        }
      }
      awaitedSources = Set.of();
      fetchedGroupIds = groupIds;
    } catch (InvalidProtocolBufferException | RuntimeException e) {
      awaitedSources = Set.of();
      scheduleRetry(String.valueOf(e.getMessage()));
    }
  }

  private void scheduleRetry(String reason) {
    retryNanos = System.nanoTime() + RETRY_DELAY.toNanos();
    LOG.info("Cannot fetch the retained releases yet: {}", reason);
  }

  private boolean knowsLeader() {
    return node.getNodeStatus().getReplicasList().stream()
        .anyMatch(replica -> replica.getLeaderNodeId() != 0);
  }

  /**
   * Returns the silent members, if only they may have the JAR. Waiting cannot bring back a JAR that
   * every node reports as missing.
   */
  private static Set<String> awaitFetch(CompletableFuture<Boolean> fetch) {
    try {
      Futures.await(fetch);
      return Set.of();
    } catch (PinlogException e) {
      Set<String> silentAddresses = UnansweredSearch.findSilentAddresses(e);
      if (e.getCode() == ErrorCode.NOT_FOUND) {
        LOG.warn("{}", e.getMessage());
      } else if (silentAddresses.isEmpty()) {
        throw e;
      }
      return silentAddresses;
    }
  }
}
