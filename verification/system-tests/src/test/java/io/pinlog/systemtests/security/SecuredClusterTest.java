package io.pinlog.systemtests.security;

import static io.pinlog.api.v1.TokenRole.ROLE_ADMIN;
import static io.pinlog.api.v1.TokenRole.ROLE_DEPLOY;
import static io.pinlog.api.v1.TokenRole.ROLE_NODE;
import static io.pinlog.api.v1.TokenRole.ROLE_READ;
import static io.pinlog.api.v1.TokenRole.ROLE_WRITE;
import static io.pinlog.client.Futures.await;
import static io.pinlog.systemtests.security.SecuredCluster.getOutcome;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import io.pinlog.api.Hashes;
import io.pinlog.api.Protocol;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.AppendRequest;
import io.pinlog.api.v1.ControlRequest;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.NodeInfo;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.Pin;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.Credentials;
import io.pinlog.client.DeployClient;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.ProjectionClient;
import io.pinlog.client.ReleaseClient;
import io.pinlog.client.StoreClient;
import io.pinlog.client.TokenClient;
import io.pinlog.client.WorkflowClient;
import io.pinlog.client.internal.MetadataClient;
import io.pinlog.importer.state.ImportRegistry;
import io.pinlog.local.cluster.CliProcess;
import io.pinlog.local.cluster.Examples;
import io.pinlog.local.cluster.LocalCluster;
import io.pinlog.local.cluster.LocalNode;
import io.pinlog.server.security.NodeSecurity;
import io.pinlog.server.transport.ControlClient;
import io.pinlog.server.transport.LocalIdentity;
import io.pinlog.server.transport.PeerDialer;
import io.pinlog.systemtests.ClusterExtension;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Uses a secured cluster of three nodes as its operators and clients do. */
class SecuredClusterTest {
  private static final SecuredCluster CLUSTER = new SecuredCluster(_ -> {});
  @RegisterExtension static final ClusterExtension EXTENSION = CLUSTER.extension;

  @Test
  void commandLineManagesTokensAndRecordsWhoDeployed() {
    String token =
        runAsAdmin("token", "create", "ci", "--role", "Deploy", "--application", "counter")
            .requireSuccess()
            .output();
    CLUSTER.deployExample("counter-v1");
    CLUSTER
        .runCommand(token, "deploy", Examples.getReleaseJar("counter-v2").toString(), "--takeover")
        .requireSuccess();
    CLUSTER.runCommand(token, "rollback", "counter").requireSuccess();
    assertThat(
            CLUSTER
                .runCommand(token, "release", "history", "counter", "--json")
                .requireSuccess()
                .parseJson()
                .findValuesAsText("requestedBy"))
        .containsExactly("admin", "ci", "ci");

    runAsAdmin("token", "revoke", "ci").requireSuccess();
    assertThat(runAsAdmin("token", "list").requireSuccess().output())
        .containsPattern("ci +deploy +counter .* revoked by admin")
        .doesNotContain(token.strip());
    assertThat(runAsAdmin("token", "create", "ci", "--role", "read").errorOutput())
        .contains("CONFLICT");
    assertThat(EXTENSION.runCommand("workflow", "query", "counter/a").errorOutput())
        .startsWith("UNAUTHENTICATED")
        .contains("PINLOG_CA_FILE");
  }

  @Test
  void importRecordsWhoRequestedTheCutover() {
    CLUSTER.deployExample("freight-v1");
    String configuration =
        System.getProperty("pinlog.root") + "/examples/freight/import-changelog.yaml";
    try (CliProcess importer =
        CLUSTER.startCommand(
            CLUSTER.createToken("importer", ROLE_ADMIN), "import", "start", configuration)) {
      waitUntil(
          () ->
              !importer.isRunning()
                  || !new ImportRegistry(EXTENSION.getClient()).listImports().isEmpty());
      JsonNode status =
          CLUSTER
              .runCommand(
                  CLUSTER.createToken("operator", ROLE_ADMIN), "import", "cutover", "--json")
              .requireSuccess()
              .parseJson();
      assertThat(status.get("phase").asText()).isEqualTo("COMPLETED");
      assertThat(status.findValuesAsText("requestedBy")).containsExactly("operator");
      importer.awaitResult(SecuredCluster.TIMEOUT).requireSuccess();
    }
  }

