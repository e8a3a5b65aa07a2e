package io.pinlog.systemtests.retention;

import static io.pinlog.client.Futures.await;
import static io.pinlog.systemtests.retention.TicketApplication.waitUntilEqual;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.DeployOptions;
import io.pinlog.api.v1.GenerationList;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.RetentionPolicy;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.DeployClient;
import io.pinlog.client.Futures;
import io.pinlog.client.RetentionClient;
import io.pinlog.client.StoreClient;
import io.pinlog.client.Subscription;
import io.pinlog.client.WorkflowClient;
import io.pinlog.local.cluster.LocalCluster;
import io.pinlog.local.cluster.LocalNode;
import io.pinlog.local.cluster.NodeHttp;
import io.pinlog.systemtests.ClusterExtension;
import io.pinlog.systemtests.cluster.AuditedLoad;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jpountz.lz4.LZ4Factory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Searches every file of every node for a deleted payload, before and after a purge. */
final class PurgeTest {
  @RegisterExtension
  final ClusterExtension extension =
      new ClusterExtension(
          options ->
              options
                  .setPartitionCount(1)
                  .addJavaOptions("-Dpinlog.wal.retentionBytes=" + (4 << 20)));

  private final TicketApplication tickets = new TicketApplication(extension, "ticket");

  @Test
  void erasesDeletedPayloadsFromEveryFile() throws IOException {
    LocalCluster cluster = extension.getCluster();
    tickets.deployVersion(1, TicketApplication.ROW_PROJECTION);
    AuditedLoad.deployCounter(extension.getClient());
    List<String> secrets = Stream.generate(() -> UUID.randomUUID().toString()).limit(40).toList();
    for (int index = 0; index < secrets.size(); index++) {
      await(
          tickets.startSignal(
              "t" + index, "start", "Note", "{'text':'" + secrets.get(index).repeat(40) + "'}"));
      await(tickets.startSignal("t" + index, "close", "Close", "{}"));
    }
    // The child compresses its half of the records. The idle parent keeps both halves for a while.
    int childId = extension.splitPartition(1);
    Map<Integer, List<Integer>> indexesByGroup =
        IntStream.range(0, secrets.size())
            .boxed()
            .collect(Collectors.groupingBy(this::findGroupId));
    int childIndex = indexesByGroup.get(childId).getFirst();
    int lateIndex = indexesByGroup.get(childId).getLast();
    int parentIndex = indexesByGroup.get(1).getFirst();
    waitUntilEqual(
        () -> extension.runCommand("cluster", "status").output().contains("\nticket "), true);
    waitUntilEqual(
        () ->
            NodeHttp.fetchText(cluster.getNode(0).getAddress(), "/metrics")
                .contains("pinlog_stream_type_bytes{stream_type=\"ticket\"}"),
        true);
    deleteTicket(childIndex);

    LocalNode node = cluster.getNode(2);
    node.stop();
    tickets.assertCommandFails(node.getAddress() + ")", "cluster", "purge");
    // The node misses this deletion, and quarantines the files of its other store.
    deleteTicket(parentIndex);
    Files.writeString(
        node.getDataDirectory().resolve("groups/" + childId + "/manifest"), "corrupt");
    node.start();
    waitUntilEqual(
        () -> findLocations(secrets.get(childIndex)).contains("quarantined compressed records.run"),
        true);
    assertThat(findLocations(secrets.get(childIndex))).contains("wal", "compressed records.run");
    assertThat(findLocations(secrets.get(parentIndex))).contains("wal", "state.run");

    Request.Builder unprepared = Request.newBuilder();
    unprepared.getClusterBuilder().getPurgeBuilder().setRequestId("client of 0.2.0");
    assertThatThrownBy(() -> await(extension.getClient().execute(unprepared.build())))
        .hasMessageContaining("Purge again with");

    extension.runCommand("cluster", "purge").requireSuccess();

    assertThat(findLocations(secrets.get(childIndex))).isEmpty();
    assertThat(findLocations(secrets.get(parentIndex))).isEmpty();

    try (AuditedLoad load = new AuditedLoad(extension.getClient(), "load")) {
      assertThat(findLocations(secrets.get(lateIndex)))
          .contains("state.run", "compressed records.run");
      // The projection has yet to delete its row when the purge starts.
      deleteTicket(lateIndex);
      await(new ClusterClient(extension.getClient()).purgeCluster());
      assertThat(findLocations(secrets.get(lateIndex))).isEmpty();

      cluster.getNodes().forEach(LocalNode::kill);
      cluster.getNodes().forEach(LocalNode::start);
      cluster.waitUntilHealthy();
      load.assertNoViolations();
    }
    assertThat(tickets.readRows()).hasSize(secrets.size() - 3);
    assertThat(
            IntStream.range(0, secrets.size())
                .filter(index -> !tickets.readDeletionReason("t" + index).isEmpty()))
        .containsExactlyInAnyOrder(childIndex, parentIndex, lateIndex);
    assertThat(extension.runCommand("cluster", "scrub").requireSuccess().output())
        .contains(": 0 repaired");
  }

