package io.pinlog.importer.connector.postgres;

import static java.util.stream.Collectors.joining;

import com.google.protobuf.ByteString;
import io.pinlog.api.Hashes;
import io.pinlog.api.Imports;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.BucketState;
import io.pinlog.api.v1.ChunkBoundary;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ImportDefinition;
import io.pinlog.api.v1.ImportProgress;
import io.pinlog.api.v1.SourceDescription;
import io.pinlog.api.v1.SourceTable;
import io.pinlog.importer.config.ImportMapping;
import io.pinlog.importer.source.ChangeSource;
import io.pinlog.importer.source.CheckReport;
import io.pinlog.importer.source.ChunkReader;
import io.pinlog.importer.source.FeedListener;
import io.pinlog.importer.source.FeedTarget;
import io.pinlog.importer.source.Fence;
import io.pinlog.importer.source.SourceOwner;
import io.pinlog.importer.source.SourceSetup;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.postgresql.replication.LogSequenceNumber;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Imports from PostgreSQL. An offset is an LSN, and a record's offset is its commit LSN. */
public final class PostgresSource implements ChangeSource {
  private static final Logger LOG = LoggerFactory.getLogger(PostgresSource.class);

  /** Leaves room for the suffixes of trigger names within PostgreSQL's 63 bytes. */
  private static final int MAX_OBJECT_NAME_LENGTH = 54;

  private static final int MAX_LOCK_ATTEMPT_COUNT = 100;

  private final ImportMapping mapping;

  /** The name of the import's schema, publication and slot. */
  private final String objectName;

  private final Database database;
  private final Database.Session session;
  private final Database.Session heartbeatSession;
  private final ReplicationSlot slot;
  private final PostgresFence fence;
  private final HighWaterMark highWaterMark;
  private volatile boolean serverIdentified;

  public PostgresSource(ImportMapping mapping, ImportMapping.Postgres settings) {
    String name = "pinlog_" + mapping.name().toLowerCase(Locale.ROOT).replaceAll("[^a-z0-9]", "_");
    this.mapping = mapping;
    this.objectName = name.substring(0, Math.min(name.length(), MAX_OBJECT_NAME_LENGTH));
    this.database = new Database(settings);
    this.session = database.createSession();
    this.heartbeatSession = database.createSession().withNetworkTimeout(Duration.ofSeconds(30));
    this.slot = new ReplicationSlot(database, session, objectName);
    this.highWaterMark = new HighWaterMark(objectName);
    this.fence = new PostgresFence(database, objectName, this::describeOwner);
  }

  @Override
  public CheckReport checkPreconditions(SourceSetup setup) {
    Preconditions preconditions = inspectSource(setup);
    return preconditions.createReport(
        () ->
            isInstalled(setup)
                ? ""
                : generateInstallSql(preconditions, setup) + slot.formatCreateSql());
  }

  @Override
  public void scanStreamIds(SourceSetup setup, Consumer<String> consumer) {
    // The server ends the transaction, and so releases the table, if this process stalls.
    try (Database.Session reader =
        database.createSession("idle_in_transaction_session_timeout = 60000")) {
      for (SourceTable table : inspectSource(setup).getTables()) {
        reader.executeScript(
            "BEGIN READ ONLY; DECLARE stream_ids NO SCROLL CURSOR FOR SELECT %s FROM %s source_row"
                .formatted(
                    InstallScript.formatStreamId(mapping.streamPrefix(), table, "source_row"),
                    table.getSqlName()));
        List<String> streamIds;
        do {
          streamIds = reader.queryTexts("FETCH 10000 FROM stream_ids");
          streamIds.stream().filter(Objects::nonNull).forEach(consumer);
        } while (!streamIds.isEmpty());
        reader.executeScript("COMMIT");
      }
    }
  }

  @Override
  public SourceDescription prepareImport(SourceSetup setup) {
    Preconditions preconditions = inspectSource(setup);
    CheckReport report = preconditions.createReport(() -> generateInstallSql(preconditions, setup));
    report.requireNoErrors();
    report.warnings().forEach(LOG::warn);
    if (!isInstalled(setup)) {
      executeLockingScript(report.sql());
      // The installation has waited for transactions that neither the check nor the triggers saw.
      inspectSource(setup).createReport(() -> "").requireNoErrors();
    }
    String publicationVersion = Catalog.readPublicationVersion(session, objectName);
    long startLsn = slot.createIfAbsent();
    long initialFloor = session.queryLong("SELECT pg_current_xact_id()::text::bigint");
    List<ChunkBoundary> boundaries =
        ChunkLayout.sampleBoundaries(session, preconditions.getTables(), setup.chunkRowCount());
    return SourceDescription.newBuilder()
        .setIdentity(slot.readServerIdentity())
        .setStartOffset(startLsn)
        .setInitialFloor(initialFloor)
        .setPublicationVersion(publicationVersion)
        .setMoneyFormat(ValueFormats.readMoneyFormat(session))
        .addAllTables(
            preconditions.getTables().stream()
                .map(table -> Catalog.readTableVersions(session, table))
                .toList())
        .setChunkCount(boundaries.size() + 1)
        .addAllBoundaries(boundaries)
        .build();
  }

