package io.pinlog.audit.clients;

import static io.pinlog.client.Futures.await;
import static io.pinlog.local.cluster.Polling.sleepFor;
import static io.pinlog.local.cluster.Polling.waitUntil;

import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.AppendRequest;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ListStreamsRequest;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.TokenRole;
import io.pinlog.audit.record.AccessRecord;
import io.pinlog.audit.record.AuditRecord;
import io.pinlog.audit.record.Operation;
import io.pinlog.client.Credentials;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.StoreClient;
import io.pinlog.client.StreamTypeEpochs;
import io.pinlog.client.TokenClient;
import io.pinlog.local.cluster.CliProcess;
import io.pinlog.local.cluster.LocalCluster;
import io.pinlog.local.cluster.LocalClusterOptions;
import io.pinlog.local.cluster.LocalNode;
import io.pinlog.testsupport.faults.DiskFault;
import io.pinlog.testsupport.faults.FaultInjector;
import io.pinlog.testsupport.faults.FaultKind;
import io.pinlog.testsupport.faults.ProxyNetwork;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Creates, uses and revokes tokens while nodes fail and every disk is full. It has a cluster of its
 * own, because the proxies of the main cluster must read the peers' handshakes, and its scripted
 * clients need writes that succeed.
 */
public final class AccessScript {
  private static final Logger LOG = LoggerFactory.getLogger(AccessScript.class);
  private static final String STREAM_TYPE = "ledger";
  private static final List<FaultKind> FAULT_KINDS =
      List.of(FaultKind.PAUSE_NODE, FaultKind.KILL_NODE, FaultKind.RESTORE_DISK);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration REFUSAL_TIMEOUT = Duration.ofSeconds(30);
  private static final long FULL_DISK_FREE_BYTES = 32 << 20;
  private static final int MAX_IN_FLIGHT_COUNT = 200;

  /** The client keeps its connections open after the revocation. */
  private record Caller(String tokenName, PinlogClient client) {}

  private final LocalCluster cluster;
  private final RecordingClient recorder;
  private final AccessRecord record;
  private final Path caFile;
  private final TokenClient tokens;
  private final StreamTypeEpochs epochs;
  private final List<Caller> callers = new CopyOnWriteArrayList<>();
  private final AtomicLong streamCount = new AtomicLong();
  private volatile boolean hasDiskFullRefusal;

  private AccessScript(
      LocalCluster cluster,
      PinlogClient admin,
      RecordingClient recorder,
      AccessRecord record,
      Path caFile) {
    this.cluster = cluster;
    this.recorder = recorder;
    this.record = record;
    this.caFile = caFile;
    tokens = new TokenClient(admin);
    epochs = await(new StoreClient(admin).acquireStreamType(STREAM_TYPE, "audit"));
  }

  public static void recordCalls(Path directory, AuditRecord record, long seed) throws IOException {
    Path security = Files.createDirectories(directory).resolve("security");
    try (CliProcess command =
        new CliProcess(directory, Map.of(), "security", "init", security.toString(), "localhost")) {
      command.awaitResult(RecordingClient.RETRY_TIMEOUT).requireSuccess();
    }
    Path caFile = security.resolve("ca.pem");
    String adminToken = Files.readString(security.resolve("admin.token")).strip();
    LocalClusterOptions options =
        new LocalClusterOptions(directory)
            .setSmallJvms(true)
            .setSecurity(
                security.resolve("nodes/localhost"),
                Credentials.createForToken(caFile, adminToken));
    boolean canFillDisks = DiskFault.preloadLibrary(options, directory);
    try (LocalCluster cluster = LocalCluster.start(options);
        PinlogClient admin = cluster.connectClient();
        RecordingClient recorder = new RecordingClient(cluster.getAddresses(), record)) {
      new AccessScript(cluster, admin, recorder, record.access, caFile)
          .runClients(new ClientScheduler(record, seed), seed, canFillDisks);
      new StoreClient(admin)
          .scanStreams(ListStreamsRequest.newBuilder().setStreamType(STREAM_TYPE).build())
          .forEach(head -> record.access.storedStreamIds.add(head.getStreamId()));
    }
  }

