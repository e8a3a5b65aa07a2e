package io.pinlog.transfers;

import static io.pinlog.client.Futures.await;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.MoreCollectors;
import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.DeployOptions;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.ProjectionResponse;
import io.pinlog.api.v1.ProjectionRow;
import io.pinlog.api.v1.ProjectionView;
import io.pinlog.api.v1.RollbackOptions;
import io.pinlog.api.v1.Rollout;
import io.pinlog.api.v1.RolloutRequest;
import io.pinlog.api.v1.SignalResponse;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.StreamTypeDeployment;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.client.ProjectionClient;
import io.pinlog.client.RetentionClient;
import io.pinlog.client.StoreClient;
import io.pinlog.client.WorkflowClient;
import io.pinlog.transfers.SaleRelease.Variant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Adds, drops and fixes the events of a projector through rollouts and deletions, and compares each
 * row with the {@link ProjectorHistory}. It has one client, so each record's generation is known.
 */
public final class ProjectorWorkload implements ClusterWorkload {
  private static final String NAME = SaleRelease.APPLICATION;
  private static final int MAX_ROW_COUNT = 1_000;

  /** A deletion stops later changes of version, so none comes early. */
  private static final int MIN_RECORD_COUNT_FOR_DELETION = 20;

  private static final List<SaleRelease> RELEASES =
      IntStream.rangeClosed(1, SaleRelease.MAX_VERSION)
          .boxed()
          .flatMap(
              version ->
                  Stream.of(Variant.values()).map(variant -> SaleRelease.compile(version, variant)))
          .toList();

  private record Sale(String streamId, StreamRecord stored, int logicVersion, long generation) {}

  private final RunContext context;
  private final RequestExecutor executor;
  private final ApplicationOperator operator;
  private final ProjectionClient projections;
  private final Consumer<ProjectorPath> pathCounter;
  private final ProjectorHistory history;
  private final List<Sale> sales = new ArrayList<>();
  private final List<String> closedIds = new ArrayList<>();

  /** The streams that the client has asked to delete, whatever the response was. */
  private final Set<String> deletedIds = new HashSet<>();

  private StreamTypeDeployment deployedType = StreamTypeDeployment.getDefaultInstance();

  public ProjectorWorkload(
      TransferEnvironment environment,
      AccountReleases releases,
      RequestExecutor executor,
      Consumer<ProjectorPath> pathCounter) {
    this.executor = executor;
    this.pathCounter = pathCounter;
    context = new RunContext(environment, releases);
    operator = new ApplicationOperator(context, executor, NAME);
    projections = new ProjectionClient(executor);
    history = new ProjectorHistory(pathCounter);
  }

  public static List<ByteString> listJars() {
    return RELEASES.stream().map(SaleRelease::jar).toList();
  }

  @Override
  public void deployApplications() {
    operator.deployOtherRelease(getRelease(1, Variant.ORIGINAL).id());
    recordDeployment();
  }

  @Override
  public List<TransferWorkload.Client> listClients() {
    return List.of(new TransferWorkload.Client("sale client", 100, this::runRandomOperation));
  }

  /** A projector that reads every event ends each wait, and so does one that forgets deletions. */
  @Override
  public void finishRun() {
    Variant variant =
        deletedIds.isEmpty() ? history.getLastGeneration().current().variant() : Variant.FORGETTING;
    operator.deployOtherRelease(
        getRelease(SaleRelease.MAX_VERSION, variant == Variant.DROPPING ? Variant.SECOND : variant)
            .id());
    recordDeployment();
    context.awaitDrained(
        () ->
            checkRows().getPartitionsList().stream()
                .filter(
                    status ->
                        status.getLagMs() > 0
                            || status.getRebuilding()
                            || !status.getError().isEmpty())
                .findFirst()
                .map(status -> "the projection has not caught up: " + status));
  }

  private void runRandomOperation(RandomGenerator random) {
    int percentile = random.nextInt(100);
    if (percentile < 50) {
      sendSale(random);
    } else if (percentile < 65) {
      deployRelease(random);
    } else if (percentile < 72) {
      rollBack(random);
    } else {
      try {
        if (percentile < 74) {
          await(projections.startRebuild(NAME));
        } else if (percentile < 76
            && sales.size() >= MIN_RECORD_COUNT_FOR_DELETION
            && !closedIds.isEmpty()) {
          deleteSale(RunContext.drawElement(random, closedIds));
        }
        checkRows();
      } catch (PinlogException e) {
        context.checkFailure(NAME, e.getFailure(), isRefusedForDeletions(e.getFailure()));
      }
    }
  }