  @Override
  public void resumeImport(
      ImportDefinition definition, ImportProgress progress, List<BucketState> buckets) {
    installTrackingIfAbsent();
    highWaterMark.requireHistory(session, progress, buckets);
    ValueFormats.requireCorrectValues(session, definition.getSource());
  }

  @Override
  public void readFeed(ImportDefinition definition, long checkpoint, FeedListener listener)
      throws InterruptedException {
    slot.readFeed(definition, checkpoint, listener);
  }

  @Override
  public void setFeedTarget(FeedTarget target) {
    fence.setFeedTarget(target);
  }

  @Override
  public void acknowledgeCheckpoint(long checkpoint) {
    slot.acknowledgeLsn(checkpoint);
  }

  /**
   * The server discards the WAL below a checkpoint, so the high-water mark identifies it instead.
   */
  @Override
  public int computeCheckpointChecksum(long checkpoint) {
    highWaterMark.persistHistory(heartbeatSession);
    return HighWaterMark.COVERED_CHECKSUM;
  }

  @Override
  public void requireIntactSource(ImportDefinition definition, ImportProgress progress) {
    // Once suffices: a replaced server closes the connections, which ends the session.
    if (!serverIdentified && !Imports.hasEnded(progress)) {
      slot.requireSameServer(definition, slot.readServerIdentity());
      serverIdentified = true;
    }
    Catalog.requireUnchangedTables(session, definition.getSource());
    if (!Imports.hasEnded(progress)) {
      Catalog.requirePublishedAndFenced(session, definition.getSource(), objectName);
      if (Catalog.hasTrackingTables(session, objectName)) {
        Catalog.requireUnchangedDefinitions(session, objectName);
      }
      fence.recordStandbys();
    }
  }

  @Override
  public long emitHeartbeat() {
    return heartbeatSession.queryLong(
        "SELECT pg_logical_emit_message(true, ?, ?::text) - '0/0'",
        objectName,
        "heartbeat " + System.currentTimeMillis());
  }

  /** The postmaster survives the crash of a backend, but the recovery resets the statistics. */
  @Override
  public String readIncarnation() {
    return session
        .queryTexts(
            "SELECT concat_ws(' ', pg_postmaster_start_time(), stats_reset) FROM pg_stat_archiver")
        .getFirst();
  }

  @Override
  public String readRewriteVersion(SourceDescription description) {
    return Catalog.readRewriteVersion(session, description);
  }

  @Override
  public long getRetainedBytes() {
    return slot.getRetainedBytes();
  }

  @Override
  public String formatOffset(long offset) {
    return LogSequenceNumber.valueOf(offset).asString();
  }

  @Override
  public ChunkReader openChunkReader(ImportDefinition definition) {
    return new PostgresChunkReader(database, definition.getSource(), highWaterMark);
  }

  @Override
  public Fence getFence() {
    return fence;
  }

  @Override
  public void requireOwner(SourceOwner owner) {
    session.executeScript(wrapInOwnerCheck(owner, ""));
  }

  @Override
  public void recordGeneration(SourceOwner owner) {
    if (owner.generation() > 0) {
      session.executeScript(
          InstallScript.generateGenerationSql(objectName, createScriptOwner(owner)));
    }
  }

  @Override
  public List<String> listStandbys(
      SourceDescription previous, SourceDescription next, List<String> knownStandbys) {
    Set<String> standbys = new TreeSet<>();
    if (ReplicationSlot.isSameSystem(previous.getIdentity(), next.getIdentity())) {
      standbys.addAll(knownStandbys);
      if (!previous.getIdentity().equals(next.getIdentity())) {
        Standbys.findOwnName(session, knownStandbys).ifPresent(standbys::remove);
      }
    }
    standbys.addAll(new Standbys(session).listConnectedStandbys());
    return List.copyOf(standbys);
  }

  @Override
  public List<String> listUnfencedTables(SourceDescription description) {
    return description.getTablesList().stream()
        .flatMap(
            table -> Catalog.listUnfencedTables(session, table.getSqlName(), objectName).stream())
        .toList();
  }

  @Override
  public void reinstallFence(SourceOwner owner, SourceDescription description) {
    executeLockingScript(
        InstallScript.generateFenceSql(
            session,
            description.getTablesList(),
            objectName,
            createScriptOwner(owner),
            mapping.streamPrefix()));
  }

  @Override
  public boolean hasFeed(SourceOwner owner) {
    return fence.readOpenFences(owner).isPresent() && (hasPublication() || slot.isPresent());
  }

  @Override
  public SourceDescription resolveTables(SourceDescription description) {
    return description.toBuilder()
        .clearTables()
        .addAllTables(
            description.getTablesList().stream()
                .map(table -> Catalog.resolveTable(session, table))
                .toList())
        .build();
  }