  @Test
  void scopedTokenSeesOnlyItsApplications() throws Exception {
    CLUSTER.deployExample("freight-v1");
    String token = CLUSTER.createToken("ledger-writer", ROLE_WRITE, "ledger");
    try (PinlogClient client = CLUSTER.connectClient(token)) {
      await(new StoreClient(client).acquireStreamType("ledger", "test"));
      assertThat(await(new DeployClient(client).listApplications())).isEmpty();
      assertThat(await(new StoreClient(client).getPartitionState(1)).toString())
          .contains("ledger")
          .doesNotContain("freight", "claim");
    }
    assertThat(CLUSTER.sendGet(token, "/v1/applications").body())
        .isEqualTo("{\"applications\":[]}\n");
    assertThat(
            CLUSTER
                .sendGet(
                    CLUSTER.createToken("freight-reader", ROLE_READ, "freight"), "/v1/applications")
                .body())
        .contains("freight");
  }

  @Test
  void writeTokenCannotBypassWorkflowLogic() {
    CLUSTER.deployExample("freight-v1");
    try (PinlogClient client =
        CLUSTER.connectClient(CLUSTER.createToken("freight-writer", ROLE_WRITE, "freight"))) {
      StoreClient store = new StoreClient(client);
      AppendRequest append =
          AppendRequest.newBuilder()
              .setStreamId("claim/direct")
              .setEpoch(await(store.loadHead("claim/direct")).getOwnership().getEpoch())
              .addRecords(
                  StreamRecord.newBuilder()
                      .setRequestId("r1")
                      .setPayload(Payload.newBuilder().setType("Filed"))
                      .setPin(
                          Pin.newBuilder()
                              .setLogicVersion(1)
                              .setSchemaVersion(1)
                              .setEngineVersion(1)))
              .build();
      assertThat(getOutcome(store.appendRecords(append))).isNotEqualTo("OK");
      assertThat(getOutcome(store.acquireStream("claim/direct", "test"))).isEqualTo("CONFLICT");
      assertThat(getOutcome(store.acquireStreamType("claim", "test"))).isEqualTo("CONFLICT");
      assertThat(getOutcome(store.readStream("claim/direct", 0))).isEqualTo("NOT_FOUND");
    }
  }

  @Test
  void rebuildNeedsTheDeployRole() {
    Request.Builder check = Request.newBuilder();
    check
        .getDeployBuilder()
        .getRolloutBuilder()
        .setApplication("absent")
        .setRequestId("r1")
        .getChangeBuildBuilder()
        .setProjection("absent");
    try (PinlogClient client = CLUSTER.connectClient(CLUSTER.createToken("writer", ROLE_WRITE))) {
      assertThat(getOutcome(client.execute(check.build()))).isEqualTo("PERMISSION_DENIED");
    }
  }

  @Test
  void scopedAdminManagesOnlyTokensWithinItsScope() {
    try (PinlogClient client =
        CLUSTER.connectClient(CLUSTER.createToken("team-admin", ROLE_ADMIN, "team"))) {
      TokenClient tokens = new TokenClient(client);
      await(tokens.createToken("team-reader", ROLE_READ, List.of("team")));
      assertThat(getOutcome(tokens.createToken("team-node", ROLE_NODE, List.of("team"))))
          .isEqualTo("INVALID_ARGUMENT");
      assertThat(getOutcome(tokens.createToken("node", ROLE_READ, List.of("team"))))
          .isEqualTo("CONFLICT");
      assertThat(getOutcome(tokens.revokeToken("admin"))).isEqualTo("PERMISSION_DENIED");
      assertThat(getOutcome(tokens.revokeToken("team-admin"))).isEqualTo("CONFLICT");
      assertThat(getOutcome(tokens.revokeToken("absent"))).isEqualTo("NOT_FOUND");
      await(tokens.revokeToken("team-reader"));
      await(new TokenClient(EXTENSION.getClient()).revokeToken("team-reader"));
      assertThat(await(tokens.listTokens()))
          .extracting(record -> record.getIdentity().getName() + ":" + record.getRevokedBy())
          .containsExactly("team-admin:", "team-reader:team-admin");
    }
  }

  @Test
  void repeatedCreationReturnsAValidToken() throws Exception {
    PinlogClient client = EXTENSION.getClient();
    TokenClient repeating =
        new TokenClient(
            request -> client.execute(request).thenCompose(_ -> client.execute(request)));
    String token = await(repeating.createToken("repeated", ROLE_READ, List.of()));
    assertThat(CLUSTER.sendGet(token, "/metrics").statusCode()).isEqualTo(200);
  }