  private void sendSale(RandomGenerator random) {
    List<String> runningIds =
        sales.stream()
            .filter(
                sale ->
                    deployedType.getVersionsList().stream()
                        .anyMatch(version -> version.getLogicVersion() == sale.logicVersion()))
            .map(Sale::streamId)
            .filter(id -> !closedIds.contains(id))
            .toList();
    String requestId = context.createRequestId(NAME);
    String streamId =
        runningIds.isEmpty() || random.nextBoolean()
            ? NAME + "/" + requestId
            : RunContext.drawElement(random, runningIds);
    boolean isClosing = random.nextInt(5) == 0;
    Payload payload = Entry.createPayload("Sale", 1, ImmutableMap.of("closing", isClosing));
    SignalResponse response =
        context.retryRequest(
            () -> await(new WorkflowClient(executor).sendSignal(streamId, requestId, payload)));
    StreamRecord stored =
        context
            .retryRequest(
                () -> await(new StoreClient(executor).readStream(streamId, response.getPosition())))
            .getRecords(0);
    sales.add(
        new Sale(
            streamId, stored, response.getLogicVersion(), history.getLastGeneration().number()));
    if (isClosing) {
      closedIds.add(streamId);
    }
  }

  private void deleteSale(String streamId) {
    context.environment.writeTrace(() -> "deletion of " + streamId);
    deletedIds.add(streamId);
    await(new RetentionClient(executor).deleteWorkflow(streamId));
    pathCounter.accept(ProjectorPath.SALE_DELETED);
  }

  private void deployRelease(RandomGenerator random) {
    int startVersion = deployedType.getStartVersion();
    int version = random.nextInt(startVersion, SaleRelease.MAX_VERSION + 1);
    Variant variant =
        random.nextBoolean()
            ? history.getLastGeneration().current().variant()
            : RunContext.drawElement(
                random, List.of(Variant.ORIGINAL, Variant.FIXED, Variant.SECOND, Variant.DROPPING));
    SaleRelease release = getRelease(version, variant);
    DeployOptions.Builder options =
        DeployOptions.newBuilder().setRelease(release.id()).setTakeover(true);
    boolean isRamp = version > startVersion && random.nextInt(4) > 0;
    if (isRamp) {
      options.setRampPercent(70);
    }
    history.addRelease(release);
    int rampVersion = deployedType.getRampVersion();
    if (runRollout(
            (isRamp ? "ramp " : "deploy ") + release,
            RolloutRequest.newBuilder().setDeploy(options))
        && isRamp
        && rampVersion > 0
        && rampVersion != version) {
      pathCounter.accept(ProjectorPath.RAMPS_OVERLAPPED);
    }
  }

  private void rollBack(RandomGenerator random) {
    RollbackOptions.Builder options =
        RollbackOptions.newBuilder()
            .setPark(random.nextInt(4) == 0)
            .setToGeneration(1 + random.nextLong(history.getLastGeneration().number()));
    if (runRollout(
            "roll back to " + options.getToGeneration() + (options.getPark() ? ", park" : ""),
            RolloutRequest.newBuilder().setRollback(options))
        && options.getPark()) {
      pathCounter.accept(ProjectorPath.ROLLBACK_PARKED);
    }
  }

  /** Returns whether the rollout has succeeded. */
  private boolean runRollout(String description, RolloutRequest.Builder request) {
    Rollout rollout = operator.runRollout(description, request);
    if (rollout.hasFailure()) {
      context.checkFailure(
          description,
          rollout.getFailure(),
          ApplicationOperator.isAnotherRolloutRunning(rollout.getFailure())
              || (request.hasDeploy() && isRefusedForDeletions(rollout.getFailure())));
    }
    operator.awaitFinalization();
    recordDeployment();
    return !rollout.hasFailure();
  }