  @Override
  public void removeFeed(SourceOwner owner) {
    session.executeScript(
        wrapInOwnerCheck(
            owner,
            slot.formatDropSql()
                + "DROP EVENT TRIGGER IF EXISTS %1$s_ddl, %1$s_drop; DROP PUBLICATION IF EXISTS %1$s;"
                    .formatted(objectName)));
  }

  @Override
  public boolean restoreTables(SourceOwner owner) {
    try {
      session.executeScript(InstallScript.generateRestoreSql(objectName, createScriptOwner(owner)));
      return true;
    } catch (PinlogException e) {
      if (Database.isLockContention(e)) {
        terminateStalledReaders();
        return false;
      }
      throw e;
    }
  }

  @Override
  public void removeFence(SourceOwner owner) {
    executeLockingScript(InstallScript.generateRestoreSql(objectName, createScriptOwner(owner)));
    executeLockingScript(
        wrapInOwnerCheck(
            owner,
            "SET LOCAL lock_timeout = '250ms'; DROP SCHEMA IF EXISTS " + objectName + " CASCADE;"));
  }

  @Override
  public void close() {
    database.close();
  }

  private String wrapInOwnerCheck(SourceOwner owner, String statements) {
    return InstallScript.generateBeginSql(objectName, createScriptOwner(owner))
        + statements
        + "COMMIT";
  }

  private void installTrackingIfAbsent() {
    if (!Catalog.hasTrackingTables(session, objectName)) {
      session.executeScript("BEGIN;\n" + InstallScript.generateTrackingSql(objectName) + "COMMIT");
    }
  }

  /** Legacy queries queue behind a lock request, so the script waits briefly and is repeated. */
  private void executeLockingScript(String sql) {
    for (int attempt = 1; ; attempt++) {
      try {
        session.executeScript(sql);
        return;
      } catch (PinlogException e) {
        if (!Database.isLockContention(e) || attempt == MAX_LOCK_ATTEMPT_COUNT) {
          throw e;
        }
        LOG.warn("Waiting for the transactions that use the mapped tables to end");
        terminateStalledReaders();
        session.executeScript("SELECT pg_sleep(1)");
      }
    }
  }

  /** A paused or disconnected importer keeps the table locks of its chunk's transaction. */
  private void terminateStalledReaders() {
    // Selects Pinlog's transactions that have only read a fenced table, and await their client.
    // A role that the login sets can neither see nor end them.
    session.executeScript(
        """
      DO $$ BEGIN SET LOCAL ROLE NONE;
      PERFORM pg_terminate_backend(pid) FROM pg_stat_activity
      WHERE datname = current_database() AND usename = session_user
        AND application_name = 'pinlog-import'
        AND backend_type = 'client backend' AND backend_xid IS NULL
        AND wait_event_type = 'Client' AND xact_start < now() - interval '2 s'
        AND pid IN (SELECT pid FROM pg_locks JOIN pg_trigger ON tgrelid = relation
          WHERE tgname = '%s_fence' AND granted);
      END $$
      """
            .formatted(objectName));
  }

  private Preconditions inspectSource(SourceSetup setup) {
    try (Database.Session inspection =
        database.createSession("enable_sort = off", "jit = off").acceptStandby()) {
      return new Preconditions(inspection, mapping, setup.exemptions(), objectName);
    }
  }

  private String generateInstallSql(Preconditions preconditions, SourceSetup setup) {
    return InstallScript.generateSql(
        session,
        preconditions,
        objectName,
        createScriptOwner(setup.getOwner()),
        mapping.streamPrefix());
  }

  /** Throws if the objects belong to another import, whose slot this one must not consume. */
  private boolean isInstalled(SourceSetup setup) {
    List<String> owners =
        session.queryTexts(
            "SELECT coalesce(obj_description(oid, 'pg_namespace'), '') FROM pg_namespace WHERE nspname = ?",
            objectName);
    if (!owners.isEmpty() && !owners.contains(describeOwner(setup.getOwner()))) {
      throw new PinlogException(
          ErrorCode.CONFLICT,
          "Schema %s belongs to another import: expected the comment \"%s\", found \"%s\". Choose another import name"
              .formatted(objectName, describeOwner(setup.getOwner()), owners.getFirst()));
    }
    return !owners.isEmpty() && hasPublication();
  }

  private boolean hasPublication() {
    return session.queryLong("SELECT count(*) FROM pg_publication WHERE pubname = ?", objectName)
        > 0;
  }

  private InstallScript.Owner createScriptOwner(SourceOwner owner) {
    return new InstallScript.Owner(describeOwner(owner), owner.bucketCount(), owner.generation());
  }

  private String describeOwner(SourceOwner owner) {
    return "Pinlog cluster %s, %d buckets, mapping %08x"
        .formatted(
            owner.clusterId(),
            owner.bucketCount(),
            Hashes.computeCrc32c(
                ByteString.copyFromUtf8(
                    mapping.tables().stream()
                        .map(table -> table.name() + table.streamKey())
                        .collect(
                            joining(
                                " ", mapping.name() + " " + mapping.streamPrefix() + " ", "")))));
  }
}
