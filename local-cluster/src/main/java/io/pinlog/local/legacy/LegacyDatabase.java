package io.pinlog.local.legacy;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.Payload;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.Futures;
import io.pinlog.client.StoreClient;
import io.pinlog.local.load.HistoryAudit;
import io.pinlog.local.postgres.LocalPostgres;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * A freight company's legacy claims, in PostgreSQL or behind a change log. Use it in this order:
 * create, {@link #startWriters}, {@link #writeConfiguration}, import and cut over, {@link
 * #auditImport}.
 */
public final class LegacyDatabase implements AutoCloseable {
  public static final String IMPORT_NAME = "legacy-claims";
  public static final String STREAM_PREFIX = "claim/legacy:";
  public static final int SEEDED_ROWS_PER_CLAIM = 5;

  /**
   * With this many partitions, several of them fit in memory, and an audit scans them. A request
   * for each claim is limited by the auditor's packet rate.
   */
  private static final int MIN_SCANNED_PARTITION_COUNT = 128;

  private static final int SCANNER_COUNT = 48;

  private final Path directory;
  private final LegacyBackend backend;
  private final ClaimModel model;

  /** The writers' record: the last committed revision of each claim. */
  private final AtomicIntegerArray revisions;

  private final LegacyWriters writers;
  private String importName = IMPORT_NAME;
  private String streamPrefix = STREAM_PREFIX;
  private Map<Integer, Integer> probedRevisions = Map.of();

  private LegacyDatabase(Path directory, LegacyBackend backend, ClaimModel model, int claimCount)
      throws IOException {
    this.directory = directory;
    this.backend = backend;
    this.model = model;
    // The writers create the claims above claimCount.
    this.revisions =
        new AtomicIntegerArray(claimCount + claimCount / 20 + LegacyWriters.THREAD_COUNT);
    for (int claimId = claimCount; claimId < revisions.length(); claimId++) {
      revisions.set(claimId, ClaimModel.ABSENT);
    }
    this.writers = new LegacyWriters(backend, model, revisions);
    backend.seedClaims(claimCount);
  }

  /** Seeds claims 0 to {@code claimCount} - 1 in PostgreSQL if installed, else in a change log. */
  public static LegacyDatabase create(Path directory, int claimCount, long seed)
      throws IOException {
    return LocalPostgres.isInstalled()
        ? createInPostgres(LocalPostgres.start(Map.of()), directory, claimCount, seed)
        : createInChangeLog(directory, claimCount, seed);
  }

  /** The result owns {@code server} and closes it. */
  public static LegacyDatabase createInPostgres(
      LocalPostgres server, Path directory, int claimCount, long seed) throws IOException {
    ClaimModel model = new ClaimModel(seed);
    return new LegacyDatabase(
        Files.createDirectories(directory), new PostgresBackend(server, model), model, claimCount);
  }

  public static LegacyDatabase createInChangeLog(Path directory, int claimCount, long seed)
      throws IOException {
    ClaimModel model = new ClaimModel(seed);
    return new LegacyDatabase(
        Files.createDirectories(directory),
        new ChangeLogBackend(directory, model),
        model,
        claimCount);
  }

  /** Makes later configurations and audits refer to a separate import of the same tables. */
  public void setImportName(String name) {
    importName = name;
    streamPrefix = "claim/" + name + ":";
  }

  /** Starts writing to one extra claim per bucket, in whichever system accepts it. */
  public CutoverProbe startCutoverProbe(RequestExecutor executor, int bucketCount) {
    CutoverProbe probe = new CutoverProbe(backend, model, executor, streamPrefix);
    probedRevisions = probe.startThreads(revisions.length(), bucketCount);
    return probe;
  }

  public String getSourceName() {
    return backend instanceof PostgresBackend ? "PostgreSQL" : "change log";
  }

  /**
   * Writes the file for {@code pinlog import start}.
   *
   * @param extraYaml further top-level settings, such as {@code "feed: {maxChangesPerSecond: 500}"}
   */
  public Path writeConfiguration(String... extraYaml) throws IOException {
    String yaml =
        """
        name: %s
        streamPrefix: "%s"
        source: %s
        tables:
          - {name: claims, streamKey: id}
          - {name: claim_items, streamKey: claim_id}
          - {name: claim_notes, streamKey: claim_id}
        %s
        """
            .formatted(
                importName,
                streamPrefix,
                new ObjectMapper().writeValueAsString(new TreeMap<>(backend.getSourceSettings())),
                String.join("\n", extraYaml));
    return Files.writeString(directory.resolve("import.yaml"), yaml);
  }

  public void startWriters(double changesPerSecond) {
    writers.startThreads(changesPerSecond);
  }

  /** Waits for the transactions in flight, and throws if a writer has failed. */
  public void stopWriters() throws IOException {
    writers.stopThreads();
  }

  public long getCommittedChangeCount() {
    return writers.getCommittedChangeCount();
  }

  /** Returns the number of transactions that the fence has refused. */
  public long getRefusedTransactionCount() {
    return writers.getRefusedTransactionCount();
  }

  /**
   * Makes a change log refuse writes and append its fence marker now. Without this call it does so
   * when a cutover has caught up, which keeps the fence short. It has no effect on PostgreSQL.
   */
  public void requestFence() throws IOException {
    backend.requestFence();
  }

  /** Stops the writers and compares every claim's stream with their record. */
  public LegacyAuditResult auditImport(RequestExecutor executor)
      throws IOException, InterruptedException {
    stopWriters();
    ImportedPayloads reader = new ImportedPayloads(new StoreClient(executor), streamPrefix);
    List<GroupInfo> partitions = Futures.await(new ClusterClient(executor).listPartitions());
    boolean[] isAudited = new boolean[revisions.length()];
    LegacyAuditResult total = LegacyAuditResult.EMPTY;
    if (partitions.size() >= MIN_SCANNED_PARTITION_COUNT) {
      total =
          sumAudits(
              partitions.size(),
              SCANNER_COUNT,
              index -> auditClaims(reader.readPartition(partitions.get(index)), isAudited));
    }
    total =
        total.addResult(
            sumAudits(
                revisions.length(),
                HistoryAudit.computeReaderCount(revisions.length()),
                id ->
                    isAudited[id]
                        ? LegacyAuditResult.EMPTY
                        : ClaimAuditor.auditClaim(
                            model, id, revisions.get(id), reader.readClaim(id))));
    for (Map.Entry<Integer, Integer> claim : probedRevisions.entrySet()) {
      total =
          total.addResult(
              ClaimAuditor.auditClaim(
                  model, claim.getKey(), claim.getValue(), reader.readClaim(claim.getKey())));
    }
    return total;
  }

  /** Leaves out the probes' claims. */
  private LegacyAuditResult auditClaims(
      Map<Integer, List<Payload>> payloadsByClaim, boolean[] isAudited) throws IOException {
    LegacyAuditResult result = LegacyAuditResult.EMPTY;
    for (Map.Entry<Integer, List<Payload>> claim : payloadsByClaim.entrySet()) {
      int id = claim.getKey();
      if (id >= 0 && id < isAudited.length) {
        isAudited[id] = true;
        result =
            result.addResult(
                ClaimAuditor.auditClaim(model, id, revisions.get(id), claim.getValue()));
      }
    }
    return result;
  }

  private interface IndexedAudit {
    LegacyAuditResult runAudit(int index) throws IOException;
  }

  private static LegacyAuditResult sumAudits(int count, int threadCount, IndexedAudit audit)
      throws InterruptedException {
    AtomicInteger nextIndex = new AtomicInteger();
    Callable<LegacyAuditResult> task =
        () -> {
          LegacyAuditResult result = LegacyAuditResult.EMPTY;
          for (int index = nextIndex.getAndIncrement();
              index < count;
              index = nextIndex.getAndIncrement()) {
            result = result.addResult(audit.runAudit(index));
          }
          return result;
        };
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      LegacyAuditResult total = LegacyAuditResult.EMPTY;
      for (Future<LegacyAuditResult> result :
          threads.invokeAll(Collections.nCopies(threadCount, task))) {
        total = total.addResult(result.get());
      }
      return total;
    } catch (ExecutionException e) {
      throw PinlogException.from(e);
    }
  }

  @Override
  public void close() throws IOException {
    try (backend) {
      stopWriters();
    }
  }
}
