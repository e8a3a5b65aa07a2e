package io.pinlog.core.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.Deliveries;
import io.pinlog.api.Slots;
import io.pinlog.api.Splits;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.HandoffRequest;
import io.pinlog.api.v1.ListDeliveriesRequest;
import io.pinlog.api.v1.ListDeliveriesResponse;
import io.pinlog.api.v1.ListStreamsRequest;
import io.pinlog.api.v1.PartitionState;
import io.pinlog.api.v1.RangeOwnership;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.StoreQuery;
import io.pinlog.api.v1.VersionCount;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SplitStateTest extends PartitionFixture {
  private static final List<String> STREAM_IDS =
      IntStream.range(0, 3_000).mapToObj(key -> "claim/" + key).toList();

  @Test
  void eachHalfHasExactlyItsStreamsTasksAndCountsDownToTheSmallestPartition() {
    long epoch = deployApplication();
    for (String streamId : STREAM_IDS) {
      applySuccessfully(
          createAppend(
              streamId,
              epoch,
              0,
              createStep("a", createDecision(DecisionKind.START_TIMER, "t", 5))));
    }
    int slot = Slots.computeSlot(CLAIM);
    while (Splits.isDivisible(machine.getSlots())) {
      List<PartitionStateMachine> halves = List.of(machine, splitPartition());
      for (PartitionStateMachine half : halves) {
        machine = half;
        assertContent();
      }
      machine = halves.get(Slots.containsSlot(halves.getFirst().getSlots(), slot) ? 0 : 1);
    }
    assertThat(machine.canSplit(Splits.computeChildId(Splits.getUpperHalf(machine.getSlots()))))
        .isFalse();
    assertThat(
            applySuccessfully(createAppend(CLAIM, epoch, 0, createStep("a")))
                .getAppend()
                .getDuplicate())
        .isTrue();
    applySuccessfully(createAppend(CLAIM, epoch, 1, createStep("b")));
    assertThat(handOff(createApplicationHandoff("next", epoch, 1)))
        .isGreaterThan(STREAM_IDS.size());
    assertRefused(ErrorCode.STALE_EPOCH, createAppend(CLAIM, epoch, 2, createStep("c")));
  }

  @Test
  void refusesRequestsForTheFormerSlotsButAnswersARepeatedHandoff() {
    long epoch = deployApplication();
    HandoffRequest.Builder handoff = createApplicationHandoff("next", epoch, 1).setSlots(Slots.ALL);
    long nextEpoch = handOff(handoff);
    splitPartition();

    assertThat(handOff(handoff)).isEqualTo(nextEpoch);
    assertRefused(
        ErrorCode.WRONG_PARTITION,
        createRequest(createApplicationHandoff("last", nextEpoch, 1).setSlots(Slots.ALL)));
    assertRefused(
        ErrorCode.WRONG_PARTITION,
        createInstallation(2, RELEASE_A).toBuilder().setPartitionSlots(Slots.ALL).build());
  }

  @Test
  void repeatedEntryHasNoEffectAndStaleAppendsAreCountedOnce() {
    assertRefused(
        ErrorCode.STALE_EPOCH, createAppend(CLAIM, deployApplication() + 1, 0, createStep("a")));
    PartitionStateMachine child = splitPartition();
    machine.applySplit(machine.getAppliedIndex() + 1, createDescriptor(), 2);
    machine.finishBatch();

    assertThat(getPartitionState().getSlots()).isEqualTo(Splits.getLowerHalf(Slots.ALL));
    assertThat(getPartitionState().getStaleAppendCount()).isEqualTo(1);
    machine = child;
    assertThat(getPartitionState().getStaleAppendCount()).isZero();
  }

  @Test
  void eachHalfKeepsTheRefusalsOfItsReceiversAndAListingCrossesBoth() {
    List<String> receiverIds = STREAM_IDS.subList(0, 20);
    receiverIds.forEach(
        id -> applySuccessfully(DeliveryOutcomesTest.createRefusal(id, 1, "reason")));
    List<PartitionStateMachine> halves = List.of(machine, splitPartition());

    List<String> listedIds = new ArrayList<>();
    var request = ListDeliveriesRequest.newBuilder().setRefused(true);
    for (PartitionStateMachine half : halves) {
      machine = half;
      assertThat(Deliveries.computeStartSlot(request.build()))
          .isEqualTo(half.getSlots().getStart());
      ListDeliveriesResponse page =
          getResult(executeQuery(StoreQuery.newBuilder().setListDeliveries(request)))
              .getListDeliveries();
      page.getDeliveriesList().forEach(delivery -> listedIds.add(delivery.getReceiverId()));
      request.setCursor(page.getCursor());
    }

    assertThat(listedIds).containsExactlyInAnyOrderElementsOf(receiverIds);
    assertThat(request.getCursor()).isEmpty();
  }

  @Test
  void childIdsAreUniqueAndDetermineTheSlots() {
    int expectedId = 2;
    for (int slotCount = Slots.COUNT; slotCount > 1; slotCount /= 2) {
      for (int start = 0; start < Slots.COUNT; start += slotCount) {
        SlotRange childSlots = Splits.getUpperHalf(Slots.createRange(start, start + slotCount));
        assertThat(Splits.computeChildId(childSlots)).isEqualTo(expectedId);
        assertThat(Splits.computeChildSlots(expectedId++)).isEqualTo(childSlots);
      }
    }
  }

  private void assertContent() {
    List<String> expectedIds =
        STREAM_IDS.stream()
            .filter(id -> Slots.containsSlot(machine.getSlots(), Slots.computeSlot(id)))
            .toList();
    assertThat(listStreamIds(ListStreamsRequest.newBuilder()).stream().sorted().toList())
        .isEqualTo(expectedIds.stream().sorted().toList());
    assertThat(listDueTaskIds(5)).hasSameSizeAs(expectedIds);
    PartitionState state = getPartitionState();
    assertThat(state.getVersionCountsList().stream().mapToLong(VersionCount::getOpenCount).sum())
        .isEqualTo(expectedIds.size());
    assertThat(state.getApplications(0).getRangesList())
        .extracting(RangeOwnership::getSlots)
        .containsExactly(machine.getSlots());
  }
}
