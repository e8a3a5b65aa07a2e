package io.pinlog.local.legacy;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.StreamRecord;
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
    StoreClient store = new StoreClient(executor);
    AtomicInteger nextClaimId = new AtomicInteger();
    Callable<LegacyAuditResult> task =
        () -> {
          LegacyAuditResult result = LegacyAuditResult.EMPTY;
          for (int id = nextClaimId.getAndIncrement();
              id < revisions.length();
              id = nextClaimId.getAndIncrement()) {
            result =
                result.addResult(
                    ClaimAuditor.auditClaim(
                        model, id, revisions.get(id), readImportedPayloads(store, id)));
          }
          return result;
        };
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      LegacyAuditResult total = LegacyAuditResult.EMPTY;
      for (Future<LegacyAuditResult> result :
          threads.invokeAll(
              Collections.nCopies(HistoryAudit.computeReaderCount(revisions.length()), task))) {
        total = total.addResult(result.get());
      }
      for (Map.Entry<Integer, Integer> claim : probedRevisions.entrySet()) {
        total =
            total.addResult(
                ClaimAuditor.auditClaim(
                    model,
                    claim.getKey(),
                    claim.getValue(),
                    readImportedPayloads(store, claim.getKey())));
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

  private List<Payload> readImportedPayloads(StoreClient store, int claimId) {
    try {
      return store
          .scanRecords(streamPrefix + claimId, 0)
          .filter(record -> record.getKind() == RecordKind.IMPORTED)
          .map(StreamRecord::getPayload)
          .toList();
    } catch (PinlogException e) {
      if (e.getCode() == ErrorCode.NOT_FOUND) {
        return List.of();
      }
      throw e;
    }
  }
}
