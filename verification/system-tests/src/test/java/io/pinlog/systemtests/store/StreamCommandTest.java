package io.pinlog.systemtests.store;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.pinlog.api.HistoryFile;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.client.StoreClient;
import io.pinlog.local.cluster.CliProcess;
import io.pinlog.local.cluster.Processes;
import io.pinlog.systemtests.ClusterExtension;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class StreamCommandTest {
  @RegisterExtension
  static final ClusterExtension CLUSTER = new ClusterExtension(options -> options.setNodeCount(1));

  @TempDir private Path directory;

  @Test
  void handsOffAppendsReadsAndExports() throws IOException {
    String epoch =
        runJson("stream", "handoff", "order/1", "--owner", "a", "--expected-epoch", "0", "--json")
            .get("epoch")
            .asText();
    String[] append = {
      "stream",
      "append",
      "order/1",
      "--epoch",
      epoch,
      "--type",
      "Placed",
      "--data",
      "{\"note\": \"größe\"}",
      "--request-id",
      "first",
      "--json"
    };
    assertThat(runJson(append).get("duplicate").asBoolean()).isFalse();
    assertThat(runJson(append).get("duplicate").asBoolean()).isTrue();
    Path dataFile = Files.write(directory.resolve("data"), new byte[] {-1, 0});
    String[] appendFile = {
      "stream",
      "append",
      "order/1",
      "--epoch",
      epoch,
      "--type",
      "Scanned",
      "--data-file",
      dataFile.toString(),
      "--json"
    };
    assertThat(runJson(appendFile).get("position").asLong()).isEqualTo(1);

    CLUSTER.runCommand("stream", "handoff", "order", "--owner", "b").requireSuccess();
    CliProcess.Result stale = CLUSTER.runCommand(appendFile);
    assertThat(stale.exitCode()).isNotZero();
    assertThat(stale.output() + stale.errorOutput())
        .contains("STALE_EPOCH", "order/1", "found epoch " + epoch);

    JsonNode page = runJson("stream", "read", "order/1", "--limit", "1", "--json");
    assertThat(page.at("/records/0/data/note").asText()).isEqualTo("größe");
    assertThat(page.get("next").asLong()).isEqualTo(1);

    Path file = directory.resolve("order.history");
    CLUSTER.runCommand("stream", "export", "order", "--output", file.toString()).requireSuccess();
    List<StreamRecord> exported = new ArrayList<>();
    HistoryFile.readChanges(file, change -> exported.add(change.getRecord()));
    assertThat(exported)
        .hasSize(2)
        .isEqualTo(new StoreClient(CLUSTER.getClient()).scanRecords("order/1", 0).toList());
    Files.write(file, Arrays.copyOf(Files.readAllBytes(file), (int) Files.size(file) - 1));
    assertThatThrownBy(() -> HistoryFile.readChanges(file, change -> {}))
        .isInstanceOf(IOException.class);
  }

  @Test
  void failsIfStandardOutputCannotBeWritten() throws Exception {
    Process process =
        new ProcessBuilder(Processes.createPinlogCommand(List.of("-Xmx256m"), List.of("--version")))
            .redirectOutput(Path.of("/dev/full").toFile())
            .start();
    assertThat(new String(process.getErrorStream().readAllBytes(), UTF_8))
        .contains("standard output failed");
    assertThat(process.waitFor()).isEqualTo(1);
  }

  @Test
  void tokenFileIsUtf8WithOptionalByteOrderMark() throws IOException {
    Path file = directory.resolve("token");
    String[] command = {"workflow", "list", "--token-file", file.toString()};
    Files.writeString(file, "token\r\n", UTF_16);
    assertThat(CLUSTER.runCommand(command).errorOutput())
        .contains("INVALID_ARGUMENT: " + file + ": expected UTF-8");
    // The cluster is not secured, so the token must be empty.
    Files.writeString(file, "\uFEFF\r\n");
    CLUSTER.runCommand(command).requireSuccess();
  }

  private static JsonNode runJson(String... arguments) {
    return CLUSTER.runCommand(arguments).requireSuccess().parseJson();
  }
}
