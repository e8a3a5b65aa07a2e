package io.pinlog.systemtests.gateway;

import static io.pinlog.client.Futures.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.grpc.ManagedChannel;
import io.pinlog.api.Schedules;
import io.pinlog.api.v1.ListStreamsRequest;
import io.pinlog.api.v1.MissedRunRule;
import io.pinlog.api.v1.OverlapRule;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.PutScheduleRequest;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.Schedule;
import io.pinlog.api.v1.ScheduleServiceGrpc;
import io.pinlog.api.v1.ScheduleStatus;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.client.Addresses;
import io.pinlog.client.DeployClient;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.ScheduleClient;
import io.pinlog.client.StoreClient;
import io.pinlog.local.cluster.Examples;
import io.pinlog.local.cluster.LocalCluster;
import io.pinlog.local.cluster.LocalClusterOptions;
import io.pinlog.local.cluster.LocalNode;
import io.pinlog.systemtests.ClusterExtension;
import io.pinlog.testkit.ReleaseCompiler;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Schedules on three nodes: each interface, rollouts, faults and a restore. */
@Timeout(240)
class ScheduleTest {
  private static final String SOURCE =
      """
      import io.pinlog.sdk.*;
      import java.time.*;
      @Workflow(type = "TYPE", version = 1, startsOn = Job.Start.class)
      public final class Job implements Logic<Job.Start, Job.Event> {
        public sealed interface Event {}
        public record Start(Instant time) implements Event {}
        public record End() implements Event {}
        public Start applyEvent(Start state, Event event, Context context) {
          if (!(event instanceof Start start)) return context.completeWorkflow(state);
          // BUG
          context.startTimer("end", Duration.ofMillis(50), new End());
          return start;
        }
      }
      """;

  @RegisterExtension
  static final ClusterExtension CLUSTER =
      new ClusterExtension(
          options -> options.setPartitionCount(4).addNodeArguments("--in-process-worker"));

  @TempDir Path directory;
  private final HttpTester http = new HttpTester(CLUSTER.getCluster().getNode(0).getAddress());
  private final ScheduleClient schedules = new ScheduleClient(CLUSTER.getClient());

