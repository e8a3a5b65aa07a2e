package io.pinlog.server.backup;

import com.google.common.base.Stopwatch;
import com.google.protobuf.InvalidProtocolBufferException;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.Protocol;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.BackupQuery;
import io.pinlog.api.v1.BackupResponse;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.MetadataCommand;
import io.pinlog.api.v1.MetadataEntry;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.RestoreCommand;
import io.pinlog.api.v1.StoredCatalog;
import io.pinlog.client.Futures;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.internal.MetadataClient;
import io.pinlog.core.metadata.MetadataStateMachine;
import io.pinlog.core.partition.PartitionStateMachine;
import io.pinlog.server.group.GroupRuntime;
import io.pinlog.server.group.GroupTable;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Completes a restore or a promotion whose command has ended between two activations. The command
 * prepares every other partition before it activates that of slot 0, which is the commit point. If
 * the backup has revoked the command's own token, this also writes that revocation.
 */
public final class RestoreActivator implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RestoreActivator.class);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

  /** Lets a command that is still running finish with its token. */
  private static final Duration REVOCATION_DELAY = Duration.ofSeconds(10);

  private final BooleanSupplier hasDeferredRevocation;

  /** Runs from the first poll that finds the cluster active, and the revocation still deferred. */
  private final Stopwatch revocationAge = Stopwatch.createUnstarted();

  private final RequestExecutor client;
  private final Supplier<Map<Integer, StoredCatalog>> preparedCatalogs;
  private final ScheduledExecutorService poller =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofVirtual().name("restore-activator").factory());

  /** Starts polling both suppliers. */
  public RestoreActivator(
      PinlogClient client,
      Supplier<Map<Integer, StoredCatalog>> preparedCatalogs,
      BooleanSupplier hasDeferredRevocation) {
    this.hasDeferredRevocation = hasDeferredRevocation;
    this.client = client.withTimeout(REQUEST_TIMEOUT);
    this.preparedCatalogs = preparedCatalogs;
    var _ = poller.scheduleWithFixedDelay(this::activatePartitions, 1, 1, TimeUnit.SECONDS);
    var _ = poller.scheduleWithFixedDelay(this::writeDeferredRevocation, 1, 1, TimeUnit.SECONDS);
  }

  /** Returns the catalogs of the led partitions that await an activation, by group ID. */
  public static Map<Integer, StoredCatalog> listPreparedCatalogs(GroupTable groups) {
    Map<Integer, StoredCatalog> catalogs = new HashMap<>();
    for (GroupRuntime group : groups.getGroups()) {
      if (group.isLeader() && group.getStateMachine() instanceof PartitionStateMachine partition) {
        StoredCatalog catalog = partition.getCatalog();
        if (!catalog.getPreparedActivation().isEmpty()) {
          catalogs.put(group.getGroupId(), catalog);
        }
      }
    }
    return catalogs;
  }

  public static boolean hasDeferredRevocation(GroupTable groups) {
    return groups.getGroups().stream()
        .anyMatch(
            group ->
                group.isLeader()
                    && group.getStateMachine() instanceof MetadataStateMachine metadata
                    && metadata.hasEntry(Protocol.DEFERRED_REVOCATION_KEY));
  }

  @Override
  public void close() {
    poller.shutdownNow();
    poller.close();
  }

  private void activatePartitions() {
    try {
      Map<Integer, StoredCatalog> catalogs = preparedCatalogs.get();
      if (catalogs.isEmpty()) {
        return;
      }
      StoredCatalog first = readFirstCatalog();
      if (first.getRestoring()) {
        return;
      }
      for (Map.Entry<Integer, StoredCatalog> prepared : catalogs.entrySet()) {
        // A partition refuses the command of another backup.
        RestoreCommand.Builder command =
            RestoreCommand.newBuilder()
                .setBackupId(first.getBackupId())
                .setActivate(BackupResponse.parseFrom(prepared.getValue().getPreparedActivation()));
        Futures.await(
            client.execute(
                Request.newBuilder()
                    .setGroupId(prepared.getKey())
                    .setRestoreCommand(command)
                    .build()));
      }
    } catch (InvalidProtocolBufferException | RuntimeException e) {
      LOG.debug("Cannot activate the restored partitions yet", e);
    }
  }

  private void writeDeferredRevocation() {
    try {
      if (!hasDeferredRevocation.getAsBoolean() || readFirstCatalog().getRestoring()) {
        revocationAge.reset();
      } else if (!revocationAge.isRunning()) {
        revocationAge.start();
      } else if (revocationAge.elapsed().compareTo(REVOCATION_DELAY) >= 0) {
        MetadataClient metadata = new MetadataClient(client);
        MetadataEntry deferred =
            Futures.await(metadata.getEntry(Protocol.DEFERRED_REVOCATION_KEY)).orElseThrow();
        for (MetadataEntry entry :
            MetadataCommand.parseFrom(deferred.getValue()).getEntriesList()) {
          // A conflict means that the token is revoked already.
          Futures.await(metadata.writeUnlessChanged(List.of(entry)));
        }
        Futures.await(metadata.deleteEntry(deferred.getKey(), deferred.getRevision()));
      }
    } catch (InvalidProtocolBufferException | RuntimeException e) {
      LOG.debug("Cannot revoke the token of the restore yet", e);
    }
  }

  private StoredCatalog readFirstCatalog() {
    BackupQuery.Builder query =
        BackupQuery.newBuilder()
            .setGetCatalog(Empty.getDefaultInstance())
            .setClientFeatureLevel(FeatureLevels.CURRENT_BUILD.getMaxFeatureLevel());
    return Futures.await(
            client.execute(Request.newBuilder().setSlot(0).setBackupQuery(query).build()))
        .getBackup()
        .getCatalog();
  }
}
