package io.pinlog.core.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.Slots;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.HandoffRequest;
import io.pinlog.api.v1.ListStreamsRequest;
import io.pinlog.api.v1.Ownership;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HandoffTest extends PartitionFixture {
  @Test
  void returnsOriginalEpochOnRetry() {
    long first = deployApplication();
    HandoffRequest.Builder handoff = createApplicationHandoff("b", first, 1);
    long second = handOff(handoff);
    long third = handOff(createApplicationHandoff("c", second, 1));
    assertThat(handOff(handoff)).isEqualTo(second);
    assertRefused(
        ErrorCode.CONFLICT, createRequest(handoff.setNewOwner("d").setExpectedEpoch(third)));
    assertRefused(ErrorCode.CONFLICT, createRequest(createApplicationHandoff("d", second, 1)));
    assertThat(loadStream(CLAIM).getOwnership())
        .isEqualTo(Ownership.newBuilder().setEpoch(third).setOwner("c").setGeneration(1).build());
  }

  @Test
  void keepsOnlyDeploymentsInUseAndRefusesOlderGenerations() {
    long epoch = deployApplication();
    applySuccessfully(createInstallation(3, RELEASE_B));
    long configurationIndex = machine.getAppliedIndex();
    applySuccessfully(createInstallation(2, RELEASE_A));
    applySuccessfully(createInstallation(3, RELEASE_B));
    assertRefused(ErrorCode.CONFLICT, createInstallation(3, RELEASE_A));
    assertRefused(ErrorCode.CONFLICT, createRequest(createApplicationHandoff("b", epoch, 2)));

    long partial =
        handOff(createApplicationHandoff("b", epoch, 3).setSlots(Slots.createRange(10, 20)));
    assertThat(getPartitionState().getApplications(0).getRangesList())
        .map(range -> range.getSlots().getEnd() + ":" + range.getOwnership().getGeneration())
        .containsExactly("10:1", "20:3", "16384:1");
    assertThat(machine.getReferencedReleases()).containsExactlyInAnyOrder(RELEASE_A, RELEASE_B);
    assertRefused(ErrorCode.CONFLICT, createRequest(createApplicationHandoff("b", partial, 1)));
    assertRefused(ErrorCode.CONFLICT, createRequest(createApplicationHandoff("b", epoch, 3)));

    handOff(createApplicationHandoff("b", partial, 3));
    assertThat(getPartitionState().getApplications(0).getRangesCount()).isEqualTo(1);
    assertThat(machine.getReferencedReleases()).containsExactly(RELEASE_B);
    assertThat(machine.getConfigurationIndex()).isEqualTo(configurationIndex);
  }

  @Test
  void streamAndStreamTypeHandoffsFenceEachOther() {
    long typeEpoch = acquireEventType();
    long streamEpoch = handOff(createHandoff("b", typeEpoch).setStreamId("log/1"));
    assertThat(listStreamIds(ListStreamsRequest.newBuilder())).isEmpty();
    assertThat(loadStream("log/1").getOwnership().getOwner()).isEqualTo("b");
    assertRefused(ErrorCode.STALE_EPOCH, createAppend("log/1", typeEpoch, 0, createEvent("a")));
    assertRefused(ErrorCode.STALE_EPOCH, createAppend("log/2", streamEpoch, 0, createEvent("a")));
    applySuccessfully(createAppend("log/1", streamEpoch, 0, createEvent("a")));

    long newTypeEpoch = handOff(createHandoff("c", typeEpoch).setStreamType("log"));
    assertRefused(ErrorCode.STALE_EPOCH, createAppend("log/1", streamEpoch, 1, createEvent("b")));
    applySuccessfully(createAppend("log/1", newTypeEpoch, 1, createEvent("b")));
  }

  @ParameterizedTest
  @CsvSource({"log,log", "log,log/1", "log/1,log", "log/1,log/1"})
  void refusesSecondHandoffOfScopeInOneEntry(String firstScope, String secondScope) {
    long epoch = acquireEventType();
    // The second request carries the epoch that its compare-and-set would accept.
    long secondEpoch =
        firstScope.length() > secondScope.length() ? epoch : machine.getAppliedIndex() + 1;
    Request second = createScopedHandoff(secondScope, "c", secondEpoch);
    assertSecondIsDeferred(createScopedHandoff(firstScope, "b", epoch), second);
    assertThat(applySuccessfully(second).getHandoff().getEpoch())
        .isEqualTo(machine.getAppliedIndex());
  }

  @Test
  void refusesEpochChangeInTheEntryOfMigration() {
    long epoch = deployApplication();
    applySuccessfully(createAppend(CLAIM, epoch, 0, createStep("a")));
    assertSecondIsDeferred(
        createAppend(CLAIM, epoch, 1, createMigration("b")),
        createRequest(createApplicationHandoff("b", epoch, 1)));
    long index = machine.getAppliedIndex();
    assertSecondIsDeferred(
        createAppend(CLAIM, index, 2, createMigration("c")),
        createAppend(CLAIM, index + 1, 3, createMigration("d")));
    assertSecondIsDeferred(
        createRequest(createApplicationHandoff("b", epoch, 1)),
        createAppend(CLAIM, index + 2, 3, createMigration("d")));
    assertRefused(
        ErrorCode.INVALID_ARGUMENT,
        createAppend(CLAIM, index + 2, 3, createMigration("d"), createMigration("e")));
  }

  @Test
  void sharesEpochBetweenDisjointRangesOnlyForOneOwner() {
    long epoch = deployApplication();
    List<Response> responses =
        applyEntry(
            createRequest(
                createApplicationHandoff("b", epoch, 1).setSlots(Slots.createRange(0, 8))),
            createRequest(
                createApplicationHandoff("b", epoch, 1).setSlots(Slots.createRange(8, 16))),
            createRequest(
                createApplicationHandoff("c", epoch, 1).setSlots(Slots.createRange(16, 24))));
    assertThat(getResult(responses.get(1))).isEqualTo(getResult(responses.get(0)));
    assertFailure(ErrorCode.OVERLOADED, responses.get(2));
  }

  @Test
  void keepsStreamTypeInOneScope() {
    assertRefused(ErrorCode.NOT_FOUND, createScopedHandoff("log", "b", 0));
    assertRefused(ErrorCode.NOT_FOUND, createRequest(createApplicationHandoff("b", 0, 1)));
    long epoch = deployApplication();
    acquireEventType();
    assertRefused(ErrorCode.CONFLICT, createDeclaration("claim"));
    assertRefused(ErrorCode.CONFLICT, createScopedHandoff(CLAIM, "b", epoch));
    Request.Builder installation = createInstallation(2, RELEASE_A).toBuilder();
    Deployment.Builder deployment =
        installation
            .getStoreCommandBuilder()
            .getInstallDeploymentBuilder()
            .getDeploymentBuilder()
            .setApplication("other");
    assertRefused(ErrorCode.CONFLICT, installation.build());
    deployment.getStreamTypesBuilder(0).setStreamType("log");
    assertRefused(ErrorCode.CONFLICT, installation.build());
  }

  private Request createScopedHandoff(String scope, String owner, long expectedEpoch) {
    HandoffRequest.Builder handoff = createHandoff(owner, expectedEpoch);
    return createRequest(
        scope.contains("/") ? handoff.setStreamId(scope) : handoff.setStreamType(scope));
  }

  @Test
  void retainsOnlyTheLatestRequestIds() {
    HandoffRequest.Builder oldest = createHandoff("first", acquireEventType()).setStreamId("log/1");
    long originalEpoch = handOff(oldest);
    for (int count = 1; count < Handoff.RETAINED_REQUEST_COUNT; count += 257) {
      applyEntry(
              IntStream.range(count, count + 257)
                  .mapToObj(
                      index ->
                          createRequest(
                              createHandoff("other", oldest.getExpectedEpoch())
                                  .setStreamId("log/other-" + index)))
                  .toArray(Request[]::new))
          .forEach(PartitionFixture::getResult);
    }
    assertThat(handOff(oldest)).isEqualTo(originalEpoch);

    handOff(createHandoff("second", originalEpoch).setStreamId("log/1"));
    assertRefused(ErrorCode.CONFLICT, createRequest(oldest));
  }

  @ParameterizedTest
  @CsvSource({"log", "log/1"})
  void refusalHoldsWhenItsExpectedEpochBecomesCurrent(String scope) {
    long epoch = acquireEventType();
    Request early = createScopedHandoff(scope, "b", machine.getAppliedIndex() + 2);
    Failure refusal = applyEntry(early).getFirst().getFailure();
    long current =
        applySuccessfully(createScopedHandoff(scope, "c", epoch)).getHandoff().getEpoch();

    assertThat(current).isEqualTo(early.getStoreCommand().getHandoff().getExpectedEpoch());
    assertThat(refusal.getFinal()).isTrue();
    assertThat(applyEntry(early).getFirst().getFailure()).isEqualTo(refusal);
    assertThat(loadStream("log/1").getOwnership().getOwner()).isEqualTo("c");
  }
}
