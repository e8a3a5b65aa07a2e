package io.pinlog.systemtests.deploy;

import static io.pinlog.client.Futures.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.DeployOptions;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.ProjectionView;
import io.pinlog.api.v1.ReadStreamRequest;
import io.pinlog.client.DeployClient;
import io.pinlog.client.ProjectionClient;
import io.pinlog.client.StoreClient;
import io.pinlog.client.Subscription;
import io.pinlog.client.WorkflowClient;
import io.pinlog.local.cluster.Polling;
import io.pinlog.systemtests.ClusterExtension;
import io.pinlog.testkit.ReleaseCompiler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Projections, subscriptions and history reads agree with the logic while schemas change. */
class ConsumerConversionTest {
  @RegisterExtension
  static final ClusterExtension CLUSTER =
      new ClusterExtension(options -> options.setNodeCount(1).setPartitionCount(2));

  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final String UPCASTER =
      "@Upcaster static Fee2 addCurrency(Fee1 fee) { return new Fee2(fee.cents(), \"USD\"); }";
  private static final String BATCH_UPCASTER =
      """
        @Upcaster static List<Fee1> splitBatch(Batch batch) {
          return batch.amounts().stream().map(Fee1::new).toList();
        }
        """;
  private static final String DOWNCASTER =
      "@Downcaster static Fee1 removeCurrency(Fee2 fee) { return new Fee1(fee.cents()); }";

  private final DeployClient deploys = new DeployClient(CLUSTER.getClient());
  private String streamType;

  @Test
  void projectionReadsTheOriginalOfADowncastSignal() throws IOException {
    streamType = "original";
    deployRelease(formatLogic(1, "Fee1", ""));
    sendSignal("old", "Fee", 1, "{'cents':3}");
    deployRelease(formatLogic(2, "Fee2", UPCASTER + DOWNCASTER) + formatProjector("Fee2", ""));
    sendSignal("old", "Fee", 2, "{'cents':500,'currency':'EUR'}");
    assertThat(readRows()).containsExactly("EUR=500", "USD=3");
  }

  @Test
  void eventsAfterCompletionReachNoConsumer() throws Exception {
    streamType = "completed";
    deployRelease(formatLogic(1, "Fee1", BATCH_UPCASTER));
    sendSignal("a", "Batch", 1, "{'amounts':[1,99,1000,2000]}");
    deployRelease(formatLogic(2, "Fee2", BATCH_UPCASTER + UPCASTER) + formatProjector("Fee2", ""));

    assertThat(readRows()).containsExactly("USD=100");
    List<Payload> expected =
        List.of(
            createPayload("Fee", 2, "{'cents':1,'currency':'USD'}"),
            createPayload("Fee", 2, "{'cents':99,'currency':'USD'}"));
    ReadStreamRequest read =
        ReadStreamRequest.newBuilder().setStreamId("completed/a").setUpcast(true).build();
    assertThat(
            await(new StoreClient(CLUSTER.getClient()).readStream(read))
                .getUpcast(0)
                .getEventsList())
        .isEqualTo(expected);
    Subscription subscription = Subscription.open(CLUSTER.getClient(), List.of(streamType));
    subscription.setUpcast(true);
    assertThat(subscription.pollChanges(TIMEOUT).getFirst().getUpcast().getEventsList())
        .isEqualTo(expected);
  }

  @Test
  void downcastSignalThatCompletesItsWorkflowKeepsItsFields() throws IOException {
    streamType = "truncated";
    String converters =
        """
        @Downcaster static Batch removeCurrency(Batch2 batch) { return new Batch(batch.amounts()); }
        @Upcaster static List<Fee2> splitBatch(Batch2 batch) {
          return batch.amounts().stream().map(cents -> new Fee2(cents, batch.currency())).toList();
        }
        """;
    deployRelease(formatLogic(1, "Fee1", BATCH_UPCASTER));
    sendSignal("old", "Fee", 1, "{'cents':3}");
    deployRelease(
        formatLogic(2, "Fee2", BATCH_UPCASTER + UPCASTER + DOWNCASTER + converters)
            + formatProjector("Fee2", ""));

    sendSignal("old", "Batch", 2, "{'amounts':[99,1000],'currency':'EUR'}");

    assertThat(readRows()).containsExactly("EUR=99", "USD=3");
    ReadStreamRequest read =
        ReadStreamRequest.newBuilder().setStreamId("truncated/old").setUpcast(true).build();
    assertThat(
            await(new StoreClient(CLUSTER.getClient()).readStream(read))
                .getUpcast(1)
                .getEventsList())
        .containsExactly(createPayload("Fee", 2, "{'cents':99,'currency':'EUR'}"));
  }

  @Test
  void projectorUpcastsFromTheEventClassOfTheLogic() throws IOException {
    streamType = "ahead";
    deployRelease(formatLogic(1, "Fee1", "") + formatProjector("Fee2", UPCASTER));
    sendSignal("a", "Fee", 1, "{'cents':3}");
    assertThat(readRows()).containsExactly("USD=3");
  }

  @Test
  void projectorOfAnOlderSchemaVersionReceivesDowncastEvents() throws IOException {
    streamType = "behind";
    deployRelease(formatLogic(1, "Fee2", DOWNCASTER) + formatProjector("Fee1", ""));
    sendSignal("a", "Fee", 2, "{'cents':3,'currency':'EUR'}");
    assertThat(readRows()).containsExactly("USD=3");
  }

