package io.pinlog.worker.deploy;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.v1.ApplicationState;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.RequestBatch;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.Rollout;
import io.pinlog.api.v1.RolloutPhase;
import io.pinlog.api.v1.RolloutRequest;
import io.pinlog.core.history.keyvalue.InMemoryHistoryStore;
import io.pinlog.core.metadata.MetadataStateMachine;
import io.pinlog.engine.Release;
import io.pinlog.testkit.ReleaseCompiler;
import io.pinlog.worker.deploy.plan.Transition;
import io.pinlog.worker.environment.SystemEnvironment;
import io.pinlog.worker.environment.WorkerEnvironment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A coordinator without partitions, on whose clock each use of a JAR takes a poll's duration. */
class PatchPreparationTest {
  private static final int RELEASE_COUNT = 3;
  private static final String SOURCE =
      """
      import io.pinlog.sdk.*;
      sealed interface Event {}
      record Open() implements Event {}
      @Internal record Paid(long cents) implements Event {}
      record Pay(long cents) {}
      @Effect(type = "claim", name = "pay")
      class Payer implements EffectHandler<Pay, Paid> {
        public Paid runEffect(Pay pay, EffectContext context) { return new Paid(vendor.Bank.getFee()); }
        public Paid createFailureEvent(Pay pay, String message) { return new Paid(0); }
      }
      @Workflow(type = "claim", version = VERSION, startsOn = Open.class)
      class Claim implements Logic<Long, Event> {
        public Long applyEvent(Long state, Event event, Context context) {
          context.scheduleEffect("pay", new Pay(1));
          return vendor.Bank.getFee();
        }
      }
      """;

  private final MetadataStateMachine machine = new MetadataStateMachine(new InMemoryHistoryStore());
  private final ApplicationRepository repository = new ApplicationRepository(this::executeRequest);
  private final Map<ByteString, Release> releases = new ConcurrentHashMap<>();
  private final List<ByteString> replicatedReleases = new CopyOnWriteArrayList<>();
  private final List<ByteString> originals = new ArrayList<>();
  private final AtomicLong nanoTime = new AtomicLong();

  /** Those that the test's thread has used, and not a background loop. */
  private final ThreadLocal<Set<ByteString>> usedReleases = ThreadLocal.withInitial(HashSet::new);

  @TempDir private Path directory;
  private WorkerEnvironment environment;
  private RolloutCoordinator coordinator;

  @BeforeEach
  void deployReleases() throws IOException {
    WorkerEnvironment system = new SystemEnvironment();
    environment =
        Reflection.newProxy(
            WorkerEnvironment.class,
            (_, method, arguments) ->
                method.getName().equals("getNanoTime")
                    ? (Object) nanoTime.get()
                    : method.invoke(system, arguments));
    coordinator =
        new RolloutCoordinator(
            environment,
            this::executeRequest,
            repository,
            new ManifestCatalog(repository, this::getRelease));
    for (int version = 1; version <= RELEASE_COUNT; version++) {
      originals.add(buildRelease(version, "10"));
      assertThat(deployRelease(originals.getLast()).hasFailure()).isFalse();
    }
    replicatedReleases.clear();
  }

