package io.pinlog.systemtests.deploy;

import static io.pinlog.client.Futures.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.DeployOptions;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.RollbackOptions;
import io.pinlog.api.v1.SignalResponse;
import io.pinlog.client.DeployClient;
import io.pinlog.client.ProjectionClient;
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
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Handlers, converters and projectors that run from other releases than a stream's logic. */
class BindingTest {
  @RegisterExtension static final ClusterExtension CLUSTER = new ClusterExtension();

  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  /** Each schema version of Credit has its own field name, and converters to the previous only. */
  private static final String SOURCE =
      """
      import io.pinlog.sdk.*;
      sealed interface Event {}
      record Open() implements Event {}
      record Transfer(String target) implements Event {}
      record Deposit() implements Event {}
      @Schema(version = SCHEMA) record Credit(long pointsSCHEMA) implements Event {}
      record Account(long points) {}
      @Workflow(type = "TYPE", version = LOGIC, startsOn = Open.class)
      class AccountLogic implements Logic<Account, Event> {
        public Account applyEvent(Account account, Event event, Context context) {
          if (event instanceof Transfer transfer) {
            context.sendSignal(transfer.target(), new Credit(30));
            return new Account(account.points() - 30);
          } else if (event instanceof Deposit deposit) {
            context.scheduleEffect("bank", deposit);
            return account;
          }
          return new Account(event instanceof Credit credit ? account.points() + credit.pointsSCHEMA() : 100);
        }
        CONVERTERS
      }
      @Effect(type = "TYPE", name = "bank")
      class Bank implements EffectHandler<Deposit, Credit> {
        public Credit runEffect(Deposit deposit, EffectContext context) { return new Credit(LOGIC); }
        public Credit createFailureEvent(Deposit deposit, String message) { return new Credit(0); }
      }
      """;

  private static final String DOWNCASTER =
      """
      @Schema(name = "Credit", version = PREVIOUS) record OldCredit(long pointsPREVIOUS) {}
      @Downcaster static OldCredit downcast(Credit credit) { return new OldCredit(credit.pointsSCHEMA()); }
      """;
  private static final String BOTH_CONVERTERS =
      DOWNCASTER
          + "@Upcaster static Credit upcast(OldCredit credit) { return new Credit(credit.pointsPREVIOUS()); }";
  private static final String PROJECTION =
      """
      @Projection(type = "TYPE", name = "TYPE", version = LOGIC)
      class Credits implements Projector<Credit, Long> {
        public void applyEvent(Credit credit, RecordInfo record, Rows<Long> rows) {
          rows.mergeRow("all", credit.pointsSCHEMA());
        }
        public Long mergeRows(Long left, Long right) { return left + right; }
      }
      """;

  private final DeployClient deploys = new DeployClient(CLUSTER.getClient());
  private final WorkflowClient workflows =
      new WorkflowClient(CLUSTER.getClient().withTimeout(TIMEOUT));

  @ParameterizedTest
  @ValueSource(strings = {"ramp", "rollback"})
  void newerStreamTransfersToOlderOne(String operation) throws IOException {
    String type = "transfer-" + operation;
    deployRelease(buildRelease(type, 1, 1, "", ""), 100);
    String receiver = startStream(type, 1);
    deployRelease(buildRelease(type, 2, 2, BOTH_CONVERTERS, ""), 50);
    String sender = startStream(type, 2);
    if (operation.equals("rollback")) {
      await(deploys.rollBackApplication(type));
    }

    sendTransfer(sender, receiver);
    waitUntilBalanceEquals(receiver, 130);
    waitUntilBalanceEquals(sender, 70);
  }