  private void runClients(ClientScheduler scheduler, long seed, boolean canFillDisks) {
    addCaller();
    scheduler.repeatAction("revocations", Duration.ofSeconds(1), 1, _ -> replaceToken());
    scheduler.repeatAction(
        "token calls", Duration.ofMillis(10), MAX_IN_FLIGHT_COUNT, this::sendCall);
    try (ProxyNetwork network = new ProxyNetwork();
        FaultInjector injector = new FaultInjector(cluster, network, seed)) {
      injector.injectFaults(FAULT_KINDS, FAULT_KINDS.size());
      if (canFillDisks) {
        fillDisks();
      } else {
        LOG.warn("Full disks need the C compiler cc, so P1 will have no evidence");
      }
    } finally {
      scheduler.stopActions();
      callers.forEach(caller -> caller.client().close());
    }
  }

  /** Also kills a node, whose election and recovery then use the reserve. */
  private void fillDisks() {
    LOG.info("Filling every disk");
    cluster.getNodes().forEach(node -> DiskFault.FREE_BYTES.setValue(node, FULL_DISK_FREE_BYTES));
    // After a timeout, the check has no evidence.
    waitUntil(() -> hasDiskFullRefusal, REFUSAL_TIMEOUT);
    LocalNode node = cluster.getNode(0);
    node.kill();
    sleepFor(Duration.ofSeconds(1));
    node.start();
    cluster.waitUntilHealthy();
    DiskFault.clearFaults(cluster.getNodes());
    sleepFor(Duration.ofSeconds(2));
  }

  private void replaceToken() {
    String name = callers.getLast().tokenName();
    addCaller();
    long startNanos = System.nanoTime();
    retryCall(() -> await(tokens.revokeToken(name)));
    record.revocationsByToken.put(name, new AccessRecord.Revocation(startNanos, System.nanoTime()));
  }

  private void addCaller() {
    // A name is never reused, not even after an attempt that got no response.
    callers.add(
        retryCall(
            () -> {
              String name = recorder.createRequestId();
              String token =
                  await(tokens.createToken(name, TokenRole.ROLE_WRITE, List.of(STREAM_TYPE)));
              return new Caller(
                  name,
                  PinlogClient.newBuilder(cluster.getAddresses())
                      .setCredentials(Credentials.createForToken(caFile, token))
                      .setIoThreadCount(1)
                      .build());
            }));
  }

  /** Half of the calls use the valid token or the last revoked one, and the others any token. */
  private void sendCall(RandomGenerator random) {
    int count = callers.size();
    Caller caller =
        callers.get(count - 1 - random.nextInt(random.nextBoolean() ? count : Math.min(count, 2)));
    String address = cluster.getNode(random.nextInt(cluster.getNodes().size())).getAddress();
    RequestExecutor direct =
        request -> caller.client().executeOnNode(address, request, CALL_TIMEOUT);
    RecordingClient.Connection connection =
        random.nextBoolean()
            ? new RecordingClient.Connection(Operation.Route.DIRECT, direct)
            : new RecordingClient.Connection(
                Operation.Route.JAVA, caller.client().withTimeout(CALL_TIMEOUT));
    String streamId = STREAM_TYPE + "/" + streamCount.incrementAndGet();
    boolean isAppend = random.nextBoolean();
    Operation<?, ?> call =
        recorder.recordCall(
            isAppend ? record.appends : record.reads,
            streamId,
            connection,
            caller.tokenName(),
            executor ->
                (isAppend
                        ? new StoreClient(executor).appendRecords(createAppend(streamId))
                        : new StoreClient(executor).loadHead(streamId))
                    .thenApply(_ -> Empty.getDefaultInstance()));
    if (call.hasCode(ErrorCode.DISK_FULL)) {
      hasDiskFullRefusal = true;
    }
  }

  private AppendRequest createAppend(String streamId) {
    return AppendRequest.newBuilder()
        .setStreamId(streamId)
        .setEpoch(epochs.getEpoch(streamId))
        .addRecords(
            StreamRecord.newBuilder()
                .setRequestId("first")
                .setPayload(Signals.createEvent("Entry", 0, "")))
        .build();
  }

  private static <T> T retryCall(Supplier<T> call) {
    long startNanos = System.nanoTime();
    while (true) {
      try {
        return call.get();
      } catch (PinlogException e) {
        if (!e.isRetryable()
            || System.nanoTime() - startNanos > RecordingClient.RETRY_TIMEOUT.toNanos()) {
          throw e;
        }
        sleepFor(Duration.ofMillis(100));
      }
    }
  }
}