  @Test
  void erasesTheReportsOfRolloutsAndTheRowsOfARemovedProjection() throws IOException {
    DeployClient deploys = new DeployClient(extension.getClient());
    ClusterClient cluster = new ClusterClient(extension.getClient());
    String secret = UUID.randomUUID().toString();
    // The ticket's row is the last of many, and no deletion removes it.
    String projection =
        """
        @Projection(type = "$NAME", name = "$NAME", ignoresStateChanges = true)
        class Notes implements Projector<Note, String> {
          public void applyEvent(Note note, RecordInfo record, Rows<String> rows) {
            rows.putRow(record.streamId(), note.text());
            for (int index = 0; index < 1000; index++) rows.putRow(record.position() + "/" + index, "");
          }
          public String mergeRows(String left, String right) { return left; }
        }
        """;
    tickets.deployVersion(1, projection);
    Path changed =
        tickets.buildRelease(
            1,
            projection,
            "if (event instanceof Note note) context.emitEvent(new Send(note.text()));");
    await(deploys.deployTakeover(changed));
    // The first attempt reverts the takeover.
    waitUntilEqual(
        () ->
            await(
                tickets
                    .startSignal("t0", "start", "Note", "{'text':'" + secret + "'}")
                    .handle((_, error) -> error == null)),
        true);
    waitUntilEqual(() -> await(deploys.listApplications()).getFirst().hasRollout(), false);
    assertThatThrownBy(() -> await(deploys.deployTakeover(changed))).hasMessageContaining(secret);
    tickets.closeTicket("t0");
    for (int index = 0; index < 100; index++) {
      await(tickets.startSignal("other", "note-" + index, "Note", "{'text':''}"));
    }
    await(cluster.purgeCluster());
    GenerationList history = await(deploys.getHistory("ticket"));
    assertThat(history.getGenerationsList().toString()).contains(secret);
    assertThat(history.getFailedRolloutsList().toString()).contains(secret);

    deleteTicket(0);
    await(
        deploys.deployRelease(
            tickets.buildRelease(1, ""),
            DeployOptions.newBuilder().addRemoveProjections("ticket").build(),
            /* dryRun= */ false,
            _ -> {}));
    await(cluster.purgeCluster());
    assertThat(findLocations(secret)).allMatch(kind -> kind.endsWith(".log"));
    assertThat(await(deploys.getHistory("ticket")).toString())
        .doesNotContain(secret, "ticket/t0")
        .contains("removed by a purge");
  }

  /** ErasureTest covers an import's quarantine, and the test above the reports of rollouts. */
  @Test
  void erasesTheIdsAndTheDataThatEachFeatureHasStored(@TempDir Path archive) throws IOException {
    String secret = UUID.randomUUID().toString();
    String workflowId = "ticket/" + secret;
    String receiverId = workflowId + "-receiver";
    // The notice period of a plain stream outlasts the test, so only its data is secret.
    String ledgerId = "ledger/a";
    RetentionClient retention = new RetentionClient(extension.getClient());
    WorkflowClient workflows = new WorkflowClient(extension.getClient());
    StoreClient store = new StoreClient(extension.getClient());
    String handler =
        """
        @Effect(type = "$NAME", name = "pay", initialBackoffMs = 60_000)
        class Payment implements EffectHandler<Note, Close> {
          public Close runEffect(Note note, EffectContext context) { throw new IllegalStateException("Declined " + note); }
          public Close createFailureEvent(Note note, String message) { return new Close(); }
        }
        """;
    String statement =
        """
        if (event instanceof Send send) {
          context.emitEvent(state);
          context.scheduleEffect("pay", state);
          context.startTimer(state.text(), java.time.Duration.ofDays(1), state);
          context.sendSignal(send.target() + "-unstarted", send);
        } else if (event instanceof Note note && note.text().isEmpty()) {
          throw new IllegalStateException(state.text());
        }
        """;
    await(
        new DeployClient(extension.getClient())
            .deployRelease(
                tickets.buildRelease(1, TicketApplication.ROW_PROJECTION + handler, statement)));
    String note = "{'text':'" + secret + "'}";
    await(tickets.startSignal(secret, secret, "Note", note));
    // Enough records for a snapshot.
    IntStream.range(0, 50)
        .mapToObj(index -> tickets.startSignal(secret, secret + index, "Note", note))
        .toList()
        .forEach(Futures::await);
    long position =
        await(tickets.startSignal(secret, "send", "Send", "{'target':'" + receiverId + "'}"))
            .getPosition();
    waitUntilEqual(
        () -> runCommand("workflow", "deliveries", "--refused").contains(workflowId), true);
    waitUntilEqual(
        () -> await(store.listTasks(workflowId, "", 10)).toString().contains("Declined"), true);
    waitUntilEqual(() -> await(store.listTasks(workflowId, "", 10)).getTasksCount(), 2);
    await(tickets.startSignal(secret, "discarded", "Note", note));
    runCommand(
        "workflow", "reset", workflowId, "--to", String.valueOf(position), "--reason", secret);
    assertThatThrownBy(() -> await(tickets.startSignal(secret, "fail", "Note", "{'text':''}")))
        .hasMessageContaining(secret);
    await(workflows.cancelWorkflow(workflowId, "cancel", secret));
    runCommand(
        "workflow",
        "cancel-task",
        workflowId,
        await(store.listTasks(workflowId, "effect:", 1)).getTasks(0).getTaskId(),
        "--reason",
        secret);
    long epoch = await(store.acquireStream(ledgerId, "billing"));
    runCommand(
        "stream",
        "append",
        ledgerId,
        "--epoch",
        String.valueOf(epoch),
        "--type",
        "Note",
        "--data",
        note.replace('\'', '"'));

    await(retention.deleteWorkflow(workflowId));
    await(retention.deleteWorkflow(receiverId + "-unstarted"));
    await(retention.deleteStream(ledgerId));
    await(workflows.cancelWorkflow(receiverId, "cancel", secret));
    RetentionPolicy.Builder policy =
        RetentionPolicy.newBuilder().setNoticePeriodMs(1000).setClosedAfterMs(1000);
    await(
        retention.setPolicy(
            policy.setStreamType("ticket").setArchiveUrl(archive.toUri().toString()).build()));
    tickets.waitUntilDeleted(secret + "-receiver", "ARCHIVED");
    await(retention.deleteWorkflow(receiverId));
    waitUntilEqual(
        () -> {
          Subscription subscription = Subscription.open(extension.getClient(), List.of("ticket"));
          return subscription.pollChanges(Duration.ofMillis(500)).isEmpty()
              && subscription.isCaughtUp();
        },
        true);
    assertThat(findLocations(secret)).contains("wal");

    runCommand("cluster", "purge");

    assertThat(findLocations(secret)).allMatch(kind -> kind.endsWith(".log"));
    try (Stream<Path> files = Files.walk(archive)) {
      assertThat(files).noneMatch(file -> file.toString().endsWith(".gz.aes"));
    }
    assertThat(tickets.readRows()).isEmpty();
    assertThat(runCommand("workflow", "deliveries", "--refused")).doesNotContain(secret);
    for (LocalNode node : extension.getCluster().getNodes()) {
      for (String path : List.of("/v1/streams", "/v1/changes", "/v1/applications", "/metrics")) {
        assertThat(NodeHttp.fetchText(node.getAddress(), path)).doesNotContain(secret);
      }
    }
  }