  @Test
  void eachInterfaceManagesTheSameSchedule() throws Exception {
    await(
        new DeployClient(CLUSTER.getClient()).deployRelease(Examples.getReleaseJar("counter-v1")));
    String path = "/v1/schedules/counter/yearly";
    String signal = "'type': 'Add', 'schemaVersion': 1, 'data': {'amount': 1}";
    Map<String, String> messagesByBody =
        Map.of(
            signal,
            "neither",
            "'cron': '0 2 * *', " + signal,
            "5 cron fields",
            "'cron': '@yearly', 'timeZone': 'UTC+2', " + signal,
            "IANA",
            "'cron': '@yearly', 'overlap': 'queue', " + signal,
            "BUFFER_ONE",
            "'cron': '@yearly', 'missedRuns': 'all', " + signal,
            "BUFFER_ALL or ALLOW",
            "'cron': '@yearly', 'endTimeMs': 1900000000, " + signal,
            "endTimeMs",
            "'cron': '@yearly', 'timeField': 'amount', " + signal,
            "without the time field",
            "'cron': '@yearly', " + signal.replace("amount", "amuont"),
            "cannot start a workflow");
    for (Map.Entry<String, String> entry : messagesByBody.entrySet()) {
      putSchedule(path, entry.getKey()).expectError(400, "INVALID_ARGUMENT", entry.getValue());
    }
    putSchedule("/v1/schedules/absent/a", "'cron': '@yearly', " + signal)
        .expectError(404, "NOT_FOUND", "absent");

    runCommand(
        "schedule",
        "create",
        "counter",
        "yearly",
        "Add",
        "{\"amount\": 1}",
        "--cron",
        "0 2 29 2 *",
        "--time-zone",
        "Europe/Berlin",
        "--paused");
    String definition = "'cron': '0 2 29 2 *', 'timeZone': 'Europe/Berlin', " + signal;
    assertThat(putSchedule(path, definition).expectSuccess().get("paused").asBoolean()).isTrue();
    putSchedule(path, "'overlap': 'allow', " + definition)
        .expectError(409, "CONFLICT", "--replace");
    putSchedule(path, "'overlap': 'terminate', 'replace': true, " + definition).expectSuccess();
    for (long timeMs : List.of(1_700_000_000_000L, 1_700_000_000_999L, 1_700_000_060_000L)) {
      http.sendPost(path + "/trigger", "{'timeMs': " + timeMs + "}").expectSuccess();
    }
    waitUntil(() -> schedules.getSchedule("counter", "yearly").getStartedCount() == 2);
    assertThat(listHeads(CLUSTER.getClient(), "counter/yearly"))
        .extracting(head -> head.getStreamId() + " " + head.getStatus())
        .containsExactly(
            "counter/yearly-2023-11-14T22:13:20Z STREAM_CANCELLED",
            "counter/yearly-2023-11-14T22:14:20Z STREAM_OPEN");

    ManagedChannel channel = Addresses.createChannelBuilder(http.address()).build();
    try {
      var service = ScheduleServiceGrpc.newBlockingStub(channel);
      ScheduleStatus resumed = service.resumeSchedule(Schedules.createName("counter", "yearly"));
      assertThat(Instant.ofEpochMilli(resumed.getNextTimesMs(0)).toString())
          .endsWith("-02-29T01:00:00Z");
      for (String name : List.of("y", "yearly-2", "yearly.3", "z")) {
        Schedule copy = resumed.getSchedule().toBuilder().setName(name).build();
        service.putSchedule(PutScheduleRequest.newBuilder().setSchedule(copy).build());
      }
    } finally {
      channel.shutdownNow();
    }
    List<String> names = new ArrayList<>();
    for (String cursor = ""; cursor != null; ) {
      JsonNode page =
          http.sendGet("/v1/schedules?type=counter&limit=2&cursor=" + cursor).expectSuccess();
      names.addAll(page.findValuesAsText("name"));
      cursor = page.get("cursor").textValue();
    }
    assertThat(names).containsExactly("y", "yearly", "yearly-2", "yearly.3", "z");
    runCommand("schedule", "pause", "counter", "yearly", "--reason", "audit");
    assertThat(runCommand("schedule", "list")).contains("PAUSED: audit", "-02-29T02:00:00+01:00");
    runCommand("schedule", "delete", "counter", "yearly");
    http.sendGet(path).expectError(404, "NOT_FOUND", "counter/yearly");
  }

  @Test
  void startThatAFaultyReleaseFailsContinuesAfterARollback() throws Exception {
    deploySource("rollout", SOURCE);
    deploySource(
        "rollout",
        SOURCE
            .replace("version = 1", "version = 2")
            .replace("// BUG", "if (state == null) throw new IllegalStateException();"));
    createSchedule("rollout", "a", OverlapRule.OVERLAP_ALLOW);
    waitUntil(() -> schedules.getSchedule("rollout", "a").getProblem().contains("LOGIC_FAILED"));
    long firstTimeMs = schedules.getSchedule("rollout", "a").getWaitingTimesMs(0);
    runCommand("rollback", "rollout");
    waitUntil(() -> schedules.getSchedule("rollout", "a").getStartedCount() >= 2);
    assertThat(checkRuns(CLUSTER.getClient(), "rollout", "a").getFirst().toEpochMilli())
        .isEqualTo(firstTimeMs);
  }

  /** Every second must have exactly one workflow, also in a cluster restored in the middle. */
  @Test
  void eachTimeHasOneRunUnderFaultsAndAfterARestore() throws Exception {
    deploySource("faults", SOURCE);
    List<String> names = IntStream.range(0, 12).mapToObj(index -> "s" + index).toList();
    for (String name : names) {
      createSchedule(
          "faults",
          name,
          name.hashCode() % 2 == 0 ? OverlapRule.OVERLAP_ALLOW : OverlapRule.OVERLAP_BUFFER_ALL);
    }
    LocalCluster cluster = CLUSTER.getCluster();
    cluster.getNode(1).kill();
    cluster.getNode(1).start();
    cluster.waitUntilHealthy();
    CLUSTER.splitPartition(1);
    cluster.getNode(2).pause();
    Thread.sleep(3_000);
    cluster.getNode(2).resume();
    cluster.waitUntilHealthy();
    String backup = directory.resolve("backup").toString();
    runCommand("backup", "create", backup);
    cluster.getNodes().forEach(LocalNode::kill);
    cluster.getNodes().forEach(LocalNode::start);
    cluster.waitUntilHealthy();
    checkSchedules(CLUSTER.getClient(), names);

    LocalClusterOptions options =
        new LocalClusterOptions(directory.resolve("restored"))
            .setNodeCount(1)
            .setPartitionCount(8)
            .setSmallJvms(true)
            .addNodeArguments("--in-process-worker");
    try (LocalCluster restored = LocalCluster.start(options);
        PinlogClient client = restored.connectClient()) {
      runCommand("backup", "restore", backup, "--address", restored.getAddresses());
      checkSchedules(client, names);
    }
  }

