package io.pinlog.backup;

import static io.pinlog.client.Futures.await;

import io.pinlog.api.v1.BackupReply;
import io.pinlog.api.v1.BackupRequest;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.Request;
import io.pinlog.client.PinlogClient;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** Sends the backup requests of one command. Thread-safe; blocks. */
final class NodeRequests {
  /** A transfer takes seconds, after those of the node's other partitions. */
  static final Duration TRANSFER_TIMEOUT = Duration.ofMinutes(5);

  /** Bounds the pieces in this process's heap. */
  private static final int MAX_RELAY_COUNT = 8;

  final PinlogClient client;
  private final Consumer<String> progress;
  private final Semaphore relayPermits = new Semaphore(MAX_RELAY_COUNT);
  private final AtomicBoolean hasRelayed = new AtomicBoolean();

  NodeRequests(PinlogClient client, Consumer<String> progress) {
    this.client = client;
    this.progress = progress;
  }

  static long createId() {
    return new SecureRandom().nextLong(1, Long.MAX_VALUE);
  }

  BackupReply callLeader(GroupInfo partition, BackupRequest.Builder request, Duration timeout) {
    return await(client.execute(createRequest(partition, request), timeout)).getBackupReply();
  }

  /** Makes one attempt. */
  BackupReply callNode(String address, GroupInfo partition, BackupRequest.Builder request) {
    return await(client.executeOnNode(address, createRequest(partition, request), TRANSFER_TIMEOUT))
        .getBackupReply();
  }

  /** Tells the user, once, that data passes through this process. */
  void reportRelay(GroupInfo partition, String reason) {
    if (!hasRelayed.getAndSet(true)) {
      progress.accept(
          "This command relays data for a node of partition %d, which is slower, because: %s"
              .formatted(partition.getGroupId(), reason));
    }
  }

  /** Runs {@code transfer}, which may hold a piece if {@code isRelayed}. */
  <T, R> R limitRelays(boolean isRelayed, T input, Parallel.IoFunction<T, R> transfer)
      throws IOException {
    int permitCount = isRelayed ? 1 : 0;
    relayPermits.acquireUninterruptibly(permitCount);
    try {
      return transfer.apply(input);
    } finally {
      relayPermits.release(permitCount);
    }
  }

  private static Request createRequest(GroupInfo partition, BackupRequest.Builder request) {
    return Request.newBuilder()
        .setGroupId(partition.getGroupId())
        .setPartitionSlots(partition.getSlots())
        .setBackupRequest(request)
        .build();
  }
}
