package io.pinlog.systemtests.deploy;

import static io.pinlog.client.Futures.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import io.grpc.ManagedChannel;
import io.pinlog.api.Hashes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.AppendRequest;
import io.pinlog.api.v1.DeployOptions;
import io.pinlog.api.v1.GetProjectionRequest;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.ProjectionBuild;
import io.pinlog.api.v1.ProjectionResponse;
import io.pinlog.api.v1.ProjectionServiceGrpc;
import io.pinlog.api.v1.ProjectionView;
import io.pinlog.api.v1.ReadChangesRequest;
import io.pinlog.api.v1.RetentionPolicy;
import io.pinlog.api.v1.RollbackOptions;
import io.pinlog.api.v1.SignalResponse;
import io.pinlog.api.v1.SubscriptionCursor;
import io.pinlog.client.Addresses;
import io.pinlog.client.DeployClient;
import io.pinlog.client.ProjectionClient;
import io.pinlog.client.RetentionClient;
import io.pinlog.client.StoreClient;
import io.pinlog.client.WorkflowClient;
import io.pinlog.local.cluster.CliProcess;
import io.pinlog.local.cluster.NodeHttp;
import io.pinlog.local.cluster.Polling;
import io.pinlog.local.postgres.LocalPostgres;
import io.pinlog.systemtests.ClusterExtension;
import io.pinlog.systemtests.RevertingDeploys;
import io.pinlog.testkit.ReleaseCompiler;
import io.pinlog.worker.projection.RemovedProjections;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The rows are what the deployed projector computes from all records, or the status says why not.
 */
class ProjectionExactnessTest {
  @AutoClose private static final LocalPostgres POSTGRES = startPostgres();

  /** Completes TCP handshakes, and never reads. */
  @AutoClose private static final ServerSocket SILENT_SERVER = openServerSocket();

  @RegisterExtension
  static final ClusterExtension CLUSTER =
      new ClusterExtension(
          options ->
              options
                  .setNodeCount(1)
                  .setPartitionCount(1)
                  .putEnvironmentVariable(
                      "PINLOG_SECRET_REPORTS",
                      POSTGRES.getJdbcUrl() + "?user=" + LocalPostgres.USER)
                  .putEnvironmentVariable(
                      "PINLOG_SECRET_BRIEF",
                      POSTGRES.getJdbcUrl() + "?socketTimeout=2&user=" + LocalPostgres.USER)
                  .putEnvironmentVariable(
                      "PINLOG_SECRET_SILENT",
                      "jdbc:postgresql://127.0.0.1:%d/db?sslmode=disable&socketTimeout=600"
                          .formatted(SILENT_SERVER.getLocalPort())));

  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  /** The amount of a payment that completes its workflow. */
  private static final long LAST_AMOUNT = 1000;

  private static final String FEE_CLASS = "record Fee(long amount) implements Revenue {}";
  private static final String EMIT_FEE = "context.emitEvent(new Fee(1));";
  private static final String ADD_AMOUNT = "rows.mergeRow(\"all\", event.amount());";
  private static final String ADD_SCALED_AMOUNT =
      "rows.mergeRow(\"all\", Rates.scaleAmount(event.amount()));";
  private static final String FORGETTING = ", forgetsDeletedStreams = true";

  private final DeployClient deploys = new DeployClient(CLUSTER.getClient());
  private final ProjectionClient projections = new ProjectionClient(CLUSTER.getClient());
  private final RetentionClient retention =
      new RetentionClient(CLUSTER.getClient().withTimeout(TIMEOUT));

  /** Names the application, its stream type and its projection. */
  private String name;

  @Test
  void secondRampProjectsTheEmittedEventsOfTheFirst() throws IOException {
    name = "ramps";
    deployRelease(formatLogic(1, "", "") + formatProjector(1, "", "Revenue", ADD_AMOUNT));
    String projector = formatProjector(1, "", "Revenue", ADD_AMOUNT);
    deployRelease(formatLogic(2, FEE_CLASS, EMIT_FEE) + projector, 50);
    String key =
        IntStream.range(0, 100)
            .mapToObj(String::valueOf)
            .filter(candidate -> sendPayment(candidate, 0).getLogicVersion() == 2)
            .findFirst()
            .orElseThrow();
    assertThat(readTotal()).isEqualTo(1);

    deployRelease(formatLogic(3, FEE_CLASS, EMIT_FEE) + projector, 50);
    sendPayment(key, 100);
    assertThat(readTotal()).isEqualTo(102);
  }

  @Test
  void rampingProjectorSkipsNoEventOfAWithdrawnVersion() throws IOException {
    name = "partial";
    String classes = FEE_CLASS + "record Tax(long amount) %s {}";
    String statements = EMIT_FEE + "context.emitEvent(new Tax(10));";
    String projector = formatProjector(1, "", "Revenue", ADD_AMOUNT);
    deployRelease(formatLogic(1, "", "") + projector);
    deployRelease(formatLogic(2, classes.formatted(""), statements) + projector, 50);
    deployRelease(formatLogic(3, classes.formatted("implements Revenue"), statements) + projector);
    sendPayment("a", 100);
    assertThat(readTotal()).isEqualTo(111);

    await(deploys.rollBackApplication(name));
    sendPayment("a", 100);
    assertThat(readTotal()).isEqualTo(222);

    // Tax is bound by its schema, although the ramping projector ignores it.
    assertThat(
            IntStream.range(0, 100)
                .anyMatch(key -> sendPayment("b" + key, 0).getLogicVersion() == 2))
        .isTrue();
    assertThat(readTotal()).isEqualTo(233);
  }

  @ParameterizedTest
  @ValueSource(strings = {"current", "ramping"})
  void replacedProjectorStopsRunning(String role) throws IOException {
    name = "replaced" + role;
    String logic = formatLogic(2, FEE_CLASS, EMIT_FEE);
    boolean isRamping = role.equals("ramping");
    if (isRamping) {
      deployRelease(formatLogic(1, "", "") + formatProjector(1, "", "Pay", ADD_AMOUNT));
    }
    deployRelease(logic + formatProjector(1, "", "Revenue", ADD_AMOUNT), isRamping ? 50 : 100);
    deployRevert(logic + formatProjector(1, "", "Pay", ADD_AMOUNT), DeployOptions.newBuilder());

    sendPayment("a", 100);
    assertThat(readTotal()).isEqualTo(100);
  }

  @Test
  void withdrawnVersionKeepsItsFallbackThroughDeploysPatchesAndRetirements() throws IOException {
    name = "passed";
    String projector = formatProjector(1, "", "Revenue", ADD_SCALED_AMOUNT);
    deployWithLibrary(formatLogic(1, "", "") + projector);
    Path second = deployWithLibrary(formatLogic(2, FEE_CLASS, EMIT_FEE) + projector);
    sendPayment("a", 100);
    Path unused = deployWithLibrary(formatLogic(3, FEE_CLASS, EMIT_FEE) + projector);
    RollbackOptions options = RollbackOptions.newBuilder().setToGeneration(1).setKeep(true).build();
    await(deploys.rollBackApplication(name, options, false, _ -> {}));
    deployWithLibrary(formatLogic(4, "", "") + projector);
    sendPayment("a", 100);
    assertThat(readTotal()).isEqualTo(202);

    String hash = hashRelease(unused);
    CLUSTER
        .runCommand("release", "retire", hash, "--bind", "all=" + hashRelease(second))
        .requireSuccess();
    patchLibrary(2);
    await(projections.startRebuild(name));
    assertThat(readTotal()).isEqualTo(404);
  }