  @Test
  void shadowReceivesDowncastSignalsAndResults() throws IOException {
    deployRelease(buildRelease("shadowed", 1, 1, "", ""), 100);
    String stream = startStream("shadowed", 1);
    await(deploys.deployTakeover(buildRelease("shadowed", 1, 2, BOTH_CONVERTERS, "")));

    sendSignal(stream, "Credit", 2, "{\"points2\":30}");
    sendSignal(stream, "Deposit", 1, "{}");
    waitUntilBalanceEquals(stream, 131);
    await(deploys.finalizeTakeover("shadowed"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"rollback", "zero-ramp", "next-ramp"})
  void effectRunsOnHandlerWhoseResultItsStreamReads(String operation) throws IOException {
    String type = "effect-" + operation;
    deployRelease(buildRelease(type, 1, 1, "", ""), 100);
    Path second = buildRelease(type, 2, 2, DOWNCASTER, "");
    deployRelease(second, 50);
    String stream = startStream(type, 2);
    switch (operation) {
      case "rollback" -> await(deploys.rollBackApplication(type));
      case "zero-ramp" -> deployRelease(second, 0);
      default -> deployRelease(buildRelease(type, 3, 2, DOWNCASTER, ""), 50);
    }

    sendSignal(stream, "Deposit", 1, "{}");
    waitUntilBalanceEquals(stream, 102);
  }

  @Test
  void convertersOfSeveralReleasesChain() throws IOException {
    deployRelease(buildRelease("chained", 1, 1, "", ""), 100);
    String oldStream = startStream("chained", 1);
    deployRelease(buildRelease("chained", 2, 2, BOTH_CONVERTERS, ""), 100);
    deployRelease(buildRelease("chained", 3, 3, BOTH_CONVERTERS, ""), 100);
    String newStream = startStream("chained", 3);

    sendTransfer(newStream, oldStream);
    sendSignal(oldStream, "Deposit", 1, "{}");
    waitUntilBalanceEquals(oldStream, 133);
    sendTransfer(oldStream, newStream);
    waitUntilBalanceEquals(newStream, 100);
  }

  @ParameterizedTest
  @ValueSource(strings = {"same", "raised"})
  void projectionAdvancesDuringRampAndAfterRollback(String projectionVersion) throws IOException {
    String type = "projected-" + projectionVersion;
    String projection =
        projectionVersion.equals("same") ? PROJECTION.replace("LOGIC", "1") : PROJECTION;
    deployRelease(buildRelease(type, 1, 1, "", projection), 100);
    String oldStream = startStream(type, 1);
    deployRelease(
        buildRelease(type, 2, 2, BOTH_CONVERTERS.replace("@Downcaster", ""), projection), 50);
    String newStream = startStream(type, 2);

    for (int expectedTotal : List.of(11, 22)) {
      sendSignal(newStream, "Credit", 2, "{\"points2\":1}");
      sendSignal(oldStream, "Credit", 1, "{\"points1\":10}");
      assertThat(
              Polling.waitUntil(
                  () -> readTotals(type).equals(List.of(String.valueOf(expectedTotal))), TIMEOUT))
          .isTrue();
      await(
          deploys.rollBackApplication(
              type,
              RollbackOptions.newBuilder().setToGeneration(1).setKeep(true).build(),
              false,
              _ -> {}));
    }
  }

  @Test
  void removingProjectionNeedsFlag() throws IOException {
    deployRelease(buildRelease("removal", 1, 1, "", PROJECTION), 100);
    String jar = buildRelease("removal", 2, 1, "", "").toString();

    assertThat(CLUSTER.runCommand("deploy", jar).errorOutput())
        .contains("--remove-projection removal");
    assertThat(
            CLUSTER
                .runCommand("deploy", jar, "--remove-projection", "removal")
                .requireSuccess()
                .output())
        .contains("Projection removal: removed", "handler/removal/bank: the classes of release");
  }

  @Test
  void hotfixReachesARampThroughThePrintedFlag() throws IOException {
    deployRelease(buildRelease("hotfix", 1, 1, "", ""), 100);
    Path ramp = buildRelease("hotfix", 2, 1, "", "");
    deployRelease(ramp, 50);
    String stream = startStream("hotfix", 2);
    String fix =
        compileRelease(
                "hotfix", createSource("hotfix", 1, 1, "", "").replace("Credit(1)", "Credit(7)"))
            .toString();

    Matcher flag =
        Pattern.compile("--bind (handler/hotfix/bank@2=(\\p{XDigit}{12}))")
            .matcher(CLUSTER.runCommand("deploy", fix).errorOutput());
    assertThat(flag.find()).isTrue();
    String row = "handler/hotfix/bank +1..2 +" + flag.group(2) + " +active, locked";
    assertThat(CLUSTER.runCommand("deploy", fix, "--bind", flag.group(1)).requireSuccess().output())
        .containsPattern(row);

    sendSignal(stream, "Deposit", 1, "{}");
    waitUntilBalanceEquals(stream, 107);
    assertThat(CLUSTER.runCommand("release", "explain", stream).requireSuccess().output())
        .contains("runs version 2")
        .containsPattern(row);
    assertThat(CLUSTER.runCommand("release", "show", flag.group(2), "--json").output())
        .contains("\"handler/hotfix/bank\"");
    assertThatThrownBy(() -> deployRelease(ramp, 100)).hasMessageContaining("it is locked");
  }

  private List<String> readTotals(String projection) {
    return await(new ProjectionClient(CLUSTER.getClient()).getRow(projection, "all"))
        .getRowsList()
        .stream()
        .map(row -> row.getValue().toStringUtf8())
        .toList();
  }

  private void deployRelease(Path jar, int rampPercent) {
    await(
        deploys.deployRelease(
            jar, DeployOptions.newBuilder().setRampPercent(rampPercent).build(), false, _ -> {}));
  }

  private String startStream(String type, int logicVersion) {
    return IntStream.range(0, 100)
        .mapToObj(index -> type + "/" + logicVersion + "-" + index)
        .filter(stream -> sendSignal(stream, "Open", 1, "{}").getLogicVersion() == logicVersion)
        .findFirst()
        .orElseThrow();
  }

  private void sendTransfer(String sender, String receiver) {
    sendSignal(sender, "Transfer", 1, "{\"target\":\"" + receiver + "\"}");
  }

  private SignalResponse sendSignal(String stream, String name, int schemaVersion, String json) {
    Payload payload =
        Payload.newBuilder()
            .setType(name)
            .setSchemaVersion(schemaVersion)
            .setData(ByteString.copyFromUtf8(json))
            .build();
    return await(workflows.sendSignal(stream, UUID.randomUUID().toString(), payload));
  }

  private void waitUntilBalanceEquals(String stream, long points) {
    String expectedState = "{\"points\":" + points + "}";
    assertThat(
            Polling.waitUntil(
                () ->
                    await(workflows.getWorkflow(stream))
                        .getState()
                        .toStringUtf8()
                        .equals(expectedState),
                TIMEOUT))
        .as(() -> "expected " + expectedState + ", found " + await(workflows.getWorkflow(stream)))
        .isTrue();
  }

  private static Path buildRelease(
      String type, int logicVersion, int schemaVersion, String converters, String projection)
      throws IOException {
    return compileRelease(
        type, createSource(type, logicVersion, schemaVersion, converters, projection));
  }

  private static String createSource(
      String type, int logicVersion, int schemaVersion, String converters, String projection) {
    return (SOURCE + projection)
        .replace("CONVERTERS", converters)
        .replace("TYPE", type)
        .replace("LOGIC", String.valueOf(logicVersion))
        .replace("SCHEMA", String.valueOf(schemaVersion))
        .replace("PREVIOUS", String.valueOf(schemaVersion - 1));
  }

  private static Path compileRelease(String type, String source) throws IOException {
    return Files.write(
        Files.createTempFile(CLUSTER.getCluster().getDirectory(), type, ".jar"),
        ReleaseCompiler.compileRelease(source));
  }
}