  private boolean isRefusedForDeletions(Failure failure) {
    boolean isRefused =
        !deletedIds.isEmpty() && failure.getMessage().contains("would omit the deleted");
    if (isRefused) {
      pathCounter.accept(ProjectorPath.REBUILD_REFUSED);
    }
    return isRefused;
  }

  private void recordDeployment() {
    Deployment deployment = operator.readState().getDeployment();
    deployedType = deployment.getStreamTypes(0);
    Map<Integer, SaleRelease> writers = new TreeMap<>();
    for (int version = 1; version <= SaleRelease.MAX_VERSION; version++) {
      VersionAssignment assignment = Deployments.findReplayAssignment(deployment, NAME, version);
      if (assignment != null) {
        writers.put(version, getRelease(release -> release.id().equals(assignment.getRelease())));
      }
    }
    SaleRelease current =
        getRelease(release -> release.id().equals(deployment.getCurrentRelease()));
    context.environment.writeTrace(() -> "current release " + current + ", writers " + writers);
    history.addGeneration(
        new ProjectorHistory.Generation(deployment.getGeneration(), current, writers));
  }

  private ProjectionView checkRows() {
    ProjectionView view = await(projections.listRows(NAME, null, MAX_ROW_COUNT));
    Map<String, List<String>> rows = new HashMap<>();
    for (ProjectionRow row : view.getRowsList()) {
      List<String> entries = new ArrayList<>();
      Entry.parseJson(row.getValue())
          .required("entries")
          .forEach(entry -> entries.add(entry.asText()));
      rows.put(row.getKey(), entries);
    }
    for (ProjectionResponse status : view.getPartitionsList()) {
      for (Sale sale : sales) {
        if (Slots.containsSlot(status.getSlots(), Slots.computeSlot(sale.streamId()))) {
          checkRow(
              sale,
              rows.getOrDefault(sale.streamId() + "@" + sale.stored().getPosition(), List.of()),
              status);
        }
      }
    }
    return view;
  }

  private void checkRow(Sale sale, List<String> row, ProjectionResponse status) {
    SaleRelease current = history.getLastGeneration().current();
    boolean isPending =
        status.getLagMs() > 0 && status.getWatermark() < sale.stored().getLogIndex();
    boolean isForgotten =
        deletedIds.contains(sale.streamId())
            && status.getVersion() == Variant.FORGETTING.rowVersion;
    if (row.isEmpty() && (isPending || isForgotten)) {
      return;
    }
    boolean isOutdated =
        status.getRebuilding()
            && (status.getVersion() != current.getRowVersion()
                || status.getBuildId() < history.getVersionChangeNumber());
    Set<List<String>> expectedRows =
        isOutdated
            ? history.listEarlierRows(status.getVersion(), sale.logicVersion())
            : history.listAllowedRows(sale.logicVersion(), sale.generation());
    context.environment.checkCondition(
        TransferInvariant.ROWS_AGREE_WITH_THE_LOGIC,
        expectedRows.contains(row),
        () ->
            "%s at position %d, of logic %d in generation %d: expected one of %s, found %s with the status %s"
                .formatted(
                    sale.streamId(),
                    sale.stored().getPosition(),
                    sale.logicVersion(),
                    sale.generation(),
                    expectedRows,
                    row,
                    status));
    if (isOutdated) {
      return;
    }
    if (sale.generation() == history.getLastGeneration().number()
        && !row.stream().allMatch(entry -> entry.startsWith(current.toString()))) {
      pathCounter.accept(ProjectorPath.FALLBACK_APPLIED_A_RECORD);
    }
    if (SaleRelease.listStoredEvents(Math.min(sale.logicVersion(), current.logicVersion())).stream()
        .anyMatch(
            event ->
                !current.readsEvent(event)
                    && row.stream().noneMatch(entry -> entry.endsWith(event)))) {
      pathCounter.accept(ProjectorPath.EVENT_DROPPED);
    }
  }

  private static SaleRelease getRelease(int logicVersion, Variant variant) {
    return getRelease(
        release -> release.logicVersion() == logicVersion && release.variant() == variant);
  }

  private static SaleRelease getRelease(Predicate<SaleRelease> filter) {
    return RELEASES.stream().filter(filter).collect(MoreCollectors.onlyElement());
  }
}
