package io.pinlog.audit.clients;

import static io.pinlog.client.Futures.await;

import io.pinlog.api.PinlogException;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ListStreamsRequest;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.audit.record.AuditRecord;
import io.pinlog.audit.record.Check;
import io.pinlog.audit.record.Probe;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.DeployClient;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.StoreClient;
import io.pinlog.local.cluster.CliProcess;
import io.pinlog.local.cluster.LocalCluster;
import io.pinlog.local.cluster.LocalClusterOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes incremental backups under load and faults, and restores the last into a new cluster. */
final class BackupScript {
  private static final Logger LOG = LoggerFactory.getLogger(BackupScript.class);
  private static final Duration COMMAND_TIMEOUT = Duration.ofMinutes(10);

  /** The applications of this and earlier audits. Each name ends in a time in base 36. */
  private static final Pattern AUDIT_APPLICATION =
      Pattern.compile(
          "(account|parking|order|bank|shop|ticket|invoice|family|faulty|healthy)-[0-9a-z]{8,9}");

  private final RecordingClient client;
  private final AuditRecord record;
  private final List<String> streamTypes;
  private final boolean allowsOtherApplications;

  /** Each stream's record count before the last successful backup began. */
  private volatile Map<String, Long> requiredCounts = Map.of();

  BackupScript(
      RecordingClient client,
      AuditRecord record,
      List<String> streamTypes,
      boolean allowsOtherApplications) {
    this.client = client;
    this.record = record;
    this.streamTypes = streamTypes;
    this.allowsOtherApplications = allowsOtherApplications;
  }

  /**
   * The restored copy runs every application's effects, so others than the audit's need consent.
   */
  void checkApplications() {
    List<String> others =
        await(new DeployClient(client.getClient()).listApplications()).stream()
            .map(state -> state.getDeployment().getApplication())
            .filter(AUDIT_APPLICATION.asMatchPredicate().negate())
            .toList();
    if (!allowsOtherApplications && !others.isEmpty()) {
      throw new PinlogException(
          ErrorCode.CONFLICT,
          "The audit restores a backup of the cluster on this machine, which would run the pending effects of %s again. If that is harmless, pass --allow-other-applications"
              .formatted(others));
    }
  }

  /**
   * Returns whether it succeeded. A fault or a cutover may make the backup unavailable, and the
   * next call then repeats it.
   */
  boolean createBackup(Path directory) {
    Map<String, Long> counts;
    try {
      counts = countRecords(client.getClient());
    } catch (PinlogException e) {
      if (e.isRetryable()) {
        return false;
      }
      throw e;
    }
    CliProcess.Result result = runCommand(directory, "create", client.getAddresses());
    if (result.exitCode() == 0) {
      requiredCounts = counts;
    }
    if (result.exitCode() == 0 || !result.errorOutput().contains(ErrorCode.UNAVAILABLE.name())) {
      probeCommand(result);
    }
    return result.exitCode() == 0;
  }

  /** Restores onto one local node, compares the records, and passes a client to {@code checks}. */
  void restoreBackup(Path directory, Consumer<PinlogClient> checks) {
    checkApplications();
    int minSlotCount =
        await(new ClusterClient(client.getClient()).listPartitions()).stream()
            .mapToInt(partition -> partition.getSlots().getEnd() - partition.getSlots().getStart())
            .min()
            .orElseThrow();
    try (LocalCluster cluster =
            LocalCluster.start(
                new LocalClusterOptions(directory.resolve("restored"))
                    .setNodeCount(1)
                    .setSmallJvms(true)
                    .setPartitionCount(Slots.COUNT / minSlotCount));
        PinlogClient restoredClient = cluster.connectClient()) {
      if (probeCommand(runCommand(directory, "restore", cluster.getAddresses()))) {
        LOG.info("Comparing {} restored streams", requiredCounts.size());
        ConcurrentReads.forEachItem(
            requiredCounts.entrySet(),
            required -> compareRecords(restoredClient, required.getKey(), required.getValue()));
        LOG.info("Draining and checking the restored transfers");
        checks.accept(restoredClient);
      }
    }
  }

  private void compareRecords(PinlogClient restoredClient, String streamId, long recordCount) {
    record.addProbe(
        Check.BACKUP_HOLDS_EARLIER_RECORDS,
        streamId,
        true,
        readPrefix(client.getClient(), streamId, recordCount)
            .equals(readPrefix(restoredClient, streamId, recordCount)));
  }

  private Map<String, Long> countRecords(PinlogClient source) {
    StoreClient store = new StoreClient(source);
    return streamTypes.stream()
        .flatMap(
            type -> store.scanStreams(ListStreamsRequest.newBuilder().setStreamType(type).build()))
        .collect(Collectors.toMap(StreamHead::getStreamId, StreamHead::getNextPosition));
  }

  private static List<StreamRecord> readPrefix(
      PinlogClient source, String streamId, long recordCount) {
    StoreClient store = new StoreClient(source);
    return await(store.loadHead(streamId)).getHead().getNextPosition() == 0
        ? List.of()
        : store.scanRecords(streamId, 0).limit(recordCount).toList();
  }

  private boolean probeCommand(CliProcess.Result result) {
    boolean succeeded = result.exitCode() == 0;
    record.addProbe(
        Check.BACKUP_AND_RESTORE_COMPLETE,
        String.join(" ", result.arguments()),
        Probe.OK,
        succeeded ? Probe.OK : result);
    return succeeded;
  }

  private static CliProcess.Result runCommand(Path directory, String verb, String addresses) {
    try (CliProcess command =
        new CliProcess(
            directory,
            Map.of(),
            "backup",
            verb,
            directory.resolve("backups").toString(),
            "--address",
            addresses)) {
      return command.awaitResult(COMMAND_TIMEOUT);
    }
  }
}
