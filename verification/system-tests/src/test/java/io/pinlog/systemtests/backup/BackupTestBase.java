package io.pinlog.systemtests.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.pinlog.api.v1.ListStreamsRequest;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.StoreClient;
import io.pinlog.local.cluster.CliProcess;
import io.pinlog.systemtests.ClusterExtension;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;

/** A backup directory, and the commands that use it. */
abstract class BackupTestBase {
  @TempDir Path temporaryDirectory;

  Path getBackupDirectory() {
    return temporaryDirectory.resolve("nightly backups");
  }

  CliProcess.Result runBackupCommand(ClusterExtension cluster, String command, String... options) {
    return cluster.runCommand(
        Stream.concat(
                Stream.of("backup", command, getBackupDirectory().toString()), Stream.of(options))
            .toArray(String[]::new));
  }

  JsonNode createBackup(ClusterExtension cluster) {
    return runBackupCommand(cluster, "create", "--json").requireSuccess().parseJson();
  }

  interface Fault {
    void injectFault() throws IOException;
  }

  /** Returns a client that injects {@code fault} before the first matching request. */
  static PinlogClient interceptOnce(
      ClusterExtension cluster, Predicate<Request> trigger, Fault fault) {
    AtomicBoolean hasRun = new AtomicBoolean();
    return cluster
        .getClient()
        .withInterceptor(
            next ->
                request -> {
                  try {
                    if (trigger.test(request) && !hasRun.getAndSet(true)) {
                      fault.injectFault();
                    }
                  } catch (IOException e) {
                    throw new UncheckedIOException(e);
                  }
                  return next.execute(request);
                });
  }

  static void assertFailure(CliProcess.Result result, String message) {
    assertThat(result.errorOutput()).contains(message).doesNotContain("INTERNAL");
    assertThat(result.exitCode()).isEqualTo(1);
  }

  /** Returns the serialized records of each stream. */
  static Map<String, List<ByteString>> readHistories(ClusterExtension cluster) {
    StoreClient store = new StoreClient(cluster.getClient());
    return store
        .scanStreams(ListStreamsRequest.getDefaultInstance())
        .map(StreamHead::getStreamId)
        .collect(
            Collectors.toMap(
                streamId -> streamId,
                streamId ->
                    store.scanRecords(streamId, 0).map(StreamRecord::toByteString).toList()));
  }

  static void assertContainsHistories(
      ClusterExtension cluster, Map<String, List<ByteString>> expected) {
    Map<String, List<ByteString>> found = readHistories(cluster);
    assertThat(expected).isNotEmpty();
    expected.forEach(
        (streamId, records) ->
            assertThat(found.get(streamId))
                .as(streamId)
                .startsWith(records.toArray(ByteString[]::new)));
  }
}