  @Test
  void liveBuildOfAnEarlierVersionKeepsItsFallbackAndGetsPatches() throws IOException {
    name = "earlier";
    String projector = formatProjector(1, "", "Revenue", ADD_SCALED_AMOUNT);
    String logic = formatLogic(1, "", "");
    deployWithLibrary(logic + formatProjector(1, "", "Revenue", ADD_AMOUNT));
    // The release of the live build serves no logic version.
    deployWithLibrary(logic + projector);
    sendPayment("closed", LAST_AMOUNT);
    deployWithLibrary(formatLogic(2, FEE_CLASS, EMIT_FEE) + projector);
    sendPayment("a", 100);
    await(deploys.rollBackApplication(name, RollbackOptions.getDefaultInstance(), false, _ -> {}));
    assertThat(readTotal()).isEqualTo(1101);
    deployWithLibrary(
        formatLogic(3, "", "")
            + formatProjector(2, "", "Revenue", "rows.putRow(\"all\", event.amount() / 0);"));
    waitForPendingError("by zero");

    sendPayment("a", 100);
    assertThat(readLiveTotal()).isEqualTo(1202);
    patchLibrary(2);
    sendPayment("a", 100);
    assertThat(readLiveTotal()).isEqualTo(1404);
    sendPayment("b", 100);
    assertThat(readLiveTotal()).isEqualTo(1604);
    await(deploys.rollBackApplication(name, RollbackOptions.getDefaultInstance(), false, _ -> {}));
    sendPayment("b", 100);
    assertThat(readLiveTotal()).isEqualTo(1704);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void liveTablesGetAPatchWhileNoPendingBuildIsKnown(boolean isOutage) throws IOException {
    name = "unknown" + isOutage;
    String update =
        "UPDATE pinlog_projections.projections SET format_version = %d WHERE name = 'NAME'";
    String logic = formatLogic(1, "", "");
    String insert =
        "sql.addStatement(\"INSERT INTO payments VALUES (?)\", Rates.scaleAmount(event.amount()));";
    deployWithLibrary(logic + formatSqlProjector(1, "bigint", ""));
    // The release of the live build serves no logic version.
    deployWithLibrary(logic + formatSqlProjector(1, "bigint", insert));
    sendPayment("a", 100);
    await(projections.awaitRecord(name, name + "/a", 0, TIMEOUT));
    changeDatabase(update.formatted(isOutage ? 99 : 1));
    deployWithLibrary(logic + formatSqlProjector(2, "missing_type", insert));
    waitForPendingError(isOutage ? "format version" : "missing_type");

    patchLibrary(2);

    changeDatabase(update.formatted(1));
    sendPayment("a", 100);
    await(projections.awaitRecord(name, name + "/a", 1, TIMEOUT));
    assertThat(new SqlLedger(POSTGRES, name).queryColumn("TABLE " + name + ".payments"))
        .containsExactlyInAnyOrder("100", "200");
  }

  @Test
  void recordThatNeedsASuspendedProjectorWaits() throws IOException {
    name = "parked";
    String projector = formatProjector(1, "", "Revenue", ADD_AMOUNT);
    deployRelease(formatLogic(1, "", "") + projector);
    Path second = buildRelease(formatLogic(2, FEE_CLASS, EMIT_FEE) + projector);
    await(deploys.deployRelease(second));
    sendPayment("a", 100);
    assertThat(readTotal()).isEqualTo(101);

    RollbackOptions park = RollbackOptions.newBuilder().setPark(true).build();
    await(deploys.rollBackApplication(name, park, false, _ -> {}));
    await(projections.startRebuild(name));
    waitForPendingError("suspended");
    await(deploys.deployRelease(second));
    assertThat(readTotal()).isEqualTo(101);
  }

  @Test
  void recordThatNeedsTheProjectorOfALaterReleaseWaits() throws IOException {
    name = "later";
    String projector = formatProjector(1, "", "Pay", ADD_AMOUNT);
    String logic = formatLogic(2, FEE_CLASS, EMIT_FEE);
    deployRelease(formatLogic(1, "", "") + projector);
    deployRelease(logic + projector);
    Path third = buildRelease(logic + formatProjector(1, "", "Revenue", ADD_AMOUNT));
    await(deploys.deployRelease(third));
    sendPayment("a", 100);
    assertThat(readTotal()).isEqualTo(101);

    RollbackOptions.Builder options = RollbackOptions.newBuilder();
    await(deploys.rollBackApplication(name, options.setPark(true).build(), false, _ -> {}));
    await(deploys.rollBackApplication(name, options.setUndoGeneration(2).build(), false, _ -> {}));
    await(projections.startRebuild(name));
    waitForPendingError("suspended");
    await(deploys.deployRelease(third));
    assertThat(readTotal()).isEqualTo(101);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void recordOfAParkedTakeoverWaitsWithoutASuspendedVersion(boolean readsFee) throws IOException {
    name = "unsuspended" + readsFee;
    Path first =
        buildRelease(
            formatLogic(1, FEE_CLASS, EMIT_FEE) + formatProjector(1, "", "Pay", ADD_AMOUNT));
    Path second =
        buildRelease(
            formatLogic(1, FEE_CLASS, "pay.amount();" + EMIT_FEE)
                + formatProjector(1, "", "Revenue", ADD_AMOUNT));
    DeployOptions takeover = DeployOptions.newBuilder().setTakeover(true).build();
    await(deploys.deployRelease(first));
    await(deploys.deployRelease(second, takeover, false, _ -> {}));
    sendPayment("a", 100);
    assertThat(readTotal()).isEqualTo(101);

    RollbackOptions park = RollbackOptions.newBuilder().setPark(true).build();
    await(deploys.rollBackApplication(name, park, false, _ -> {}));
    await(projections.startRebuild(name));
    waitForPendingError("suspended");

    Path third =
        buildRelease(
            formatLogic(2, FEE_CLASS, EMIT_FEE) + formatProjector(1, "", "Pay", ADD_AMOUNT));
    await(deploys.deployRelease(readsFee ? second : third, takeover, false, _ -> {}));
    assertThat(readTotal()).isEqualTo(readsFee ? 101 : 100);
  }

  @Test
  void rollbackToKeyedRowsReturnsNoFewerRecordsThanEarlierReads() throws IOException {
    name = "storage";
    deployRelease(formatScalingRelease(true, 1, "1"));
    sendPayment("a", 1);
    assertThat(readTotal()).isEqualTo(1);
    // This projector keeps the rows, but fails to compute them again.
    deployRelease(formatScalingRelease(true, 1, "1 / 0"));
    deployRevert(
        formatScalingRelease(false, 2, "1"), DeployOptions.newBuilder().addRemoveProjections(name));
    assertThat(readTotal()).isEqualTo(1);
    Awaitility.await()
        .atMost(TIMEOUT)
        .until(
            () ->
                RemovedProjections.listNamesWithRows(CLUSTER.getClient(), 1, Slots.ALL).isEmpty());

    await(deploys.rollBackApplication(name));
    waitForStatus(status -> status.getError().contains("by zero"));
    assertThatThrownBy(() -> await(projections.getRow(name, "all")))
        .hasMessageContaining("has not caught up");
    deployRevert(formatScalingRelease(true, 1, "1"), DeployOptions.newBuilder());
    assertThat(readTotal()).isEqualTo(1);
  }

  @Test
  void readerOfAReplacedTableGetsTheWatermarkOfThatTable() throws IOException, SQLException {
    name = "switched";
    deployRelease(formatScalingRelease(false, 1, "1"));
    sendPayment("a", 1);
    assertThat(readTotal()).isEqualTo(1);
    long firstWatermark = waitForStatus(_ -> true).getWatermark();
    String watermarkSql = "SELECT watermark FROM switched.pinlog_watermarks";

    try (Connection connection = POSTGRES.openConnection();
        Statement reader = connection.createStatement()) {
      connection.setAutoCommit(false);
      // Like a statement that has resolved the table's name, but not yet the view's.
      reader.execute("SELECT FROM switched.payments");
      await(projections.startRebuild(name));
      waitForStatus(status -> !status.getRebuilding());
      sendPayment("b", 1);
      assertThat(readTotal()).isEqualTo(2);
      long logIndex =
          new StoreClient(CLUSTER.getClient())
              .scanRecords("switched/b", 0)
              .findFirst()
              .orElseThrow()
              .getLogIndex();

      try (ResultSet rows = reader.executeQuery(watermarkSql)) {
        assertThat(rows.next()).isTrue();
        assertThat(rows.getLong(1)).isBetween(firstWatermark, logIndex - 1);
      }
      String otherWatermark = new SqlLedger(POSTGRES, name).queryColumn(watermarkSql).getFirst();
      assertThat(Long.parseLong(otherWatermark)).isGreaterThanOrEqualTo(logIndex);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"keyed", "sql"})
  void fixUnderAWithdrawnVersionNumberIsRebuilt(String storage) throws IOException {
    name = "reused" + storage;
    boolean isKeyed = storage.equals("keyed");
    // Version 1 fails on every payment, so the rollback's rebuild cannot finish.
    deployRelease(formatScalingRelease(isKeyed, 1, "1 / 0"));
    deployRelease(formatScalingRelease(isKeyed, 2, "10"));
    waitForStatus(status -> status.getVersion() == 2);
    sendPayment("a", 1);
    assertThat(readTotal()).isEqualTo(10);

    await(deploys.rollBackApplication(name));
    deployRelease(formatScalingRelease(isKeyed, 2, "100"));
    sendPayment("a", 1);
    assertThat(readTotal()).isEqualTo(200);
  }

  @Test
  void tablesOfARemovedProjectionAreRebuiltByOtherCode() throws IOException {
    name = "returned";
    deployRelease(formatLogic(1, "", ""));
    deployRelease(formatScalingRelease(false, 1, "10"));
    sendPayment("a", 1);
    assertThat(readTotal()).isEqualTo(10);

    await(deploys.rollBackApplication(name));
    deployRelease(formatScalingRelease(false, 1, "100"));
    sendPayment("a", 1);
    assertThat(readTotal()).isEqualTo(200);
  }

  @Test
  void tablesThatTheDeploymentHasForgottenAreRebuiltByOtherCode() throws IOException {
    name = "forgotten";
    deployRelease(formatScalingRelease(false, 1, "10"));
    sendPayment("a", 1);
    assertThat(readTotal()).isEqualTo(10);
    DeployOptions options = DeployOptions.newBuilder().addRemoveProjections(name).build();

    for (boolean isKeyed : List.of(true, false)) {
      Path jar = buildRelease(formatScalingRelease(isKeyed, 1, "1"));
      await(deploys.deployRelease(jar, options, false, _ -> {}));
    }

    assertThat(readTotal()).isEqualTo(1);
  }

  @Test
  void statementsOfAnotherBuildGetItsParameterTypes() throws IOException {
    name = "retyped";
    String insert =
        "sql.addStatement(\"INSERT INTO payments VALUES (?)\", String.valueOf(event.amount()));";
    deployRelease(formatLogic(1, "", "") + formatSqlProjector(1, "real", insert));
    // The driver prepares a statement on the server from its fifth execution.
    for (int count = 0; count < 8; count++) {
      sendPayment("a", 0);
      assertThat(readTotal()).isZero();
    }

    // Has the effect of a switch by another node's session. Byte 1 of a build is its ID.
    changeDatabase(
        """
        INSERT INTO pinlog_projections.builds VALUES (127, 'NAME', 'live', 1, 'NAME');
        UPDATE pinlog_projections.checkpoints SET build_id = 127, progress = set_byte(progress, 1, 127)
        WHERE build_id IN (SELECT build_id FROM pinlog_projections.builds WHERE name = 'NAME');
        DELETE FROM pinlog_projections.builds WHERE name = 'NAME' AND build_id <> 127;
        DROP VIEW NAME.pinlog_watermarks;
        ALTER TABLE NAME.payments ALTER amount TYPE numeric
        """);
    sendPayment("a", 123_456_789);
    assertThat(readTotal()).isEqualTo(123_456_789);
  }

  @Test
  void rebuildOmitsDeletedStreamsOnlyIfDeclared() throws IOException {
    name = "forgetting";
    String logic = formatLogic(1, "", "");
    deployRelease(logic + formatProjector(1, "", "Pay", ADD_AMOUNT));
    sendPayment("open", 1);
    sendPayment("closed", LAST_AMOUNT);
    assertThat(readTotal()).isEqualTo(1001);
    await(retention.deleteWorkflow(name + "/closed"));

    assertThatThrownBy(() -> await(projections.startRebuild(name)))
        .hasMessageContaining("forgetsDeletedStreams");
    assertThat(readTotal()).isEqualTo(1001);
    assertThatThrownBy(() -> deployRelease(logic + formatProjector(2, "", "Pay", ADD_AMOUNT)))
        .hasMessageContaining("forgetsDeletedStreams");
    deployRelease(logic + formatProjector(2, FORGETTING, "Pay", ADD_AMOUNT));
    assertThat(readTotal()).isEqualTo(1);
  }

  @Test
  void firstBuildReportsDeletedStreamsAndDoesNotApplyTheirDeletions() throws IOException {
    name = "unseen";
    String logic = formatLogic(1, "", "");
    deployRelease(logic);
    sendPayment("open", 1);
    sendPayment("closed", LAST_AMOUNT);
    await(retention.deleteWorkflow(name + "/closed"));

    String subtraction =
        """
        } public void applyDeletion(Deletion deletion, RecordInfo record, Rows<Long> rows) {
          rows.mergeRow("all", -1000L);
        """;
    deployRelease(logic + formatProjector(1, "", "Pay", ADD_AMOUNT + subtraction));

    assertReadsNeedAllowIncomplete();
    waitForStatus(status -> status.getLagMs() == 0);
    ProjectionView view = await(projections.allowIncomplete().getRow(name, "all"));
    assertThat(view.getIsIncomplete()).isTrue();
    assertThat(view.getRows(0).getValue().toStringUtf8()).isEqualTo("1");
    assertThat(CLUSTER.runCommand("projection", "show", name).errorOutput())
        .contains("may be incomplete");
    CLUSTER.runCommand("projection", "show", name, "--allow-incomplete").requireSuccess();
    String url =
        "http://" + CLUSTER.getCluster().getNode(0).getAddress() + "/v1/projections/unseen/rows";
    for (String path : List.of("", "/all")) {
      assertThatThrownBy(() -> URI.create(url + path).toURL().openStream())
          .hasMessageContaining("409");
      try (InputStream body = URI.create(url + path + "?allowIncomplete").toURL().openStream()) {
        assertThat(new ObjectMapper().readTree(body).get("isIncomplete").asBoolean()).isTrue();
      }
    }
    ManagedChannel channel =
        Addresses.createChannelBuilder(CLUSTER.getCluster().getNode(0).getAddress()).build();
    try {
      var service = ProjectionServiceGrpc.newBlockingStub(channel);
      var request = GetProjectionRequest.newBuilder().setName(name).setKey("all");
      assertThatThrownBy(() -> service.getProjection(request.build()))
          .hasMessageContaining("may be incomplete");
      assertThat(service.getProjection(request.setAllowIncomplete(true).build()).getRowsList())
          .isEqualTo(view.getRowsList());
    } finally {
      channel.shutdownNow();
    }
    waitForMetrics("incomplete", "failed");
  }

  @Test
  void pendingBuildThatTheDatabaseLostStartsAgain() throws IOException {
    name = "lostbuild";
    deployRelease(formatScalingRelease(false, 1, "1"));
    sendPayment("a", 1);
    assertThat(readTotal()).isEqualTo(1);
    deployRelease(formatScalingRelease(false, 2, "(SELECT factor FROM public.lostbuild)"));
    assertThat(waitForPendingError("public.lostbuild").getError()).isEmpty();
    waitForMetrics("build_failed", "failed");

    changeDatabase(
        """
        DELETE FROM pinlog_projections.builds WHERE name = 'NAME' AND state = 'pending';
        CREATE TABLE public.NAME AS SELECT 10 AS factor
        """);
    assertThat(readTotal()).isEqualTo(10);
  }

  @Test
  void restoredDatabaseLagsAndReportsWhatWasDeletedMeanwhile() throws IOException {
    name = "restored";
    new SqlLedger(POSTGRES, name).queryColumn("CREATE TABLE public.restored AS SELECT 1 AS factor");
    deployRelease(formatScalingRelease(false, 1, "(SELECT factor FROM public.restored)"));
    sendPayment("open", 1);
    assertThat(readTotal()).isEqualTo(1);
    changeDatabase(
        """
        CREATE TABLE public.saved AS SELECT build_id, progress FROM pinlog_projections.checkpoints
        JOIN pinlog_projections.builds USING (build_id) WHERE name = 'NAME'
        """);
    sendPayment("open", 10);
    sendPayment("closed", LAST_AMOUNT);
    assertThat(readTotal()).isEqualTo(1011);
    await(retention.deleteWorkflow(name + "/closed"));
    assertThat(readTotal()).isEqualTo(1011);

    changeDatabase(
        """
        UPDATE pinlog_projections.checkpoints SET progress = saved.progress
        FROM public.saved WHERE saved.build_id = checkpoints.build_id;
        DELETE FROM NAME.payments WHERE amount > 1;
        DROP TABLE public.NAME
        """);
    assertThat(waitForStatus(status -> status.getError().contains("public.restored")).getLagMs())
        .isPositive();
    changeDatabase("CREATE TABLE public.NAME AS SELECT 1 AS factor");
    assertThat(readTotal()).isEqualTo(11);
    assertReadsNeedAllowIncomplete();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void checkpointInsideAWindowIsRefusedIfItPassedAnUnappliedRecord(boolean hasPassedRecord)
      throws IOException {
    name = "window" + hasPassedRecord;
    String streamType = name + "-plain";
    List<String> streamIds =
        Stream.of(streamType + "/a", streamType + "/b")
            .sorted(Comparator.comparingInt(Slots::computeSlot))
            .toList();
    long appliedIndex = appendTwoPayments(streamIds.get(hasPassedRecord ? 1 : 0));
    ReadChangesRequest request =
        ReadChangesRequest.newBuilder()
            .setCursor(
                SubscriptionCursor.newBuilder().setSlots(Slots.ALL).setLowIndex(appliedIndex - 1))
            .addStreamTypes(streamType)
            .setMaxRecordCount(1)
            .build();
    SubscriptionCursor cursor =
        await(new StoreClient(CLUSTER.getClient()).readChanges(request)).getCursor();
    // Like an entry that follows a return to disk snapshots, inside the window of the lost history.
    long highIndex = appendTwoPayments(streamIds.get(hasPassedRecord ? 0 : 1));
    String release =
        formatScalingRelease(false, 1, "unknown_column")
            .replace("@Projection(type = \"" + name, "@Projection(type = \"" + streamType);
    deployRelease(release);
    waitForStatus(status -> status.getError().contains("unknown_column"));

    SqlLedger ledger = new SqlLedger(POSTGRES, name);
    String condition =
        " WHERE build_id = (SELECT build_id FROM pinlog_projections.builds WHERE name = '%s')"
            .formatted(name);
    String progress =
        ledger
            .queryColumn(
                "SELECT encode(progress, 'hex') FROM pinlog_projections.checkpoints" + condition)
            .getFirst();
    ProjectionBuild.Builder build =
        ProjectionBuild.newBuilder().mergeFrom(HexFormat.of().parseHex(progress));
    build.setCursor(cursor.toBuilder().setHighIndex(highIndex));
    build
        .getHistoryBuilder()
        .setLowIndex(cursor.getLowIndex())
        .setLastKey(cursor.getLastKey())
        .setLogIndex(appliedIndex);
    changeDatabase(
        "UPDATE pinlog_projections.checkpoints SET progress = decode('%s', 'hex')%s"
            .formatted(HexFormat.of().formatHex(build.build().toByteArray()), condition));

    deployRelease(release.replace("unknown_column", "1"));
    ProjectionResponse result =
        waitForStatus(status -> status.getLagMs() == 0 || status.getError().contains("snapshots"));
    assertThat(result.getError().contains("snapshots")).isEqualTo(hasPassedRecord);
  }

  @Test
  void httpPagingReturnsEachRowOnceWithAndWithoutEncoding() throws Exception {
    name = "paged";
    String put = "rows.putRow(record.streamId().substring(6), 1L);";
    deployRelease(formatLogic(1, "", "") + formatProjector(1, "", "Pay", put));
    List<String> keys = List.of("+1", "+2", "a b", "a+b", "a/ b", "a/+", "base64url.QQ", "c");
    keys.forEach(key -> sendPayment(key, 1));
    waitForStatus(status -> status.getLagMs() == 0);
    String url =
        "http://"
            + CLUSTER.getCluster().getNodes().getFirst().getAddress()
            + "/v1/projections/paged/rows?limit=1";
    List<UnaryOperator<String>> encoders =
        List.of(
            next -> next.replace(" ", "%20"),
            next -> URLEncoder.encode(next, StandardCharsets.UTF_8).replace("%2F", "/"),
            next -> URLEncoder.encode(next, StandardCharsets.UTF_8));
    for (UnaryOperator<String> encoder : encoders) {
      String query = "";
      for (String expectedKey : keys) {
        try (InputStream body = URI.create(url + query).toURL().openStream()) {
          JsonNode page = new ObjectMapper().readTree(body);
          assertThat(page.at("/rows/0/key").asText()).isEqualTo(expectedKey);
          query = "&after=" + encoder.apply(page.get("next").asText());
        }
      }
    }
  }

  @Test
  void deletionWaitsUntilTheProjectionHasAppliedTheStream() throws IOException {
    name = "erased";
    deployRelease(formatScalingRelease(true, 1, "1 / 0"));
    sendPayment("closed", LAST_AMOUNT);
    RetentionClient shortTimeoutClient =
        new RetentionClient(CLUSTER.getClient().withTimeout(Duration.ofSeconds(2)));
    assertThatThrownBy(() -> await(shortTimeoutClient.deleteWorkflow(name + "/closed")))
        .isInstanceOf(PinlogException.class);

    deployRelease(formatScalingRelease(true, 1, "1"));
    await(retention.deleteWorkflow(name + "/closed"));
    assertThat(readTotal()).isEqualTo(LAST_AMOUNT);
  }

  @Test
  void policyWaitsForTheLiveTablesOfAnEarlierType() throws IOException {
    name = "moving";
    String first = formatScalingRelease(false, 1, "(SELECT factor FROM public.moving)");
    deployRelease(first);
    sendPayment("closed", LAST_AMOUNT);
    waitForStatus(status -> status.getError().contains("public.moving"));
    // The new build cannot be created, so the first one stays live.
    deployRelease(
        formatLogic(1, "", "")
            + formatSqlProjector(2, "unknown_type", "")
                .replace("type = \"moving", "type = \"other"));

    await(
        retention.setPolicy(
            RetentionPolicy.newBuilder().setStreamType(name).setClosedAfterMs(1000).build()));
    assertThat(
            Polling.waitUntil(
                () -> await(retention.getPolicy(name)).getProblem().contains("has not applied"),
                TIMEOUT))
        .isTrue();
    await(deploys.rollBackApplication(name));
    changeDatabase("CREATE TABLE public.NAME AS SELECT 1 AS factor");
    assertThat(readTotal()).isEqualTo(LAST_AMOUNT);
  }

  @Test
  void pageWhoseKeysExceedARequestIsDivided() throws IOException {
    name = "wide";
    String logic = formatLogic(1, "", "");
    deployRelease(logic);
    int paymentCount = 100;
    IntStream.range(0, paymentCount).forEach(_ -> sendPayment("a", 1));

    String lookups =
        """
        for (int index = 0; index < 400; index++) {
          rows.findRow("x".repeat(1000) + record.position() + "/" + index);
        }
        """;
    deployRelease(logic + formatProjector(1, "", "Pay", lookups + ADD_AMOUNT));
    assertThat(readTotal()).isEqualTo(paymentCount);
  }

  @Test
  void pendingBuildDividesItsPagesWhileTheLiveBuildAdvances() throws IOException {
    name = "busy";
    deployRelease(formatScalingRelease(true, 1, "1"));
    int paymentCount = 256;
    IntStream.range(0, paymentCount).forEach(_ -> sendPayment("a", 1));

    String put =
        """
        for (int index = 0; index < 100 * event.amount(); index++) {
          rows.putRow("x".repeat(1000) + record.position() + "/" + index, 1L);
        }
        """;
    AtomicBoolean isStopped = new AtomicBoolean();
    try (ExecutorService writers = Executors.newVirtualThreadPerTaskExecutor()) {
      for (String key : List.of("b", "c", "d", "e")) {
        writers.execute(
            () -> {
              while (!isStopped.get()) {
                sendPayment(key, 0);
              }
            });
      }
      try {
        deployRelease(formatLogic(1, "", "") + formatProjector(2, "", "Pay", put + ADD_AMOUNT));
        waitForStatus(status -> status.getVersion() == 2);
      } finally {
        isStopped.set(true);
      }
    }
    assertThat(readTotal()).isEqualTo(paymentCount);
  }

  @Test
  void longestStreamIdIsAValidRowKey() throws IOException {
    name = "longest";
    String put = "rows.putRow(record.streamId(), 1L);";
    deployRelease(formatLogic(1, "", "") + formatProjector(1, "", "Pay", put + ADD_AMOUNT));
    sendPayment("\u20ac".repeat(Protocol.MAX_KEY_LENGTH), 1);
    assertThat(readTotal()).isEqualTo(1);
  }

  @Test
  void statementsThatTogetherExceedTheSocketTimeoutCommit() throws IOException {
    name = "slow";
    String inserts =
        """
        for (int index = 0; index < 15; index++) {
          sql.addStatement("INSERT INTO payments SELECT 1 FROM pg_sleep(0.2)");
        }
        """;
    deployRelease(
        formatLogic(1, "", "") + formatSqlProjector(1, "int", inserts).replace("reports", "brief"));
    sendPayment("a", 1);
    assertThat(readTotal()).isEqualTo(15);
  }

  @Test
  void statusIsAvailableWhileTheDatabaseDoesNotAnswer() throws IOException {
    name = "silent";
    deployRelease(
        formatLogic(1, "", "") + formatSqlProjector(1, "int", "").replace("reports", "silent"));
    waitForStatus(status -> status.getError().contains("does not answer"));
  }

  @Test
  void returningTablesReportWhatWasDeletedWhileTheyWereRemoved() throws IOException {
    name = "resumed";
    deployRelease(formatLogic(1, "", ""));
    deployRelease(formatScalingRelease(false, 1, "1"));
    sendPayment("open", 1);
    assertThat(readTotal()).isEqualTo(1);
    await(deploys.rollBackApplication(name));
    sendPayment("closed", LAST_AMOUNT);
    await(retention.deleteWorkflow(name + "/closed"));

    deployRelease(formatScalingRelease(false, 1, "1"));

    assertReadsNeedAllowIncomplete();
  }

  @Test
  void returningTablesThatMissedADeletionAdvanceAndAreIncompleteUntilARebuild() throws IOException {
    name = "missed";
    deployRelease(formatLogic(1, "", ""));
    deployRelease(formatScalingRelease(false, 1, "1"));
    sendPayment("open", 1);
    assertThat(readTotal()).isEqualTo(1);
    await(deploys.rollBackApplication(name));
    sendPayment("closed", LAST_AMOUNT);
    await(retention.deleteWorkflow(name + "/closed"));
    await(
        retention.setPolicy(
            RetentionPolicy.newBuilder()
                .setStreamType(name)
                .setClosedAfterMs(Duration.ofDays(1).toMillis())
                .setNoticePeriodMs(1000)
                .build()));
    ReadChangesRequest request =
        ReadChangesRequest.newBuilder()
            .setCursor(SubscriptionCursor.newBuilder().setSlots(Slots.ALL).setLowIndex(1))
            .addStreamTypes(name)
            .build();
    StoreClient store = new StoreClient(CLUSTER.getClient());
    Awaitility.await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThatThrownBy(() -> await(store.readChanges(request)))
                    .hasMessageContaining("missed deletions"));

    deployRelease(formatScalingRelease(false, 1, "1"));

    sendPayment("open", 1);
    assertThat(readTotal()).isEqualTo(2);
    assertReadsNeedAllowIncomplete();
    deployRelease(formatScalingRelease(false, 1, "1").replace(", name =", FORGETTING + ", name ="));
    waitForStatus(status -> status.getIncompleteReason().contains("missed deletions"));
    await(projections.startRebuild(name));
    assertThat(readTotal()).isEqualTo(2);
    waitForStatus(status -> status.getIncompleteReason().isEmpty());
  }

  @Test
  void waitFailsWhileTheTablesAreIncomplete() throws IOException {
    name = "waiting";
    deployRelease(formatLogic(1, "", ""));
    sendPayment("closed", LAST_AMOUNT);
    await(retention.deleteWorkflow(name + "/closed"));
    deployRelease(formatScalingRelease(false, 1, "1"));
    sendPayment("open", 1);

    await(projections.allowIncomplete().awaitRecord(name, name + "/open", 0, TIMEOUT));

    assertThatThrownBy(() -> await(projections.awaitRecord(name, name + "/open", 0, TIMEOUT)))
        .hasMessageContainingAll("may be incomplete", "allowIncomplete");
  }

  @Test
  void deletionWaitsUntilTheStandbysOfTheDatabaseHaveTheCheckpoint() throws IOException {
    name = "replicated";
    deployRelease(formatScalingRelease(false, 1, "1"));
    SqlLedger ledger = new SqlLedger(POSTGRES, name);
    ledger.queryColumn("SELECT pg_create_physical_replication_slot('replica', true)");
    try {
      sendPayment("closed", LAST_AMOUNT);
      assertThat(readTotal()).isEqualTo(LAST_AMOUNT);

      CompletableFuture<?> deletion = retention.deleteWorkflow(name + "/closed");
      waitForStatus(status -> deletion.isDone() || status.getWarning().contains("'replica'"));
      assertThat(deletion).isNotDone();

      Awaitility.await()
          .atMost(TIMEOUT)
          .until(
              () -> {
                ledger.queryColumn(
                    "SELECT pg_replication_slot_advance('replica', pg_current_wal_lsn())");
                return deletion.isDone();
              });
      await(deletion);
    } finally {
      ledger.queryColumn("SELECT pg_drop_replication_slot('replica')");
    }
  }

  @Test
  void watermarkOfAnotherDatabaseCoversNoRecord() throws IOException {
    name = "moved";
    deployRelease(formatScalingRelease(false, 1, "1"));
    sendPayment("a", 1);
    await(projections.awaitRecord(name, name + "/a", 0, TIMEOUT));

    deployRelease(formatScalingRelease(false, 1, "1").replace("reports", "absent"));

    waitForStatus(status -> status.getError().contains("is not set"));
    assertThatThrownBy(
            () -> await(projections.awaitRecord(name, name + "/a", 0, Duration.ofMillis(200))))
        .hasMessageContaining("Timed out");
  }

  @Test
  void statusWithoutACheckpointDescribesTheBuildOfItsWatermark() throws IOException {
    name = "outage";
    String release = formatScalingRelease(false, 1, "1");
    deployRelease(release.replace("@Projection(type = \"outage\"", "@Projection(type = \"other\""));
    sendPayment("a", 1);
    long watermark = waitForStatus(status -> status.getWatermark() > 0).getWatermark();
    changeDatabase(
        "UPDATE pinlog_projections.projections SET format_version = 99 WHERE name = 'NAME'");

    deployRelease(formatScalingRelease(false, 2, "1"));

    ProjectionResponse status = waitForStatus(other -> other.getError().contains("format version"));
    assertThat(status.getVersion()).isEqualTo(1);
    assertThat(status.getPendingStreamType()).isEqualTo(name);
    assertThat(status.getWatermark()).isGreaterThanOrEqualTo(watermark);
  }

  @ParameterizedTest
  @ValueSource(strings = {"build", "cluster", "checkpoint"})
  void ownerWithoutACheckpointConfirmsNoRecordOfReplacedTables(String replacedPart)
      throws IOException {
    name = "other" + replacedPart;
    String update = "UPDATE pinlog_projections.projections SET %s WHERE name = 'NAME';";
    new SqlLedger(POSTGRES, name).queryColumn("CREATE TABLE public." + name + " AS SELECT 1");
    deployRelease(formatScalingRelease(false, 1, "(TABLE public." + name + ")"));
    sendPayment("a", 1);
    await(projections.awaitRecord(name, name + "/a", 0, TIMEOUT));
    changeDatabase(update.formatted("format_version = 99"));
    waitForStatus(status -> status.getError().contains("format version"));
    changeDatabase(
        update.formatted("format_version = 1")
            + switch (replacedPart) {
              case "build" ->
                  "DROP VIEW NAME.pinlog_watermarks; CREATE VIEW NAME.pinlog_watermarks AS"
                      + " SELECT watermark FROM pinlog_projections.checkpoints WHERE build_id = 0";
              case "cluster" -> update.formatted("cluster_id = 'other'");
              default -> "DROP SCHEMA NAME CASCADE; DROP TABLE public.NAME";
            });
    waitForStatus(status -> status.getError().matches("(?s).*(found those of|public\\.).*"));
    changeDatabase(update.formatted("format_version = 99"));

    // Each deploy starts another runner.
    deployRelease(formatScalingRelease(false, 1, "1"));

    waitForStatus(status -> status.getError().contains("format version"));
    assertThatThrownBy(
            () -> await(projections.awaitRecord(name, name + "/a", 0, Duration.ofMillis(200))))
        .hasMessageContaining("Timed out");
    changeDatabase(update.formatted("format_version = 1"));
    await(projections.replaceTables(name));
    await(projections.awaitRecord(name, name + "/a", 0, TIMEOUT));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rollbackDuringAnOutageMarksRowsOnlyIfDeletionsDidNotWait(boolean forgetsDeletedStreams)
      throws IOException {
    name = "undone" + forgetsDeletedStreams;
    String update =
        "UPDATE pinlog_projections.projections SET format_version = %d WHERE name = 'NAME'";
    deployRelease(formatScalingRelease(false, 1, "1"));
    sendPayment("applied", LAST_AMOUNT);
    await(projections.awaitRecord(name, name + "/applied", 0, TIMEOUT));
    changeDatabase(update.formatted(99));
    await(retention.deleteWorkflow(name + "/applied"));
    sendPayment("unapplied", LAST_AMOUNT);
    deployRelease(
        formatScalingRelease(false, forgetsDeletedStreams ? 1 : 2, "1")
            .replace(", jdbcSecret", FORGETTING + ", jdbcSecret"));
    if (forgetsDeletedStreams) {
      await(retention.deleteWorkflow(name + "/unapplied"));
    }
    await(deploys.rollBackApplication(name));
    sendPayment("open", 1);

    changeDatabase(update.formatted(1));

    ProjectionClient waiter = forgetsDeletedStreams ? projections.allowIncomplete() : projections;
    await(waiter.awaitRecord(name, name + "/open", 0, TIMEOUT));
    assertThat(readTotal()).isEqualTo((forgetsDeletedStreams ? 1 : 2) * LAST_AMOUNT + 1);
    if (forgetsDeletedStreams) {
      assertReadsNeedAllowIncomplete();
    } else {
      waitForStatus(status -> status.getIncompleteReason().isEmpty());
    }
  }

  @Test
  void fixThatFollowsARollbackInOneOutageRuns() throws IOException {
    name = "unnoticed";
    String update =
        "UPDATE pinlog_projections.projections SET format_version = %d WHERE name = 'NAME'";
    deployRelease(formatScalingRelease(false, 1, "1"));
    sendPayment("closed", LAST_AMOUNT);
    sendPayment("open", 0);
    await(retention.deleteWorkflow(name + "/closed"));
    deployRelease(
        formatScalingRelease(false, 2, "missing").replace(", name =", FORGETTING + ", name ="));
    waitForPendingError("missing");
    changeDatabase(update.formatted(99));
    await(deploys.rollBackApplication(name));
    deployRelease(formatScalingRelease(false, 1, "10"));

    changeDatabase(update.formatted(1));

    sendPayment("open", 1);
    assertThat(readTotal()).isEqualTo(LAST_AMOUNT + 10);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void rebuildContinuesAfterTheRollbackOfAnotherVersion(boolean isKeyed) throws IOException {
    name = "resumed" + isKeyed;
    long generation = startFailingRebuild(isKeyed).getGeneration();
    deployFailingProjector(isKeyed, 2);
    waitForPendingError("missing2");

    await(deploys.rollBackApplication(name));

    assertThat(waitForStatus(status -> status.getGeneration() > generation + 1).getRebuilding())
        .isTrue();
    deployRelease(formatScalingRelease(isKeyed, 1, "1"));
    assertThat(readTotal()).isEqualTo(100);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void rollbackEndsTheRebuildOfTheWithdrawnVersion(boolean isKeyed) throws IOException {
    name = "ended" + isKeyed;
    deployRelease(formatScalingRelease(isKeyed, 1, "-1"));
    sendPayment("a", 100);
    assertThat(readTotal()).isEqualTo(-100);
    // A rebuild of version 1 would now change the total.
    deployRelease(formatScalingRelease(isKeyed, 1, "1"));
    deployFailingProjector(isKeyed, 2);
    long generation = waitForPendingError("missing2").getGeneration();
    await(projections.startRebuild(name));

    await(deploys.rollBackApplication(name));

    waitForStatus(status -> status.getGeneration() > generation && !status.getRebuilding());
    assertThat(readTotal()).isEqualTo(-100);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void rebuildKeepsNoRowOfAWithdrawnProjector(boolean isKeyed) throws IOException {
    name = "restarted" + isKeyed;
    String correct = formatScalingRelease(isKeyed, 1, "1");
    deployRelease(correct);
    // The first page has 1,024 records.
    int paymentCount = 1024;
    WorkflowClient workflows = new WorkflowClient(CLUSTER.getClient());
    for (int count = 0; count < paymentCount; count += 32) {
      Stream.generate(
              () ->
                  workflows.sendSignal(name + "/a", UUID.randomUUID().toString(), createPayment(1)))
          .limit(32)
          .toList()
          .forEach(response -> await(response));
    }
    sendPayment("a", 0);
    assertThat(readTotal()).isEqualTo(paymentCount);
    deployRelease(correct.replace("event.amount()", "100 / event.amount()"));
    await(projections.startRebuild(name));
    waitForPendingError("by zero");

    await(deploys.rollBackApplication(name));

    assertThat(readTotal()).isEqualTo(paymentCount);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void unchangedProjectorInAnotherReleaseContinuesTheLiveRows(boolean isKeyed) throws IOException {
    name = "reverted" + isKeyed;
    deployRelease(formatScalingRelease(isKeyed, 1, "1"));
    sendPayment("closed", LAST_AMOUNT);
    await(retention.deleteWorkflow(name + "/closed"));
    sendPayment("open", 0);
    deployRelease(
        formatScalingRelease(isKeyed, 2, "1 / 0").replace(", name =", FORGETTING + ", name ="));
    waitForPendingError("by zero");

    deployRevert(
        formatScalingRelease(isKeyed, 1, "1") + "class Unrelated {}", DeployOptions.newBuilder());
    sendPayment("a", 1);
    assertThat(readTotal()).isEqualTo(LAST_AMOUNT + 1);

    deployRelease(formatScalingRelease(isKeyed, 1, "100"));
    sendPayment("a", 1);
    assertThat(readTotal()).isEqualTo(LAST_AMOUNT + 101);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void rollbackOfForgetsDeletedStreamsCancelsItsRebuild(boolean isKeyed) throws IOException {
    name = "cancelled" + isKeyed;
    String retaining = formatScalingRelease(isKeyed, 1, "1");
    deployRelease(retaining);
    sendPayment("open", 0);
    sendPayment("closed", LAST_AMOUNT);
    await(retention.deleteWorkflow(name + "/closed"));
    String forgetting = retaining.replace(", name =", FORGETTING + ", name =");
    deployRelease(forgetting.replace("event.amount()", "1 / event.amount()"));
    try (CliProcess command = CLUSTER.startCommand(Map.of(), "projection", "rebuild", name)) {
      waitForPendingError("by zero");

      await(deploys.rollBackApplication(name));

      CliProcess.Result result = command.awaitResult(TIMEOUT);
      assertThat(result.exitCode()).isOne();
      // A slow rollback lets the command give up on the stalled build first.
      assertThat(result.errorOutput()).containsAnyOf("was cancelled", "is stalled");
    }
    waitForStatus(status -> !status.getRebuilding() && status.getError().isEmpty());
    // A remaining request would now replace the rows.
    deployRelease(forgetting);
    sendPayment("open", 1);
    assertThat(readTotal()).isEqualTo(LAST_AMOUNT + 1);
  }

  @Test
  void rebuildThatTheDatabaseLostStartsAgain() throws IOException {
    name = "lostrebuild";
    startFailingRebuild(false);

    changeDatabase(
        "UPDATE pinlog_projections.builds SET state = 'obsolete' WHERE name = 'NAME' AND state = 'pending';"
            + "UPDATE pinlog_projections.projections SET rebuild_request_id = '' WHERE name = 'NAME'");

    deployRelease(formatScalingRelease(false, 1, "1"));
    assertThat(readTotal()).isEqualTo(100);
  }

  @Test
  void pendingBuildThatLostCommitsReportsADeletedStream() throws IOException {
    name = "lostpending";
    deployRelease(formatScalingRelease(false, 1, "1"));
    sendPayment("open", 1);
    assertThat(readTotal()).isEqualTo(1);
    String condition =
        " WHERE build_id = (SELECT build_id FROM pinlog_projections.builds WHERE name = 'lostpending' AND state = 'live')";
    String live =
        new SqlLedger(POSTGRES, name)
            .queryColumn(
                "SELECT encode(progress, 'hex') FROM pinlog_projections.checkpoints" + condition)
            .getFirst();
    ProjectionBuild pending =
        ProjectionBuild.parseFrom(HexFormat.of().parseHex(live)).toBuilder()
            .setBuildId(9999)
            .build();
    sendPayment("closed", LAST_AMOUNT);
    await(retention.deleteWorkflow(name + "/closed"));
    assertThat(readTotal()).isEqualTo(LAST_AMOUNT + 1);

    // The state of a standby whose replication stopped before a switch.
    changeDatabase(
        """
        DELETE FROM NAME.payments WHERE amount > 1;
        CREATE SCHEMA pinlog_build_9999;
        CREATE TABLE pinlog_build_9999.payments AS TABLE NAME.payments;
        UPDATE pinlog_projections.checkpoints SET progress = decode('%2$s', 'hex') %1$s;
        INSERT INTO pinlog_projections.builds VALUES (9999, 'NAME', 'pending', 1, 'NAME');
        INSERT INTO pinlog_projections.checkpoints (build_id, group_id, slots, progress)
        SELECT 9999, group_id, slots, decode('%3$s', 'hex') FROM pinlog_projections.checkpoints %1$s
        """
            .formatted(condition, live, HexFormat.of().formatHex(pending.toByteArray())));

    sendPayment("open", 1);
    assertThat(readTotal()).isEqualTo(2);
    assertReadsNeedAllowIncomplete();
  }

  @Test
  void documentedLagIsNullUntilEveryPartitionHasCommitted() throws IOException {
    String document =
        Files.readString(
            Path.of(System.getProperty("pinlog.root"), "docs/reference/projections.md"));
    int start = document.indexOf("SELECT counter, amount, lag_ms");
    String query =
        "SELECT lag_ms FROM (%s) AS report"
            .formatted(document.substring(start, document.indexOf(';', start)));
    SqlLedger ledger = new SqlLedger(POSTGRES, "counter_report");
    ledger.queryColumn(
        """
        CREATE SCHEMA counter_report;
        CREATE TABLE counter_report.totals (counter, amount) AS VALUES ('a', 1);
        CREATE TABLE counter_report.pinlog_watermarks (lag_ms) AS VALUES (900), (NULL)
        """);
    assertThat(ledger.queryColumn(query)).singleElement().isNull();

    ledger.queryColumn(
        "UPDATE counter_report.pinlog_watermarks SET lag_ms = 5000 WHERE lag_ms IS NULL");
    assertThat(ledger.queryColumn(query)).containsExactly("5000");
  }

  @Test
  void unloggedTablesBecomeLogged() throws IOException {
    name = "durable";
    deployRelease(
        formatScalingRelease(false, 1, "1")
            .replace(
                "\"CREATE TABLE payments (amount bigint)\"",
                """
                "CREATE UNLOGGED TABLE payments (amount bigint, payer int)");
                sql.addStatement("CREATE UNLOGGED TABLE payers (id serial PRIMARY KEY, parent int REFERENCES payers)");
                sql.addStatement("ALTER TABLE payments ADD FOREIGN KEY (payer) REFERENCES payers INITIALLY DEFERRED");
                sql.addStatement("INSERT INTO payers VALUES (1)");
                sql.addStatement("INSERT INTO payments VALUES (0, 1)"
                """));
    sendPayment("a", 100);

    assertThat(readTotal()).isEqualTo(100);
    assertThat(
            new SqlLedger(POSTGRES, name)
                .queryColumn(
                    "SELECT relpersistence FROM pg_class WHERE relnamespace = 'durable'::regnamespace AND relkind = 'r'"))
        .containsExactly("p", "p");
  }

  /** Leaves a live total of -100 for a payment of 100, and a rebuild that cannot apply it. */
  private ProjectionResponse startFailingRebuild(boolean isKeyed) throws IOException {
    deployRelease(formatScalingRelease(isKeyed, 1, "-1"));
    sendPayment("a", 100);
    assertThat(readTotal()).isEqualTo(-100);
    deployFailingProjector(isKeyed, 1);
    await(projections.startRebuild(name));
    return waitForPendingError("missing1");
  }

  private void deployFailingProjector(boolean isKeyed, int version) throws IOException {
    String column = "missing" + version;
    deployRelease(
        formatScalingRelease(
            isKeyed, version, isKeyed ? "Long.parseLong(\"" + column + "\")" : column));
  }

  private String formatLogic(int version, String classes, String statements) {
    return """
        import io.pinlog.sdk.*;
        sealed interface Revenue { long amount(); }
        record Pay(long amount) implements Revenue {}
        record Account() {}
        %s
        @Workflow(type = "%s", version = %d, startsOn = Pay.class)
        class AccountLogic implements Logic<Account, Pay> {
          public Account applyEvent(Account account, Pay pay, Context context) {
            %s
            return pay.amount() == %d ? context.completeWorkflow(new Account()) : new Account();
          }
        }
        """
        .formatted(classes, name, version, statements, LAST_AMOUNT);
  }

  private String formatProjector(int version, String options, String event, String statements) {
    return """
        @Projection(type = "%1$s", name = "%1$s", version = %2$d%3$s)
        class Totals implements Projector<%4$s, Long> {
          public void applyEvent(%4$s event, RecordInfo record, Rows<Long> rows) { %5$s }
          public Long mergeRows(Long left, Long right) { return left + right; }
        }
        """
        .formatted(name, version, options, event, statements);
  }

  private String formatSqlProjector(int version, String columnType, String statements) {
    return """
        @Projection(type = "%1$s", name = "%1$s", version = %2$d, jdbcSecret = "reports")
        class Totals implements JdbcProjector<Pay> {
          public void createTables(SqlBatch sql) { sql.addStatement("CREATE TABLE payments (amount %3$s)"); }
          public void applyEvent(Pay event, RecordInfo record, SqlBatch sql) { %4$s }
        }
        """
        .formatted(name, version, columnType, statements);
  }

  /** Returns a release whose projection sums the amounts times {@code factor}, in Java or SQL. */
  private String formatScalingRelease(boolean isKeyed, int version, String factor) {
    return formatLogic(1, "", "")
        + (isKeyed
            ? formatProjector(
                version,
                "",
                "Pay",
                "rows.mergeRow(\"all\", event.amount() * %s);".formatted(factor))
            : formatSqlProjector(
                version,
                "bigint",
                "sql.addStatement(\"INSERT INTO payments VALUES (? * %s)\", event.amount());"
                    .formatted(factor)));
  }

  private void deployRelease(String source) throws IOException {
    deployRelease(source, 100);
  }

  private void deployRelease(String source, int rampPercent) throws IOException {
    DeployOptions options = DeployOptions.newBuilder().setRampPercent(rampPercent).build();
    await(deploys.deployRelease(buildRelease(source), options, false, _ -> {}));
  }

  /** Deploys a projector that an earlier release had. */
  private void deployRevert(String source, DeployOptions.Builder options) throws IOException {
    RevertingDeploys.deployRevert(CLUSTER.getClient(), buildRelease(source), options);
  }

  private static String hashRelease(Path jar) throws IOException {
    return HexFormat.of().formatHex(Hashes.createSha256().digest(Files.readAllBytes(jar)));
  }

  private Path buildLibrary(int factor) throws IOException {
    return Files.write(
        Files.createTempDirectory(CLUSTER.getCluster().getDirectory(), name).resolve("rates.jar"),
        ReleaseCompiler.compileRelease(
            "class Rates { static long scaleAmount(long amount) { return amount * %d; } }"
                .formatted(factor)));
  }

  private Path deployWithLibrary(String source) throws IOException {
    Path library = buildLibrary(1);
    Path release =
        Files.write(
            library.resolveSibling("release.jar"),
            ReleaseCompiler.compileRelease(List.of(library), source));
    await(deploys.deployRelease(release));
    return release;
  }

  private void patchLibrary(int factor) throws IOException {
    String library = buildLibrary(factor).toString();
    CLUSTER
        .runCommand("release", "patch", name, "--replace", "rates.jar", "--with", library)
        .requireSuccess();
  }

  private long readLiveTotal() {
    waitForStatus(status -> status.getLagMs() == 0);
    return Long.parseLong(
        await(projections.getRow(name, "all")).getRows(0).getValue().toStringUtf8());
  }

  private Path buildRelease(String source) throws IOException {
    return Files.write(
        Files.createTempFile(CLUSTER.getCluster().getDirectory(), name, ".jar"),
        ReleaseCompiler.compileRelease(source));
  }

  private static Payload createPayment(long amount) {
    return Payload.newBuilder()
        .setType("Pay")
        .setSchemaVersion(1)
        .setData(ByteString.copyFromUtf8("{\"amount\":" + amount + "}"))
        .build();
  }

  private SignalResponse sendPayment(String key, long amount) {
    return await(
        new WorkflowClient(CLUSTER.getClient())
            .sendSignal(name + "/" + key, UUID.randomUUID().toString(), createPayment(amount)));
  }

  /** Returns the log index of both records. */
  private static long appendTwoPayments(String streamId) {
    StoreClient store = new StoreClient(CLUSTER.getClient());
    AppendRequest.Builder request =
        AppendRequest.newBuilder()
            .setStreamId(streamId)
            .setEpoch(await(store.acquireStream(streamId, "writer")));
    for (String requestId : List.of("first", "second")) {
      request.addRecordsBuilder().setRequestId(requestId).setPayload(createPayment(1));
    }
    await(store.appendRecords(request.build()));
    return store.scanRecords(streamId, 0).findFirst().orElseThrow().getLogIndex();
  }

  /** Executes {@code sql} between two transactions of the projection, whose name replaces NAME. */
  private void changeDatabase(String sql) {
    String lock = "SELECT FROM pinlog_projections.projections WHERE name = 'NAME' FOR UPDATE;";
    new SqlLedger(POSTGRES, name)
        .queryColumn(("BEGIN;" + lock + sql + ";COMMIT").replace("NAME", name));
  }

  /** Waits until the projection has neither lag nor a pending build. */
  private long readTotal() {
    if (waitForStatus(status -> status.getLagMs() == 0 && !status.getRebuilding())
        .getSqlSchema()
        .isEmpty()) {
      return Long.parseLong(
          await(projections.getRow(name, "all")).getRows(0).getValue().toStringUtf8());
    }
    List<String> totals =
        new SqlLedger(POSTGRES, name)
            .queryColumn("SELECT sum(amount)::bigint FROM " + name + ".payments");
    return Long.parseLong(totals.getFirst());
  }

  private ProjectionResponse waitForPendingError(String text) {
    return waitForStatus(
        status -> status.getBuildsCount() > 1 && status.getBuilds(1).getError().contains(text));
  }

  /** Waits until the projection's gauge {@code raised} is 1, and {@code cleared} is 0. */
  private void waitForMetrics(String raised, String cleared) {
    String sample = "(?m)^pinlog_projection_%s\\{projection=\"%s\"\\} %d(\\.0)?$";
    Awaitility.await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(
                        NodeHttp.fetchText(
                            CLUSTER.getCluster().getNode(0).getAddress(), "/metrics"))
                    .containsPattern(sample.formatted(raised, name, 1))
                    .containsPattern(sample.formatted(cleared, name, 0)));
  }

  private void assertReadsNeedAllowIncomplete() {
    ProjectionResponse status = waitForStatus(other -> !other.getIncompleteReason().isEmpty());
    assertThat(status.getError()).isEmpty();
    String query = "SELECT count(*) FROM " + name + ".pinlog_watermarks";
    SqlLedger ledger = new SqlLedger(POSTGRES, name);
    if (status.getSqlSchema().isEmpty()) {
      assertThatThrownBy(() -> await(projections.getRow(name, "all")))
          .hasMessageContaining("allowIncomplete");
    } else {
      assertThatThrownBy(() -> ledger.queryColumn(query))
          .hasStackTraceContaining(status.getIncompleteReason());
      ledger.queryColumn("SET pinlog.allow_incomplete = on;" + query);
    }
  }

  private ProjectionResponse waitForStatus(Predicate<ProjectionResponse> condition) {
    ProjectionResponse.Builder status = ProjectionResponse.newBuilder();
    boolean isReached =
        Polling.waitUntil(
            () -> {
              status.clear().mergeFrom(await(projections.getStatus(name)).getPartitions(0));
              return condition.test(status.build());
            },
            TIMEOUT);
    assertThat(isReached).as(status::toString).isTrue();
    return status.build();
  }

  private static ServerSocket openServerSocket() {
    try {
      return new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static LocalPostgres startPostgres() {
    try {
      return LocalPostgres.start(Map.of());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
