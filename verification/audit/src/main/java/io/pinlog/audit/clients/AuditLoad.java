package io.pinlog.audit.clients;

import static io.pinlog.client.Futures.await;
import static io.pinlog.local.cluster.Polling.waitUntil;

import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.ListDueTasksRequest;
import io.pinlog.api.v1.ListStreamsRequest;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.audit.record.AuditRecord;
import io.pinlog.audit.record.Check;
import io.pinlog.audit.record.Operation;
import io.pinlog.audit.record.Probe;
import io.pinlog.client.Addresses;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.StoreClient;
import io.pinlog.local.cluster.CliProcess;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** All clients of one audit. Its stream types are new, so any cluster can be audited repeatedly. */
public final class AuditLoad implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(AuditLoad.class);
  private static final int LEDGER_COUNT = 8;
  private static final int OWNERS_PER_LEDGER = 2;
  private static final int TIMED_LEDGER_COUNT = 16;

  /** High enough that requests to one unavailable partition do not stop those to the others. */
  private static final int MAX_IN_FLIGHT_COUNT = 500;

  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(90);

  private static final Duration SCRUB_TIMEOUT = Duration.ofMinutes(10);

  private final AuditRecord record;
  private final RecordingClient client;
  private final String accountType;
  private final String parkingType;
  private final String ledgerType;
  private final ClientScheduler scheduler;
  private final ClientScheduler subscriberScheduler;
  private final AccountClient accounts;
  private final Subscribers subscribers;
  private final TransferLoad transfers;
  private final OrderLoad orders;
  private final EditScript edits;
  private final BackupScript backups;

  /** See {@link BackupScript#checkApplications} for {@code allowsOtherApplications}. */
  public AuditLoad(
      String addresses, AuditRecord record, long seed, boolean allowsOtherApplications) {
    String runId = Long.toString(System.currentTimeMillis(), Character.MAX_RADIX);
    this.record = record;
    this.client = new RecordingClient(addresses, record);
    this.accountType = "account-" + runId;
    this.parkingType = "parking-" + runId;
    this.ledgerType = "ledger-" + runId;
    this.scheduler = new ClientScheduler(record, seed);
    this.subscriberScheduler = new ClientScheduler(record, ~seed);
    this.accounts = new AccountClient(client, record, accountType);
    this.subscribers =
        new Subscribers(client, record, List.of(accountType, parkingType, ledgerType));
    this.transfers = new TransferLoad(client.getClient(), record, runId);
    String orderType = "order-" + runId;
    this.orders = new OrderLoad(client, record, orderType, seed);
    this.edits = new EditScript(client.getClient(), record, orderType);
    List<String> streamTypes =
        new ArrayList<>(List.of(accountType, parkingType, ledgerType, orderType));
    streamTypes.addAll(transfers.listStreamTypes());
    this.backups = new BackupScript(client, record, streamTypes, allowsOtherApplications);
  }

  /** Deploys the first releases, and returns once every client is running. */
  public void startClients(
      Path directory, String sinkUrl, String archiveUrl, boolean usesPostgres) {
    backups.checkApplications();
    Releases releases =
        new Releases("AccountLogic", directory.resolve("releases"), sinkUrl, record);
    UpgradeScript upgrades = new UpgradeScript(client, record, releases, accountType);
    ParkingScript parking = new ParkingScript(client, record, releases, parkingType);
    ImportScript imports = new ImportScript(client, record, accountType, directory, usesPostgres);
    await(new StoreClient(client.getClient()).declareStreamType(ledgerType));
    accounts.createStreams();
    transfers.deployApplications(archiveUrl);

    orders.startClients(scheduler, directory.resolve("releases"));
    transfers.startClients(scheduler);
    scheduler.repeatAction(
        "backups",
        Duration.ofSeconds(20),
        1,
        _ -> transfers.runBackup(() -> backups.createBackup(directory)));
    repeatAtRate("signals", 150, accounts::sendSignal);
    repeatAtRate("repeated signals", 30, accounts::repeatSignal);
    repeatAtRate("timed signals", 60, accounts::timeSignal);
    scheduler.repeatAction("resets", Duration.ofMillis(500), 1, accounts::resetWorkflow);
    repeatAtRate("queries", 150, accounts::queryWorkflow);
    repeatAtRate("reads", 100, accounts::readStream);
    repeatAtRate("snapshot reads", 5, accounts::readSnapshot);
    repeatAtRate("projection reads", 5, accounts::readProjection);
    for (int index = 0; index < LEDGER_COUNT * OWNERS_PER_LEDGER; index++) {
      String owner = "owner-" + index;
      LedgerOwner ledger =
          new LedgerOwner(client, record, ledgerType + "/" + index % LEDGER_COUNT, owner);
      scheduler.repeatAction(owner, Duration.ofMillis(100), 1, ledger::runAction);
    }
    for (int index = 0; index < TIMED_LEDGER_COUNT; index++) {
      String streamId = ledgerType + "/timed-" + index;
      TimedAppender appender = new TimedAppender(client, record, streamId);
      scheduler.repeatAction(streamId, Duration.ofMillis(100), 1, _ -> appender.timeAppend());
    }
    for (String address : Addresses.splitAddresses(client.getAddresses())) {
      NodeSubscriber subscriber = new NodeSubscriber(client, record, address, ledgerType);
      scheduler.repeatAction(
          "subscriber on " + address, Duration.ofMillis(500), 1, _ -> subscriber.pollPage());
    }
    scheduler.repeatAction("delayed edits", Duration.ofMillis(500), 1, edits::runEdit);
    scheduler.repeatAction("upgrades", Duration.ofSeconds(1), 1, upgrades::runCycle);
    scheduler.repeatAction("parking", Duration.ofSeconds(5), 1, _ -> parking.runCycle());
    scheduler.repeatAction("cutovers", Duration.ofSeconds(1), 1, imports::runCutover);
    scheduler.repeatAction("import gaps", Duration.ofMinutes(5), 1, imports::runGaps);
    scheduler.repeatAction(
        "projection rebuilds", Duration.ofSeconds(45), 1, _ -> upgrades.startRebuild());
    subscriberScheduler.repeatAction(
        "Java subscriber", Duration.ofMillis(50), 1, subscribers::pollJava);
    subscriberScheduler.repeatAction(
        "HTTP subscriber", Duration.ofMillis(100), 1, subscribers::pollHttp);
  }

  /** Stops the clients, lets the cluster finish its own work, and records the final histories. */
  public void finishRecord(Path directory) {
    scheduler.stopActions();
    edits.deleteSchedule();
    LOG.info("Draining the orders and reading their histories");
    orders.finishRecord(DRAIN_TIMEOUT);
    LOG.info("Draining and checking the transfers");
    transfers.finishRun();
    LOG.info("Draining the accounts and reading their histories");
    // After a timeout, the checkers report what is unfinished.
    waitUntil(this::isIdle, DRAIN_TIMEOUT);
    for (String streamType : List.of(accountType, parkingType, ledgerType)) {
      record.histories.putAll(client.readHistories(streamType));
    }
    long recordCount = record.histories.values().stream().mapToLong(List::size).sum();
    LOG.info("Waiting until the subscribers have {} records", recordCount);
    waitUntil(() -> subscribers.getReceivedCount() >= recordCount, DRAIN_TIMEOUT);
    subscriberScheduler.stopActions();
    LOG.info("Reading the final rows");
    readFinalRows();
    LOG.info("Replaying the streams");
    new Rollouts(client, record, accountType).replayStreams(null);
    new Rollouts(client, record, parkingType).replayStreams(null);
    LOG.info("Scrubbing the replicas");
    // Clients read leaders only. A scrub also compares the followers' data.
    try (CliProcess scrub =
        new CliProcess(
            directory, Map.of(), "cluster", "scrub", "--address", client.getAddresses())) {
      CliProcess.Result result = scrub.awaitResult(SCRUB_TIMEOUT);
      record.addProbe(
          Check.REPLICAS_ARE_EQUAL,
          "cluster scrub",
          Probe.OK,
          result.exitCode() == 0 ? Probe.OK : result);
    }
    LOG.info("Restoring the last backup");
    backups.restoreBackup(directory, transfers::finishRestoredRun);
  }

  @Override
  public void close() {
    client.close();
  }

  private void repeatAtRate(String name, int ratePerSecond, ClientScheduler.Action action) {
    scheduler.repeatAction(
        name, Duration.ofSeconds(1).dividedBy(ratePerSecond), MAX_IN_FLIGHT_COUNT, action);
  }

  /** No task of the audit's workflow creates another, so an idle cluster stays idle. */
  private boolean isIdle() {
    StoreClient store = new StoreClient(client.getClient());
    ListDueTasksRequest tasks =
        ListDueTasksRequest.newBuilder()
            .setMaxDueTimeMs(System.currentTimeMillis() + DRAIN_TIMEOUT.toMillis())
            .build();
    return await(new ClusterClient(client.getClient()).listPartitions()).stream()
            .flatMap(
                group ->
                    await(store.listDueTasks(group.getGroupId(), tasks)).getTasksList().stream())
            .map(task -> StreamIds.getType(task.getStreamId()))
            .noneMatch(List.of(accountType, parkingType)::contains)
        && store
            .scanStreams(
                ListStreamsRequest.newBuilder()
                    .setStreamType(accountType)
                    .setImportedOnly(true)
                    .build())
            .noneMatch(head -> record.legacyRevisions.containsKey(head.getStreamId()));
  }

  /** Reads the row of each stream under load until its watermark covers the whole history. */
  private void readFinalRows() {
    long deadlineNanos = System.nanoTime() + DRAIN_TIMEOUT.toNanos();
    ConcurrentReads.forEachItem(
        record.histories.entrySet(),
        entry -> {
          String streamId = entry.getKey();
          List<StreamRecord> history = entry.getValue();
          if (streamId.startsWith(accountType)
              && history.getFirst().getKind() == RecordKind.SIGNAL) {
            boolean isCovered =
                waitUntil(
                    () -> {
                      Operation<String, AuditRecord.ProjectionRead> read =
                          accounts.readRow(streamId);
                      return read.isSuccessful()
                          && read.getResponse().watermark() >= history.getLast().getLogIndex();
                    },
                    Duration.ofNanos(deadlineNanos - System.nanoTime()));
            record.addProbe(Check.PROJECTION_CATCHES_UP, streamId, true, isCovered);
          }
        });
  }
}
