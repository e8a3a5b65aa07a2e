package io.pinlog.worker.deploy;

import static io.pinlog.client.Futures.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.v1.ApplicationState;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.ReleaseManifest;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.RequestBatch;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.Rollout;
import io.pinlog.api.v1.RolloutPhase;
import io.pinlog.api.v1.RolloutRequest;
import io.pinlog.core.history.keyvalue.InMemoryHistoryStore;
import io.pinlog.core.metadata.MetadataStateMachine;
import io.pinlog.worker.deploy.plan.RolloutTransitions;
import io.pinlog.worker.deploy.plan.Transition;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ApplicationRepositoryTest {
  private final MetadataStateMachine machine = new MetadataStateMachine(new InMemoryHistoryStore());
  private final ApplicationRepository repository = new ApplicationRepository(this::executeRequest);

  @Test
  void keepsTheLatestOutcomesOfEachApplication() {
    List<RolloutRequest> requests =
        List.of(
            storeOutcome("a", "only"),
            storeOutcome("b", "z"),
            storeOutcome("b", "y"),
            storeOutcome("b", "x"));

    repository.deleteOldOutcomes(2, Long.MAX_VALUE);

    assertThat(requests)
        .map(request -> repository.findFinishedRollout(request).isPresent())
        .containsExactly(true, false, true, true);
  }

  @Test
  void ordersOutcomesByTimeAfterARestoreHasRewrittenTheirRevisions() {
    RolloutRequest latest = storeOutcome("a", "x", 2);
    RolloutRequest earliest = storeOutcome("a", "y", 1);
    assertThat(repository.listFailedRollouts("a"))
        .map(Rollout::getRequest)
        .containsExactly(latest, earliest);

    repository.deleteOldOutcomes(1, Long.MAX_VALUE);

    assertThat(repository.listFailedRollouts("a")).map(Rollout::getRequest).containsExactly(latest);
  }

  @Test
  void floodOfRefusalsIsOverloadedInsteadOfEvictingRecentOnes() {
    Failure refusal = Failure.newBuilder().setMessage("the cause").build();
    RolloutRequest first = storeOutcome("a", "first", 1);
    for (int index = 1; index < ApplicationRepository.MAX_REFUSAL_COUNT; index++) {
      storeOutcome("a", "r" + index, 2);
    }

    repository.deleteOldOutcomes(1, 1);

    assertThat(repository.findFinishedRollout(first)).isPresent();
    assertThatThrownBy(() -> repository.checkRefusalCount("a", refusal))
        .hasMessageEndingWith("not final: the cause");
    repository.checkRefusalCount("b", refusal);
    repository.deleteOldOutcomes(1, 2);
    repository.checkRefusalCount("a", refusal);
  }

  @Test
  void keepsOnlyTheManifestsOfRetainedReleases() {
    List<ByteString> releases =
        Stream.of("current", "planned", "earlier", "refused")
            .map(ByteString::copyFromUtf8)
            .toList();
    releases.forEach(
        release ->
            repository.storeManifest(ReleaseManifest.newBuilder().setRelease(release).build()));
    ApplicationState.Builder state =
        RolloutTransitions.createInitialState("a").toBuilder().addRollbackReleases(releases.get(2));
    state.getDeploymentBuilder().setGeneration(1).setCurrentRelease(releases.get(0));
    state.getPlannedDeploymentBuilder().setCurrentRelease(releases.get(1));
    repository.writeTransition(
        repository.readState("a"), new Transition(state.build(), List.of(), null));

    repository.deleteUnusedManifests();

    assertThat(releases)
        .map(release -> await(repository.findManifest(release)).isPresent())
        .containsExactly(true, true, true, false);
  }

  @Test
  void purgeRedactsAReversalThatInterruptedAHandoff() {
    ApplicationState.Builder state = RolloutTransitions.createInitialState("a").toBuilder();
    state.getDeploymentBuilder().setGeneration(2);
    state
        .getRolloutBuilder()
        .setGeneration(2)
        .setPhase(RolloutPhase.ROLLOUT_HANDING_OFF)
        .getRequestBuilder()
        .setApplication("a")
        .setRequestId("takeover");
    Failure.Builder reversal =
        Failure.newBuilder().setMessage(RolloutTransitions.REVERSAL_MESSAGE_PREFIX + "claim/alice");
    repository.writeTransition(
        repository.readState("a"), RolloutTransitions.failRollout(state.build(), reversal.build()));
    assertThat(repository.listFailedRollouts("a").toString())
        .contains("was committed", "claim/alice");

    new ReportRedactor(this::executeRequest, _ -> true).redactReports();

    assertThat(repository.listFailedRollouts("a"))
        .singleElement()
        .asString()
        .doesNotContain("claim/alice");
  }

  @ParameterizedTest
  @CsvSource({
    "claim/bob, claim/bob differs, false",
    "claim/bob, claim/bob and claim/alice are behind, true",
    "'', Stream claim/alice exceeds a limit, true"
  })
  void purgeRedactsAFailureThatQuotesAStreamWithoutNamingIt(
      String namedStreamId, String message, boolean isRedacted) {
    ApplicationState.Builder state = RolloutTransitions.createInitialState("a").toBuilder();
    Rollout.Builder rollout = state.getRolloutBuilder();
    rollout.getRequestBuilder().setApplication("a").setRequestId("takeover");
    rollout.addChangesBuilder().setStreamType("claim");
    Failure failure = Failure.newBuilder().setMessage(message).build();
    if (!namedStreamId.isEmpty()) {
      rollout
          .getPreparationBuilder()
          .addFailuresBuilder()
          .setStreamId(namedStreamId)
          .setFailure(failure);
    }
    repository.writeTransition(
        repository.readState("a"), RolloutTransitions.failRollout(state.build(), failure));

    new ReportRedactor(this::executeRequest, "claim/alice"::equals).redactReports();

    assertThat(repository.findFinishedRollout(rollout.getRequest()).toString().contains(message))
        .isEqualTo(!isRedacted);
  }

  @Test
  void rolloutThatOutlastsAPurgeStoresNoReportOfADeletedStream() {
    ApplicationState.Builder state = RolloutTransitions.createInitialState("a").toBuilder();
    state.getDeploymentBuilder().setGeneration(1);
    state.getRolloutBuilder().getRequestBuilder().setApplication("a").setRequestId("takeover");
    repository.writeTransition(
        repository.readState("a"), new Transition(state.build(), List.of(), null));
    Rollout.Builder outcome = state.getRollout().toBuilder();
    outcome.getFailureBuilder().setMessage("claim/alice differs");
    outcome.getPreparationBuilder().addFailuresBuilder().setStreamId("claim/alice");
    var failure = new Transition(state.clearRollout().build(), List.of(outcome.build()), null);
    ReportRedactor redactor = new ReportRedactor(this::executeRequest, _ -> true);

    redactor.redactReports();
    ApplicationRepository.StoredState beforeSecondPurge = repository.readState("a");
    redactor.redactReports();

    assertThat(repository.writeTransition(beforeSecondPurge, failure)).isFalse();
    assertThat(repository.writeTransition(repository.readState("a"), failure)).isTrue();
    assertThat(repository.listFailedRollouts("a"))
        .singleElement()
        .asString()
        .doesNotContain("claim/alice");
  }

  private RolloutRequest storeOutcome(String application, String requestId) {
    return storeOutcome(application, requestId, 0);
  }

  private RolloutRequest storeOutcome(String application, String requestId, long timeMs) {
    RolloutRequest request =
        RolloutRequest.newBuilder().setApplication(application).setRequestId(requestId).build();
    ApplicationRepository.StoredState stored = repository.readState(application);
    repository.writeTransition(
        stored,
        RolloutTransitions.refuseRequest(
            stored.state(), request, Failure.getDefaultInstance(), timeMs));
    return request;
  }

  private CompletableFuture<Response> executeRequest(Request request) {
    if (request.getStoreQuery().getRetention().hasInspectStream()) {
      Response.Builder deleted = Response.newBuilder();
      deleted
          .getStoreBuilder()
          .getInspectionsBuilder()
          .addStreamsBuilder()
          .getTombstoneBuilder()
          .setRecordCount(1);
      return CompletableFuture.completedFuture(deleted.build());
    }
    if (request.hasMetadataQuery()) {
      return CompletableFuture.completedFuture(machine.executeQuery(request));
    }
    RequestBatch entry =
        RequestBatch.newBuilder()
            .setFormatVersion(Protocol.FORMAT_VERSION)
            .setFeatureLevel(FeatureLevels.FOURTH_LEVEL)
            .addRequests(request)
            .build();
    Response response =
        machine.applyCommand(machine.getAppliedIndex() + 1, entry.toByteArray()).getFirst();
    machine.finishBatch();
    if (response.getFailure().getCode() == ErrorCode.CONFLICT) {
      return CompletableFuture.failedFuture(new PinlogException(response.getFailure()));
    }
    assertThat(response.getFailure().getMessage()).isEmpty();
    return CompletableFuture.completedFuture(response);
  }
}