  @AfterEach
  void closeCoordinator() {
    coordinator.close();
    releases.values().forEach(Release::close);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void eachPollPreparesOneSlowReleaseAndThePlanNeedsNoJar(boolean isDryRun) throws IOException {
    RolloutRequest patch = createPatch("1").setDryRun(isDryRun).build();

    for (int index = 0; index < RELEASE_COUNT; index++) {
      assertThat(repository.readState("claim").state().hasRollout()).isFalse();
      usedReleases.get().clear();
      Rollout rollout = coordinator.pollRollout(patch);
      assertThat(usedReleases.get())
          .containsExactlyInAnyOrder(
              originals.get(index), patch.getPatch().getReplacements(index).getPatched());
      if (index < RELEASE_COUNT - 1) {
        assertThat(rollout.getPreparation().getScannedCount()).isEqualTo(index + 1);
      }
    }

    assertThat(runRollout(patch).getPhase()).isEqualTo(RolloutPhase.ROLLOUT_COMPLETED);
    assertThat(replicatedReleases).hasSize(isDryRun ? 0 : RELEASE_COUNT);
    assertThat(repository.readState("claim").state().getDeployment().getGeneration())
        .isEqualTo(isDryRun ? RELEASE_COUNT : RELEASE_COUNT + 1);
  }

  @Test
  void firstRefusedReleaseEndsThePatchWithAStoredOutcome() throws IOException {
    RolloutRequest patch = createPatch("System.nanoTime()").build();

    assertThat(coordinator.pollRollout(patch).getFailure().getMessage())
        .contains("is not deterministic");
    assertThat(repository.findFinishedRollout(patch)).isPresent();
    assertThat(replicatedReleases).isEmpty();
  }

  @Test
  void deployDuringThePreparationRefusesThePatch() throws IOException {
    RolloutRequest patch = createPatch("1").build();
    coordinator.pollRollout(patch);

    assertThat(deployRelease(buildRelease(RELEASE_COUNT + 1, "10")).hasFailure()).isFalse();

    assertThat(runRollout(patch).getFailure().getMessage()).contains("the patch omits release");
  }

  @Test
  void deployOfThePatchedLibraryIsRefused() throws IOException {
    assertThat(runRollout(createPatch("1").build()).hasFailure()).isFalse();

    assertThat(deployRelease(buildRelease(RELEASE_COUNT + 1, "10")).getFailure().getMessage())
        .contains("--bind library/bank.jar=");
  }

  @Test
  void rollbackAfterAnUpgradeAnalyzesNoEarlierDeployAndEachPollOfADeployOne() throws IOException {
    // They have the last logic version, so that only the last of them stays in the deployment.
    List<ByteString> earlierReleases = new ArrayList<>();
    for (int index = 0; index < 5; index++) {
      earlierReleases.add(buildHandlerRelease(index));
      assertThat(deployRelease(earlierReleases.getLast()).hasFailure()).isFalse();
    }
    earlierReleases.subList(3, 5).clear();
    coordinator.close();
    ApplicationRepository.StoredState stored = repository.readState("claim");
    ApplicationState.Builder state = stored.state().toBuilder().clearCodeHistories();
    state.getDeploymentBuilder().clearBindingTable();
    repository.writeTransition(stored, new Transition(state.build(), List.of(), null));
    RolloutStarter starter =
        new RolloutStarter(
            environment,
            this::executeRequest,
            repository,
            new ManifestCatalog(repository, this::getRelease));
    RolloutRequest.Builder request =
        RolloutRequest.newBuilder().setApplication("claim").setRequestId("after-upgrade");

    usedReleases.get().clear();
    request.getRollbackBuilder();
    assertThat(starter.prepareRollout(request.build())).isEmpty();
    assertThat(starter.planStart(state.build(), request.build()).finishedRollouts())
        .noneMatch(Rollout::hasFailure);
    assertThat(usedReleases.get()).doesNotContainAnyElementsOf(earlierReleases);

    request.getDeployBuilder().setRelease(buildHandlerRelease(5));
    boolean isPreparing;
    do {
      usedReleases.get().clear();
      isPreparing = starter.prepareRollout(request.build()).isPresent();
      assertThat(usedReleases.get()).hasSize(1);
    } while (isPreparing);
    usedReleases.get().clear();
    assertThat(starter.planStart(state.build(), request.build()).finishedRollouts())
        .noneMatch(Rollout::hasFailure);
    assertThat(usedReleases.get()).doesNotContainAnyElementsOf(earlierReleases);
  }

  private RolloutRequest.Builder createPatch(String feeExpression) throws IOException {
    RolloutRequest.Builder patch =
        RolloutRequest.newBuilder().setApplication("claim").setRequestId("patch");
    for (int index = 0; index < RELEASE_COUNT; index++) {
      patch
          .getPatchBuilder()
          .addReplacementsBuilder()
          .setOriginal(originals.get(index))
          .setPatched(buildRelease(index + 1, feeExpression));
    }
    return patch;
  }

  private Rollout deployRelease(ByteString release) {
    RolloutRequest.Builder deploy =
        RolloutRequest.newBuilder().setApplication("claim").setRequestId("r" + releases.size());
    deploy.getDeployBuilder().setRelease(release);
    return runRollout(deploy.build());
  }

  private Rollout runRollout(RolloutRequest request) {
    Rollout rollout;
    do {
      rollout = coordinator.pollRollout(request);
    } while (rollout.getPhase() != RolloutPhase.ROLLOUT_COMPLETED && !rollout.hasFailure());
    return rollout;
  }

  private ByteString buildHandlerRelease(int failureCents) throws IOException {
    return buildRelease(
        SOURCE.replace("Paid(0)", "Paid(%d)".formatted(failureCents + 1)), RELEASE_COUNT, "10");
  }

  private ByteString buildRelease(int version, String feeExpression) throws IOException {
    return buildRelease(SOURCE, version, feeExpression);
  }

  private ByteString buildRelease(String source, int version, String feeExpression)
      throws IOException {
    Path library = directory.resolve("bank.jar");
    Files.write(
        library,
        ReleaseCompiler.compileRelease(
            "package vendor; public class Bank { public static long getFee() { return %s; } }"
                .formatted(feeExpression)));
    Release release =
        Release.load(
            ReleaseCompiler.compileRelease(
                List.of(library), source.replace("VERSION", String.valueOf(version))));
    releases.put(release.getId(), release);
    return release.getId();
  }

  private Release getRelease(ByteString release) {
    if (usedReleases.get().add(release)) {
      nanoTime.addAndGet(PatchPreparation.POLL_DURATION.toNanos());
    }
    return releases.get(release);
  }

  private synchronized CompletableFuture<Response> executeRequest(Request request) {
    Response.Builder response = Response.newBuilder();
    if (request.hasCluster()) {
      response
          .getClusterBuilder()
          .getClusterMapBuilder()
          .setFeatureLevel(FeatureLevels.FIFTH_LEVEL);
    } else if (request.hasBlob()) {
      replicatedReleases.add(request.getBlob().getRelease());
    } else if (request.hasMetadataQuery()) {
      response.mergeFrom(machine.executeQuery(request));
    } else {
      RequestBatch entry =
          RequestBatch.newBuilder()
              .setFormatVersion(Protocol.FORMAT_VERSION)
              .setFeatureLevel(FeatureLevels.FIFTH_LEVEL)
              .addRequests(request)
              .build();
      response.mergeFrom(
          machine.applyCommand(machine.getAppliedIndex() + 1, entry.toByteArray()).getFirst());
      machine.finishBatch();
    }
    return response.getFailure().getCode() == ErrorCode.CONFLICT
        ? CompletableFuture.failedFuture(new PinlogException(response.getFailure()))
        : CompletableFuture.completedFuture(response.build());
  }
}