  @Test
  void browserCanSendTheTokenAsAPassword() throws Exception {
    assertThat(CLUSTER.sendGet("", "/metrics").headers().allValues("WWW-Authenticate"))
        .contains("Basic realm=\"Pinlog\"");
    String login =
        Base64.getEncoder()
            .encodeToString(("user:" + CLUSTER.adminToken).getBytes(StandardCharsets.UTF_8));
    assertThat(CLUSTER.sendGet("Basic " + login, "/metrics").statusCode()).isEqualTo(200);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Basic !",
        "Basic Og==",
        "Bearer a b",
        "Digest a",
        "a.b.c",
        "..",
        "e30.e30.",
        "bnVsbA.bnVsbA.",
        "W10.W10.AA"
      })
  void malformedTokenIsRefused(String token) throws Exception {
    assertThat(CLUSTER.sendGet(token, "/v1/cluster").statusCode()).isEqualTo(401);
  }

  @Test
  void revocationEndsOpenConnectionsAndOutlivesTheMetadataGroup() throws Exception {
    CLUSTER.deployExample("freight-v1");
    String validToken = CLUSTER.createToken("valid", ROLE_READ, "freight");
    String revokedToken = CLUSTER.createToken("revoked", ROLE_READ);
    try (PinlogClient client = CLUSTER.connectClient(revokedToken)) {
      ClusterClient node =
          new ClusterClient(request -> client.executeOnNode(CLUSTER.getAddress(), request));
      await(node.getNodeStatus());
      await(new TokenClient(EXTENSION.getClient()).revokeToken("revoked"));
      assertThat(getOutcome(node.getNodeStatus())).isEqualTo("UNAUTHENTICATED");
    }
    LocalCluster nodes = EXTENSION.getCluster();

    nodes.getNodes().forEach(LocalNode::kill);
    nodes.getNode(0).start();
    try (PinlogClient client = CLUSTER.connectClient(validToken)) {
      waitUntil(nodes.getNode(0)::isLive);
      assertThat(CLUSTER.sendGet(revokedToken, "/v1/cluster").statusCode()).isEqualTo(401);
      assertThat(CLUSTER.sendGet(CLUSTER.adminToken, "/metrics").statusCode()).isEqualTo(503);
      assertThat(CLUSTER.sendGet(validToken, "/v1/cluster").body()).contains("\"available\":false");
      StoreClient store =
          new StoreClient(request -> client.executeOnNode(CLUSTER.getAddress(), request));
      assertThat(getOutcome(store.readStream("claim/a", 0)))
          .as("authorized, then dispatched")
          .isEqualTo("NOT_LEADER");
    } finally {
      nodes.getNodes().forEach(LocalNode::start);
      nodes.waitUntilHealthy();
    }
  }

  /** The metadata group lacks this revocation, so every node's copy is like a cut-off node's. */
  @Test
  void partitionRefusesARevokedTokenThatNoNodeKnows() throws Exception {
    CLUSTER.deployExample("freight-v1");
    String token = CLUSTER.createToken("unannounced", ROLE_READ);
    List<String> paths =
        List.of("/v1/streams/claim/a", "/v1/workflows/claim/a", "/v1/projections/claim-totals");
    try (PinlogClient node = CLUSTER.connectAsNode();
        PinlogClient client = CLUSTER.connectClient(token)) {
      String key =
          await(new MetadataClient(node).listEntries(Protocol.TOKEN_KEY_PREFIX)).stream()
              .map(entry -> entry.getKey().replace("/issued/", "/revoked/"))
              .filter(candidate -> candidate.endsWith("/unannounced"))
              .findAny()
              .orElseThrow();
      for (GroupInfo group : await(new ClusterClient(node).listPartitions())) {
        await(
            node.execute(
                Request.newBuilder().setGroupId(group.getGroupId()).setRevokeToken(key).build()));
      }

      for (String path : paths) {
        assertThat(CLUSTER.sendGet(token, path).statusCode()).as(path).isEqualTo(401);
      }
      assertThat(getOutcome(new StoreClient(client).readStream("claim/a", 0)))
          .isEqualTo("UNAUTHENTICATED");
      assertThat(getOutcome(new ProjectionClient(client).getStatus("claim-totals")))
          .isEqualTo("UNAUTHENTICATED");
      assertThat(getOutcome(new ClusterClient(client).getNodeStatus())).isEqualTo("OK");
    }
  }

  @Test
  void nodeTellsAPeerThatDeclaresALostNodeOfARevocation() {
    CLUSTER.createToken("declaring", ROLE_ADMIN);
    try (PinlogClient node = CLUSTER.connectAsNode()) {
      ClusterClient peer =
          new ClusterClient(
              request -> node.execute(request.toBuilder().setTokenName("declaring").build()));
      assertThat(getOutcome(peer.getNodeStatus())).isEqualTo("OK");
      runAsAdmin("token", "revoke", "declaring").requireSuccess();
      assertThat(getOutcome(peer.getNodeStatus())).isEqualTo("UNAUTHENTICATED");
    }
    ClusterClient admin = new ClusterClient(EXTENSION.getClient());
    long runningNodeId = await(admin.getNodeStatus()).getNode().getNodeId();
    assertThat(getOutcome(admin.declareLostNode(runningNodeId))).isEqualTo("CONFLICT");
  }

  @Test
  void waitReturnsNothingThatFollowsTheRevocationOfItsToken() {
    CLUSTER.deployExample("freight-v1");
    String streamId = "claim/awaited";
    WorkflowClient workflows = new WorkflowClient(EXTENSION.getClient());
    String data = "{\"shipmentId\":\"s\",\"claimant\":\"c\",\"amountCents\":5}";
    await(
        workflows.sendSignal(
            streamId,
            "start",
            Payload.newBuilder()
                .setType("Filed")
                .setSchemaVersion(1)
                .setData(ByteString.copyFromUtf8(data))
                .build()));
    try (PinlogClient client = CLUSTER.connectClient(CLUSTER.createToken("waiting", ROLE_READ))) {
      Request.Builder request = Request.newBuilder().setSlot(Slots.computeSlot(streamId));
      request.getAwaitBuilder().setStreamId(streamId);
      await(client.execute(request.build()));
      request.getAwaitBuilder().setWaitMs(60_000);
      CompletableFuture<Response> wait = client.execute(request.build());

      await(new TokenClient(EXTENSION.getClient()).revokeToken("waiting"));
      await(workflows.cancelWorkflow(streamId, "cancel", "test"));

      // On a slow machine, the wait may have timed out before the revocation.
      assertThat(
              getOutcome(wait).equals("OK")
                  ? wait.join().getAwait().getHead().getStatus().name()
                  : getOutcome(wait))
          .isIn("UNAUTHENTICATED", "STREAM_OPEN");
    }
  }

  @Test
  void downloadNeedsAnApplicationThatReferencesTheRelease() throws Exception {
    CLUSTER.deployExample("freight-v1");
    ByteString release =
        Hashes.computeSha256(Files.readAllBytes(Examples.getReleaseJar("freight-v1")));
    for (String application : List.of("freight", "ledger")) {
      String token = CLUSTER.createToken(application + "-downloader", ROLE_DEPLOY, application);
      String expected = application.equals("freight") ? "OK" : "PERMISSION_DENIED";
      try (PinlogClient client = CLUSTER.connectClient(token)) {
        assertThat(getOutcome(new ReleaseClient(client).downloadRelease(release)))
            .isEqualTo(expected);
        Request.Builder inspection = Request.newBuilder().setGroupId(Protocol.METADATA_GROUP_ID);
        inspection.getDeployBuilder().setInspectRelease(release);
        assertThat(getOutcome(client.execute(inspection.build()))).isEqualTo(expected);
      }
    }
  }

  @Test
  void nodeWithoutRevocationsServesNoRevokedToken() throws Exception {
    String token = CLUSTER.createToken("former-operator", ROLE_ADMIN);
    await(new TokenClient(EXTENSION.getClient()).revokeToken("former-operator"));
    LocalCluster nodes = EXTENSION.getCluster();
    LocalNode node = nodes.getNode(0);
    Path directory = node.getDataDirectory();
    Path savedDirectory = directory.resolveSibling("saved");
    nodes.getNodes().forEach(LocalNode::kill);
    try {
      Files.move(directory, savedDirectory);
      node.start();
      waitUntil(node::isLive);
      for (String path : List.of("/metrics", "/openapi.yaml", "/v1/cluster")) {
        assertThat(CLUSTER.sendGet(token, path).statusCode()).as(path).isEqualTo(503);
        assertThat(CLUSTER.sendGet(CLUSTER.adminToken, path).statusCode()).as(path).isEqualTo(503);
      }
    } finally {
      node.kill();
      MoreFiles.deleteRecursively(directory);
      Files.move(savedDirectory, directory);
    }
    try {
      Files.delete(directory.resolve("access"));
      node.start();
      waitUntil(node::isLive);
      assertThat(CLUSTER.sendGet(token, "/metrics").statusCode()).isEqualTo(503);
    } finally {
      nodes.getNodes().forEach(LocalNode::start);
      nodes.waitUntilHealthy();
    }
    waitUntil(() -> CLUSTER.sendGet(token, "/metrics").statusCode() == 401);
  }

  @Test
  void peerProtocolNeedsACertificateOfThisCluster() throws IOException {
    Path nodeDirectory = CLUSTER.authority.getNodeDirectory("localhost");
    assertThat(requestAsPeer(loadCredentials(nodeDirectory))).isEqualTo("OK");
    assertThat(requestAsPeer(Credentials.NONE)).isEqualTo("UNAVAILABLE");
    assertThat(
            requestAsPeer(
                Credentials.createForToken(CLUSTER.authority.getCaFile(), CLUSTER.adminToken)))
        .isEqualTo("UNAVAILABLE");

    Path foreignDirectory =
        SecuredCluster.createSingleNode().authority.getNodeDirectory("localhost");
    Files.copy(
        CLUSTER.authority.getCaFile(),
        foreignDirectory.resolve("ca.pem"),
        StandardCopyOption.REPLACE_EXISTING);
    assertThat(requestAsPeer(loadCredentials(foreignDirectory))).isEqualTo("UNAVAILABLE");
  }

  @Test
  void clientsAndPeersRefuseANodeOfAnotherAuthority() throws IOException {
    Path foreignCaFile = SecuredCluster.createSingleNode().authority.getCaFile();
    try (PinlogClient client =
        PinlogClient.newBuilder(CLUSTER.getAddress())
            .setCredentials(Credentials.createForToken(foreignCaFile, CLUSTER.adminToken))
            .build()) {
      assertThatThrownBy(
              () ->
                  await(
                      new ClusterClient(
                              request -> client.executeOnNode(CLUSTER.getAddress(), request))
                          .getNodeStatus()))
          .hasMessageContaining("certification path");
    }
    Path nodeDirectory = CLUSTER.authority.issueNodeCertificate(List.of("added"));
    assertThat(requestAsPeer(loadCredentials(nodeDirectory))).isEqualTo("OK");
    Files.copy(foreignCaFile, nodeDirectory.resolve("ca.pem"), StandardCopyOption.REPLACE_EXISTING);
    assertThat(requestAsPeer(loadCredentials(nodeDirectory))).isEqualTo("UNAVAILABLE");
  }

  @Test
  void securityInitProtectsSecretsAndNeverReplacesAnAuthority(@TempDir Path parent)
      throws IOException {
    Path directory = parent.resolve("security");
    assertThat(runAsAdmin("security", "init", directory.toString(), "db1:7400").errorOutput())
        .contains("without a port");
    runAsAdmin("security", "init", directory.toString(), "db1,192.0.2.1", "db2").requireSuccess();
    for (String secret :
        List.of(
            "ca.key", "token.key", "admin.token", "nodes/db1/node.key", "nodes/db2/token.key")) {
      assertThat(
              PosixFilePermissions.toString(
                  Files.getPosixFilePermissions(directory.resolve(secret))))
          .isEqualTo("rw-------");
    }
    assertThat(runAsAdmin("security", "init", directory.toString(), "db3").errorOutput())
        .startsWith("CONFLICT");
  }

  private static Credentials loadCredentials(Path directory) {
    return NodeSecurity.getCredentials(new NodeSecurity(directory));
  }

  private static String requestAsPeer(Credentials credentials) {
    try (PeerDialer dialer =
        new PeerDialer(new LocalIdentity(1, 1, () -> "", _ -> false, () -> 1), credentials)) {
      return getOutcome(
          new ControlClient(dialer)
              .sendRequest(
                  NodeInfo.newBuilder().setAddress(CLUSTER.getAddress()).build(),
                  ControlRequest.newBuilder().setGetNodeStatus(Empty.getDefaultInstance()),
                  SecuredCluster.TIMEOUT));
    }
  }

  private static CliProcess.Result runAsAdmin(String... arguments) {
    return CLUSTER.runCommand(CLUSTER.adminToken, arguments);
  }

  private static void waitUntil(Callable<Boolean> condition) {
    Awaitility.await().atMost(SecuredCluster.TIMEOUT).until(condition);
  }
}