  @Test
  void projectionAppliesANewSchemaVersionDuringARampAndAfterARollback() throws IOException {
    streamType = "ramped";
    deployRelease(formatLogic(1, "Fee1", "") + formatProjector("Fee1", ""));
    Path jar =
        buildRelease(formatLogic(2, "Fee2", UPCASTER + DOWNCASTER) + formatProjector("Fee2", ""));
    await(
        deploys.deployRelease(
            jar, DeployOptions.newBuilder().setRampPercent(50).build(), false, _ -> {}));
    sendBothVersions();
    assertThat(readRows()).containsExactly("EUR=100", "USD=10");
    await(deploys.rollBackApplication(streamType));
    sendBothVersions();
    assertThat(readRows()).containsExactly("EUR=200", "USD=20");
  }

  @Test
  void convertersChainAcrossReleases() throws IOException {
    streamType = "chained";
    deployRelease(formatLogic(1, "Fee1", ""));
    sendSignal("old", "Fee", 1, "{'cents':3}");
    deployRelease(formatLogic(2, "Fee2", UPCASTER + DOWNCASTER) + formatProjector("Fee2", ""));
    String converters =
        """
        @Upcaster static Fee3 addNote(Fee2 fee) { return new Fee3(fee.cents(), fee.currency(), ""); }
        @Downcaster static Fee2 removeNote(Fee3 fee) { return new Fee2(fee.cents(), fee.currency()); }
        """;
    Path jar =
        buildRelease(formatLogic(3, "Fee3", UPCASTER + converters) + formatProjector("Fee3", ""));
    await(
        deploys.deployRelease(
            jar, DeployOptions.newBuilder().setRampPercent(50).build(), false, _ -> {}));
    sendSignal("old", "Fee", 3, "{'cents':4,'currency':'EUR','note':''}");
    assertThat(
            await(new StoreClient(CLUSTER.getClient()).readStream("chained/old", 1))
                .getRecords(0)
                .getDeliveredPayload())
        .isEqualTo(createPayload("Fee", 1, "{'cents':4}"));
    assertThat(readRows()).containsExactly("EUR=4", "USD=3");
  }

  private void sendBothVersions() {
    for (int key = 0; key < 10; key++) {
      sendSignal(String.valueOf(key), "Fee", 1, "{'cents':1}");
      sendSignal(String.valueOf(key), "Fee", 2, "{'cents':10,'currency':'EUR'}");
    }
  }

  private String formatLogic(int version, String eventClass, String converters) {
    return """
        @Workflow(type = "%1$s", version = %2$d, startsOn = %3$s.class)
        class FeeLogic implements Logic<State, %3$s> {
          public State applyEvent(State state, %3$s fee, Context context) {
            if (fee.cents() == 99) { return context.completeWorkflow(new State()); }
            return new State();
          }
          %4$s
        }
        """
        .formatted(streamType, version, eventClass, converters);
  }

  private String formatProjector(String eventClass, String converters) {
    return """
        @Projection(type = "%1$s", name = "%1$s")
        class Totals implements Projector<%2$s, Long> {
          public void applyEvent(%2$s fee, RecordInfo record, Rows<Long> rows) {
            rows.mergeRow(fee.currency(), fee.cents());
          }
          public Long mergeRows(Long left, Long right) { return left + right; }
          %3$s
        }
        """
        .formatted(streamType, eventClass, converters);
  }

  private void deployRelease(String source) throws IOException {
    await(deploys.deployRelease(buildRelease(source)));
  }

  private Path buildRelease(String source) throws IOException {
    String declarations =
        """
        import io.pinlog.sdk.*;
        import java.util.List;
        record State() {}
        record Batch(List<Long> amounts) {}
        @Schema(name = "Batch", version = 2) record Batch2(List<Long> amounts, String currency) {}
        @Schema(name = "Fee") record Fee1(long cents) { String currency() { return "USD"; } }
        @Schema(name = "Fee", version = 2) record Fee2(long cents, String currency) {}
        @Schema(name = "Fee", version = 3) record Fee3(long cents, String currency, String note) {}
        """;
    return Files.write(
        Files.createTempFile(CLUSTER.getCluster().getDirectory(), streamType, ".jar"),
        ReleaseCompiler.compileRelease(declarations + source));
  }

  private void sendSignal(String key, String type, int schemaVersion, String json) {
    await(
        new WorkflowClient(CLUSTER.getClient())
            .sendSignal(
                streamType + "/" + key,
                UUID.randomUUID().toString(),
                createPayload(type, schemaVersion, json)));
  }

  private List<String> readRows() {
    ProjectionClient projections = new ProjectionClient(CLUSTER.getClient());
    boolean caughtUp =
        Polling.waitUntil(() -> await(projections.getStatus(streamType)).getLagMs() == 0, TIMEOUT);
    ProjectionView view = await(projections.listRows(streamType, null, 10));
    assertThat(caughtUp).as(view.toString()).isTrue();
    return view.getRowsList().stream()
        .map(row -> row.getKey() + "=" + row.getValue().toStringUtf8())
        .toList();
  }

  private static Payload createPayload(String type, int schemaVersion, String json) {
    return Payload.newBuilder()
        .setType(type)
        .setSchemaVersion(schemaVersion)
        .setData(ByteString.copyFromUtf8(json.replace('\'', '"')))
        .build();
  }
}