  private static void checkSchedules(PinlogClient client, List<String> names) {
    long timeMs = System.currentTimeMillis();
    for (String name : names) {
      waitUntil(
          () ->
              new ScheduleClient(client)
                  .getSchedule("faults", name).getRecentRunsList().stream()
                      .anyMatch(run -> run.getTimeMs() >= timeMs));
      checkRuns(client, "faults", name);
    }
  }

  /** Pauses the schedule, and returns the times of its workflows. */
  private static List<Instant> checkRuns(PinlogClient client, String type, String name) {
    ScheduleClient schedules = new ScheduleClient(client);
    schedules.pauseSchedule(type, name, "");
    String prefix = type + "/" + name + "-";
    waitUntil(
        () ->
            schedules.getSchedule(type, name).getStartedCount()
                == listHeads(client, prefix).size());
    boolean isSerial =
        schedules.getSchedule(type, name).getSchedule().getOverlap()
            == OverlapRule.OVERLAP_BUFFER_ALL;
    List<Instant> times = new ArrayList<>();
    List<StreamRecord> previous = List.of();
    for (StreamHead head : listHeads(client, prefix)) {
      Instant time = Instant.parse(head.getStreamId().substring(prefix.length()));
      List<StreamRecord> records =
          new StoreClient(client).scanRecords(head.getStreamId(), 0).toList();
      assertThat(records).filteredOn(record -> record.getKind() == RecordKind.SIGNAL).hasSize(1);
      assertThat(records.getFirst().getPayload().getData().toStringUtf8())
          .contains(time.toString());
      assertThat(records.getFirst().getTimeMs()).isGreaterThanOrEqualTo(time.toEpochMilli());
      if (!times.isEmpty()) {
        assertThat(time).isEqualTo(times.getLast().plusSeconds(1));
      }
      if (isSerial && !times.isEmpty()) {
        assertThat(previous).hasSize(2);
        assertThat(previous.getLast().getTimeMs())
            .isLessThanOrEqualTo(records.getFirst().getTimeMs());
      }
      times.add(time);
      previous = records;
    }
    return times;
  }

  private void createSchedule(String type, String name, OverlapRule overlap) {
    schedules.createSchedule(
        Schedule.newBuilder()
            .setStreamType(type)
            .setName(name)
            .setIntervalMs(1_000)
            .setOverlap(overlap)
            .setMissedRuns(MissedRunRule.MISSED_ALL)
            .setTimeField("time")
            .setSignal(
                Payload.newBuilder()
                    .setType("Start")
                    .setSchemaVersion(1)
                    .setData(ByteString.copyFromUtf8("{}")))
            .build());
  }

  private static List<StreamHead> listHeads(PinlogClient client, String prefix) {
    return new StoreClient(client)
        .scanStreams(ListStreamsRequest.newBuilder().setStreamIdPrefix(prefix).build())
        .sorted(Comparator.comparing(StreamHead::getStreamId))
        .toList();
  }

  private HttpTester.Result putSchedule(String path, String fields) throws Exception {
    return http.sendRequest(
        "PUT", path, HttpRequest.BodyPublishers.ofString("{" + fields.replace('\'', '"') + "}"));
  }

  private void deploySource(String type, String source) throws IOException {
    Path jar = Files.createTempFile(directory, "release", ".jar");
    Files.write(jar, ReleaseCompiler.compileRelease(source.replace("TYPE", type)));
    await(new DeployClient(CLUSTER.getClient()).deployRelease(jar));
  }

  private static void waitUntil(Callable<Boolean> condition) {
    Awaitility.await().atMost(Duration.ofSeconds(90)).pollDelay(Duration.ZERO).until(condition);
  }

  private static String runCommand(String... arguments) {
    return CLUSTER.runCommand(arguments).requireSuccess().output();
  }
}
