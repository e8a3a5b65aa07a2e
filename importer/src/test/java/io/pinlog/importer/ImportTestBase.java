package io.pinlog.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.AppendRequest;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.LoadStreamResponse;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.client.Futures;
import io.pinlog.client.StoreClient;
import io.pinlog.importer.config.ConfigurationParser;
import io.pinlog.importer.config.ImportConfiguration;
import io.pinlog.importer.cutover.SourceProber;
import io.pinlog.importer.source.CheckReport;
import io.pinlog.importer.source.LegacyPayloads;
import io.pinlog.importer.verify.ImportVerifier;
import io.pinlog.importer.verify.VerificationReport;
import io.pinlog.local.legacy.LegacyDatabase;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs importers in this process against an {@link InMemoryCluster}. */
@Timeout(180)
abstract class ImportTestBase {
  static final String PREFIX = LegacyDatabase.STREAM_PREFIX;

  final InMemoryCluster cluster = new InMemoryCluster();
  final StoreClient store = new StoreClient(cluster);
  private final List<RunningImporter> importers = new ArrayList<>();
  final List<SourceProber> probers = new ArrayList<>();

  @TempDir Path directory;
  ImportAdministrator administrator;

  record RunningImporter(Thread thread, CompletableFuture<Boolean> outcome) {
    void stopImporter() throws InterruptedException {
      thread.interrupt();
      thread.join();
    }

    void awaitExit() {
      Futures.await(outcome);
    }
  }

  @BeforeEach
  void declareStreamType() {
    Futures.await(store.declareStreamType("claim"));
  }

  @BeforeEach
  void startProbers() {
    InMemoryCluster.NODE_IDS.forEach(
        nodeId ->
            probers.add(
                SourceProber.start(
                    cluster, cluster::getClusterId, nodeId, cluster::getConfigurationIndexes)));
  }

  @AfterEach
  void stopImporters() throws InterruptedException {
    for (RunningImporter importer : importers) {
      importer.stopImporter();
    }
    probers.forEach(SourceProber::close);
    cluster.close();
  }

  /** Starts an importer with the file import.yaml. */
  RunningImporter startImporter() throws IOException {
    return startImporter(cluster);
  }

  RunningImporter startImporter(RequestExecutor executor) throws IOException {
    ImportConfiguration configuration = readConfiguration();
    Importer importer = Importer.acquireImport(executor, configuration);
    administrator = new ImportAdministrator(cluster, configuration.mapping().name());
    CompletableFuture<Boolean> outcome = new CompletableFuture<>();
    importers.add(
        new RunningImporter(
            Thread.ofPlatform()
                .start(
                    () -> {
                      try {
                        importer.runImport();
                        outcome.complete(true);
                      } catch (IOException | InterruptedException | RuntimeException e) {
                        outcome.completeExceptionally(e);
                      }
                    }),
            outcome));
    return importers.getLast();
  }

  RunningImporter startStreaming() throws IOException, InterruptedException {
    RunningImporter importer = startImporter();
    administrator.awaitStatus(status -> status.phase() == ImportStatus.Phase.STREAMING);
    return importer;
  }

  ImportConfiguration readConfiguration() throws IOException {
    return ConfigurationParser.parseFile(directory.resolve("import.yaml"));
  }

  void resynchronizeImport() throws IOException {
    new ImportPlanner(cluster, readConfiguration()).resynchronizeImport();
  }

  void editConfiguration(String original, String replacement) throws IOException {
    Path file = directory.resolve("import.yaml");
    Files.writeString(file, Files.readString(file).replace(original, replacement));
  }

  List<String> readTypes(String key) {
    return store.scanRecords(PREFIX + key, 0).map(record -> record.getPayload().getType()).toList();
  }

  CheckReport checkImport() throws IOException {
    return new ImportPlanner(cluster, readConfiguration()).checkImport();
  }

  /** Also waits until every change committed so far is applied. */
  VerificationReport verifyImport() throws IOException, InterruptedException {
    administrator.awaitStatus(status -> status.copyPercent() == 100);
    return ImportVerifier.verifyImport(cluster, readConfiguration().mapping().name(), _ -> {});
  }

  void assertVerified() throws IOException, InterruptedException {
    assertThat(verifyImport().mismatches()).isEmpty();
  }

  List<JsonNode> readEvents(String key) throws IOException {
    List<JsonNode> events = new ArrayList<>();
    for (StreamRecord record : store.scanRecords(PREFIX + key, 0).toList()) {
      events.add(parseJson(record.getPayload().getData().toStringUtf8()));
    }
    return events;
  }

  /** Returns the text at a JSON pointer in each event of a stream. */
  List<String> readField(String key, String pointer) throws IOException {
    return readEvents(key).stream().map(event -> event.at(pointer).asText()).toList();
  }

  /** Appends as the owner of the stream type, which stands in for a workflow. */
  void appendEvent(String key) {
    Futures.await(store.acquireStreamType("claim", "worker"));
    LoadStreamResponse stream = Futures.await(store.loadHead(PREFIX + key));
    StreamRecord.Builder record =
        StreamRecord.newBuilder()
            .setRequestId(UUID.randomUUID().toString())
            .setPayload(Payload.newBuilder().setType("Noted").setSchemaVersion(1));
    Futures.await(
        store.appendRecords(
            AppendRequest.newBuilder()
                .setStreamId(PREFIX + key)
                .setEpoch(stream.getOwnership().getEpoch())
                .setExpectedPosition(stream.getHead().getNextPosition())
                .addRecords(record)
                .build()));
  }

  static JsonNode parseJson(String json) throws IOException {
    return LegacyPayloads.EXACT_READER.readTree(json);
  }

  static void assertFails(ErrorCode code, String messagePart, ThrowingCallable action) {
    assertThatThrownBy(action)
        .hasMessageContaining(messagePart)
        .isInstanceOfSatisfying(
            PinlogException.class, error -> assertThat(error.getCode()).isEqualTo(code));
  }
}
