package io.pinlog.systemtests.worker;

import static io.pinlog.systemtests.worker.AccountClient.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.RollbackOptions;
import io.pinlog.api.v1.RolloutRequest;
import io.pinlog.client.DeployClient;
import io.pinlog.client.Futures;
import io.pinlog.local.cluster.CliProcess;
import io.pinlog.local.cluster.Examples;
import io.pinlog.systemtests.ClusterExtension;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The workflow commands, P5, and the isolation of failing logic, on one node. */
class WorkflowCommandTest {
  @RegisterExtension
  static final ClusterExtension CLUSTER =
      new ClusterExtension(
          options -> options.setNodeCount(1).addNodeArguments("--worker-heap", "256m"));

  @TempDir static Path directory;
  private static AccountClient accounts;

  @BeforeAll
  static void deployAccounts() throws IOException {
    accounts = new AccountClient(CLUSTER.getClient());
    accounts.deployVersion(1, directory);
  }

  @Test
  void signalQueryCancelAndList() {
    String[] signal = {
      "workflow",
      "signal",
      "account/cli",
      "Deposit",
      "{\"amount\": 5}",
      "--request-id",
      "r",
      "--json"
    };
    JsonNode response = runForJson(signal);
    assertThat(response.get("position").asLong()).isZero();
    assertThat(runForJson(signal)).isEqualTo(response);

    CliProcess.Result rejected =
        CLUSTER.runCommand("workflow", "signal", "account/cli", "Withdraw", "{\"amount\": 6}");
    assertThat(rejected.exitCode()).isEqualTo(1);
    assertThat(rejected.errorOutput()).contains("REJECTED", "account/cli", "INSUFFICIENT_BALANCE");
    assertThat(CLUSTER.runCommand("workflow", "query", "account/cli").requireSuccess().output())
        .contains("OPEN", "{\"balance\":5}");

    CLUSTER.runCommand("workflow", "cancel", "account/cli", "--reason", "test").requireSuccess();
    assertThat(
            runForJson("workflow", "list", "--status", "cancelled", "--json")
                .findValuesAsText("streamId"))
        .containsExactly("account/cli");
  }

  @Test
  void operatorListsAndFailsAPendingDelivery() {
    accounts.sendDeposit("account/sender", 1);
    accounts.sendSignal("account/sender", "Transfer", "{'target':'undeployed/b','count':2}");
    waitUntil(
        () ->
            runForJson("workflow", "deliveries", "--json")
                .findValuesAsText("code")
                .contains("NOT_FOUND"));

    CLUSTER
        .runCommand("workflow", "fail-delivery", "account/sender", "1:0", "--reason", "misspelled")
        .requireSuccess();

    assertThat(
            runForJson("workflow", "deliveries", "--sender=account/sender", "--json")
                .findValuesAsText("deliveryId"))
        .containsExactly("1:1");
    assertThat(CLUSTER.runCommand("workflow", "deliveries", "--refused").requireSuccess().output())
        .contains("account/sender", "1:0", "undeployed/b", "misspelled");
    assertThat(
            CLUSTER.runCommand("workflow", "fail-delivery", "account/sender", "0:0").errorOutput())
        .contains("NOT_FOUND");
  }

  @Test
  void rolloutRequestIdCannotBeReusedForAnotherOperation() {
    DeployClient deploys = new DeployClient(CLUSTER.getClient());
    var request = RolloutRequest.newBuilder().setApplication("account").setRequestId("reused");
    Futures.await(
        deploys.runRollout(
            request.setFinalizeTakeover(Empty.getDefaultInstance()).build(), _ -> {}));
    RolloutRequest rollback = request.setRollback(RollbackOptions.getDefaultInstance()).build();

    assertThatThrownBy(() -> Futures.await(deploys.runRollout(rollback, _ -> {})))
        .hasMessageContaining("use a new request ID");
  }

  @Test
  void listContinuesAtItsCursor() {
    CLUSTER.runCommand("deploy", Examples.getReleaseJar("counter-v1").toString()).requireSuccess();
    List<String> streamIds = IntStream.range(0, 25).mapToObj(index -> "counter/" + index).toList();
    streamIds.forEach(streamId -> accounts.sendSignal(streamId, "Add", "{'amount':1}"));

    List<String> listedIds = new ArrayList<>();
    String cursor = "";
    for (int expectedCount : List.of(10, 10, 5)) {
      JsonNode page =
          runForJson(
              "workflow",
              "list",
              "--type=counter",
              "--logic-version=1",
              "--status=open",
              "--limit=10",
              "--cursor=" + cursor,
              "--json");
      assertThat(page.get("workflows")).hasSize(expectedCount);
      listedIds.addAll(page.findValuesAsText("streamId"));
      cursor = page.path("cursor").textValue();
    }
    assertThat(cursor).isNull();
    assertThat(listedIds).containsExactlyInAnyOrderElementsOf(streamIds);
    assertThat(CLUSTER.runCommand("workflow", "list", "--cursor", "?").errorOutput())
        .contains("INVALID_ARGUMENT", "--cursor");
  }

  @Test
  void withdrawnVersionParksOnlyItsStreamsUntilItIsDeployedAgain() throws IOException {
    accounts.sendDeposit("account/old", 1);
    accounts.deployVersion(2, directory);
    assertThat(accounts.sendDeposit("account/new", 1).getLogicVersion()).isEqualTo(2);
    CLUSTER.runCommand("rollback", "account", "--park").requireSuccess();

    assertThatThrownBy(() -> accounts.sendDeposit("account/new", 1))
        .hasMessageContainingAll("account/new is parked", "version 2");
    assertThat(accounts.sendDeposit("account/old", 1).getPosition()).isEqualTo(1);
    assertThat(
            runForJson("workflow", "list", "--status", "parked", "--json")
                .findValuesAsText("streamId"))
        .containsExactly("account/new");
    assertThat(CLUSTER.runCommand("workflow", "unpark", "account/new").errorOutput())
        .contains("stays parked");

    accounts.deployVersion(2, directory);
    waitUntil(() -> !accounts.getHead("account/new").hasParking());
    assertThat(accounts.sendDeposit("account/new", 1).getPosition()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"allocate", "loop", "recurse"})
  void failingLogicLeavesTheWorkerAndOtherStreamsRunning(String mode) {
    String streamId = "account/" + mode;
    accounts.sendDeposit(streamId, 1);
    ProcessHandle worker = CLUSTER.getCluster().getNode(0).findWorkerProcess().orElseThrow();

    var failing = accounts.startSignal(streamId, "r", "Fail", "{'mode':'" + mode + "'}");
    do {
      accounts.sendSignal(streamId + "-neighbor", "Deposit", "{'amount':1}");
    } while (!failing.isDone());

    assertThatThrownBy(() -> Futures.await(failing))
        .isInstanceOfSatisfying(
            PinlogException.class,
            error -> assertThat(error.getCode()).isEqualTo(ErrorCode.LOGIC_FAILED));
    assertThat(accounts.getHead(streamId).hasParking()).isFalse();
    assertThat(worker.isAlive()).isTrue();
  }

  private static JsonNode runForJson(String... arguments) {
    return CLUSTER.runCommand(arguments).requireSuccess().parseJson();
  }
}