  private String runCommand(String... arguments) {
    return extension.runCommand(arguments).requireSuccess().output();
  }

  private void deleteTicket(int index) {
    await(new RetentionClient(extension.getClient()).deleteWorkflow("ticket/t" + index));
  }

  private int findGroupId(int ticketIndex) {
    int slot = Slots.computeSlot("ticket/t" + ticketIndex);
    return await(new ClusterClient(extension.getClient()).listPartitions()).stream()
        .filter(partition -> Slots.containsSlot(partition.getSlots(), slot))
        .findAny()
        .orElseThrow()
        .getGroupId();
  }

  /** Describes the kinds of files, the nodes' own logs included, that contain {@code secret}. */
  private Set<String> findLocations(String secret) throws IOException {
    Set<String> locations = new TreeSet<>();
    byte[] pattern = secret.getBytes(UTF_8);
    for (LocalNode node : extension.getCluster().getNodes()) {
      List<File> roots = List.of(node.getDataDirectory().toFile(), node.getLogFile().toFile());
      for (File file : com.google.common.io.Files.fileTraverser().breadthFirst(roots)) {
        String prefix = file.getName().startsWith("corrupt-") ? "quarantined " : "";
        String kind = file.getName().replaceFirst("^(corrupt-\\d+\\.)?\\p{XDigit}+\\.", "");
        byte[] content = readIfPresent(file);
        if (Bytes.indexOf(content, pattern) >= 0) {
          locations.add(prefix + kind);
        }
        if (kind.endsWith(".run") && Bytes.indexOf(decompressFrames(content), pattern) >= 0) {
          locations.add(prefix + "compressed " + kind);
        }
      }
    }
    return locations;
  }

  private static byte[] readIfPresent(File file) throws IOException {
    try {
      return file.isFile() ? Files.readAllBytes(file.toPath()) : new byte[0];
    } catch (NoSuchFileException e) {
      return new byte[0];
    }
  }

  /**
   * Follows docs/internals/formats/store.md. The last frame of an unfinished run may be incomplete.
   */
  private static byte[] decompressFrames(byte[] run) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    for (ByteBuffer frames = ByteBuffer.wrap(run); frames.remaining() >= 3 * Integer.BYTES; ) {
      int length = frames.position(frames.position() + Integer.BYTES).getInt();
      int rawLength = frames.getInt();
      byte[] content = new byte[Math.min(length, frames.remaining())];
      frames.get(content);
      if (rawLength > 0 && content.length == length) {
        output.writeBytes(
            LZ4Factory.safeInstance().safeDecompressor().decompress(content, rawLength));
      }
    }
    return output.toByteArray();
  }
}
