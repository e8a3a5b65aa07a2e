package io.pinlog.core.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ImportCommand;
import io.pinlog.api.v1.ImportQuery;
import io.pinlog.api.v1.ListStreamsRequest;
import io.pinlog.api.v1.LoadStreamRequest;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.core.history.HistoryView;
import io.pinlog.core.history.StreamKey;
import io.pinlog.core.history.keyvalue.InMemoryHistoryStore;
import io.pinlog.core.imports.ImportContext;
import io.pinlog.core.imports.ImportHandler;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ImportContextTest extends PartitionFixture {
  private static final String PREFIX = "claim/legacy:";
  private static final StreamKey LEGACY = new StreamKey(PREFIX + "1");
  private static final SlotRange BUCKET = Slots.createRange(LEGACY.getSlot(), LEGACY.getSlot() + 1);
  private static final StreamRecord ROW =
      createEvent("").setKind(RecordKind.IMPORTED).setPin(createPin(1)).build();

  private Consumer<ImportContext> action;
  private long epoch;

  @BeforeEach
  void installHandler() {
    machine =
        new PartitionStateMachine(
            store,
            Slots.ALL,
            new ImportHandler() {
              @Override
              public Response applyCommand(ImportContext context, ImportCommand command) {
                action.accept(context);
                return Response.getDefaultInstance();
              }

              @Override
              public Response executeQuery(
                  HistoryView view, SlotRange partitionSlots, ImportQuery query) {
                return Response.getDefaultInstance();
              }
            });
    epoch = deployApplication();
  }

  @Test
  void fencesBucketUntilActivation() {
    String streamId = LEGACY.getStreamId();
    applySuccessfully(
        createImport(
            context -> {
              assertThat(context.getTransaction().containsStreams(BUCKET, PREFIX)).isFalse();
              context.fenceBucket(PREFIX, BUCKET);
              context.appendImportedRecord(LEGACY, context.getLogIndex(), ROW);
              assertThat(context.getTransaction().containsStreams(BUCKET, PREFIX)).isTrue();
            }));
    epoch = handOff(createApplicationHandoff("second", epoch, 1));
    assertThat(loadStream(streamId).getImporting()).isTrue();
    LoadStreamRequest.Builder load = LoadStreamRequest.newBuilder().setStreamId(streamId);
    assertThat(loadStream(load).getRecordsCount()).isOne();
    assertThat(loadStream(load.setUseServingRelease(true)).getRecordsCount()).isZero();
    assertRefused(ErrorCode.NOT_CUT_OVER, createAppend(streamId, epoch, 1, createStep("a")));
    assertRefused(ErrorCode.NOT_CUT_OVER, createParking(streamId, epoch, 1, true));
    applySuccessfully(createAppend(CLAIM, epoch, 0, createStep("a")));
    assertThat(listStreamIds(ListStreamsRequest.newBuilder().setImportedOnly(true)))
        .containsExactly(streamId);

    assertSecondIsDeferred(
        createImport(context -> context.activateBucket(PREFIX, BUCKET)),
        createRequest(createApplicationHandoff("third", epoch, 1)));
    long activationEpoch = machine.getAppliedIndex();
    assertThat(machine.getConfigurationIndex()).isEqualTo(activationEpoch);
    assertRefused(
        ErrorCode.CONFLICT, createImport(context -> context.appendImportedRecord(LEGACY, 3, ROW)));
    assertRefused(ErrorCode.STALE_EPOCH, createAppend(streamId, epoch, 1, createStep("a")));
    applySuccessfully(
        createImport(
            context -> assertThat(context.hasAppendsSinceActivation(PREFIX, BUCKET)).isFalse()));
    applySuccessfully(createAppend(streamId, activationEpoch, 1, createStep("a")));
    applySuccessfully(
        createImport(
            context -> assertThat(context.hasAppendsSinceActivation(PREFIX, BUCKET)).isTrue()));
  }

  @ParameterizedTest
  @ValueSource(ints = {FeatureLevels.FOURTH_LEVEL, FeatureLevels.FIFTH_LEVEL})
  void rollbackRaisesTheEpochFromTheFifthLevel(int level) {
    featureLevel = level;
    store = new InMemoryHistoryStore();
    installHandler();
    applySuccessfully(createImport(context -> context.fenceBucket(PREFIX, BUCKET)));
    assertThat(loadStream(LEGACY.getStreamId()).getOwnership().getEpoch()).isEqualTo(epoch);
    applySuccessfully(createImport(context -> context.activateBucket(PREFIX, BUCKET)));
    long activationEpoch = machine.getAppliedIndex();

    applySuccessfully(createImport(context -> context.fenceBucket(PREFIX, BUCKET)));

    assertThat(loadStream(LEGACY.getStreamId()).getOwnership().getEpoch())
        .isEqualTo(level < FeatureLevels.FIFTH_LEVEL ? activationEpoch : machine.getAppliedIndex());
  }

  @Test
  void undoesCommandThatThrows() {
    long configurationIndex = machine.getConfigurationIndex();
    assertRefused(
        ErrorCode.IMPORT_GAP,
        createImport(
            context -> {
              context.fenceBucket(PREFIX, BUCKET);
              context.appendImportedRecord(LEGACY, context.getLogIndex(), ROW);
              throw new PinlogException(ErrorCode.IMPORT_GAP, "gap");
            }));
    assertThat(loadStream(LEGACY.getStreamId()).hasHead()).isFalse();
    assertThat(getPartitionState().getVersionCountsList()).isEmpty();
    assertThat(machine.getConfigurationIndex()).isEqualTo(configurationIndex);
    applySuccessfully(createAppend(LEGACY.getStreamId(), epoch, 0, createStep("a")));
  }

  private Request createImport(Consumer<ImportContext> nextAction) {
    action = nextAction;
    return Request.newBuilder().setImportCommand(ImportCommand.getDefaultInstance()).build();
  }
}
