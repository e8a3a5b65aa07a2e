package io.pinlog.simulator.imports;

import com.fasterxml.jackson.databind.JsonNode;
import io.pinlog.api.Imports;
import io.pinlog.api.Protocol;
import io.pinlog.api.Slots;
import io.pinlog.api.Splits;
import io.pinlog.api.v1.BucketState;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ImportCommand;
import io.pinlog.api.v1.MetadataQuery;
import io.pinlog.api.v1.ReadStreamRequest;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.StoreQuery;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.core.GroupStateMachine;
import io.pinlog.core.history.HistoryStore;
import io.pinlog.core.metadata.MetadataStateMachine;
import io.pinlog.core.partition.PartitionStateMachine;
import io.pinlog.importer.source.RowSet;
import io.pinlog.simulator.kernel.Coverage;
import io.pinlog.simulator.workload.Workload;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;

/** Checks the committed commands and the final streams of one group. */
final class GroupModel implements Workload {
  private final ImportSimulation simulation;
  private final int groupId;
  private final BitSet appendedBuckets = new BitSet();
  private final Map<Integer, BucketState> states = new HashMap<>();

  private final SlotRange initialSlots;
  private SlotRange slots;

  GroupModel(ImportSimulation simulation, int groupId, SlotRange slots) {
    this.simulation = simulation;
    this.groupId = groupId;
    this.initialSlots = slots;
    this.slots = slots;
  }

  @Override
  public SlotRange getSlots() {
    return slots;
  }

  /** Once the import is declared, the partition itself must refuse to divide a bucket. */
  @Override
  public boolean isSplitAllowed() {
    return Slots.countSlots(slots) > Slots.COUNT / ImportSimulation.BUCKET_COUNT
        || simulation.acquiredBuckets.cardinality() == ImportSimulation.BUCKET_COUNT;
  }

  @Override
  public Workload splitWorkload(int childId) {
    GroupModel child = new GroupModel(simulation, childId, Splits.getUpperHalf(slots));
    slots = Splits.getLowerHalf(slots);
    child.appendedBuckets.or(appendedBuckets);
    child.states.putAll(states);
    simulation.coverage.incrementCount(
        simulation.liveBuckets.isEmpty()
            ? ImportPath.SPLIT_BEFORE_CUTOVER
            : ImportPath.SPLIT_AFTER_CUTOVER);
    return child;
  }

  @Override
  public GroupStateMachine createStateMachine(HistoryStore store) {
    return groupId == Protocol.METADATA_GROUP_ID
        ? new MetadataStateMachine(store)
        : new PartitionStateMachine(store, initialSlots);
  }

  /** The client only adds reads; the import's processes write. */
  @Override
  public Supplier<Workload.Operation> createClient() {
    Request request =
        groupId == Protocol.METADATA_GROUP_ID
            ? Request.newBuilder()
                .setMetadataQuery(MetadataQuery.newBuilder().setKey("key"))
                .build()
            : createRead(0);
    return () -> new Workload.Operation(request, _ -> {});
  }

  @Override
  public void onCommitted(long index, Request command, Response response) {
    Coverage coverage = simulation.coverage;
    if (response.hasFailure()) {
      ErrorCode code = response.getFailure().getCode();
      if (code == ErrorCode.NOT_CUT_OVER) {
        coverage.incrementCount(ImportPath.APPEND_REFUSED);
      } else if (code == ErrorCode.STALE_EPOCH && command.hasImportCommand()) {
        coverage.incrementCount(ImportPath.STALE_COMMAND_REFUSED);
      } else if (command.getImportCommand().hasCheckRollback()) {
        coverage.incrementCount(ImportPath.ROLLBACK_REFUSED);
      }
    } else if (command.getStoreCommand().hasAppend()) {
      int bucket = Imports.computeBucket(ImportSimulation.BUCKET_COUNT, command.getSlot());
      ImportInvariant.SINGLE_WRITER.checkCondition(
          simulation.liveBuckets.get(bucket),
          "entry " + index + " appends to a bucket that is not live");
      appendedBuckets.set(bucket);
      coverage.incrementCount(ImportPath.APPEND_COMMITTED);
    } else if (command.getStoreCommand().hasHandoff() && simulation.hasFencedBucket()) {
      coverage.incrementCount(ImportPath.HANDOFF_DURING_CUTOVER);
    }
    response
        .getImportResponse()
        .getBucketsList()
        .forEach(state -> checkTransition(command.getImportCommand(), state));
  }

  @Override
  public void checkFinalState(Function<Request, Response> replica) {
    for (int claim = 0; claim < SourceModel.CLAIM_COUNT; claim++) {
      if (Slots.containsSlot(slots, Slots.computeSlot(ImportSimulation.STREAM_PREFIX + claim))) {
        checkStream(
            claim, replica.apply(createRead(claim)).getStore().getReadStream().getRecordsList());
      }
    }
  }

  private void checkTransition(ImportCommand command, BucketState state) {
    int bucket = state.getBucket();
    BucketState previous = states.getOrDefault(bucket, BucketState.getDefaultInstance());
    states.put(bucket, state);
    boolean live = Imports.isLive(state.getPhase());
    simulation.acquiredBuckets.set(bucket);
    simulation.liveBuckets.set(bucket, live);
    simulation.copiedBuckets.set(bucket, state.getLoadedSliceCount() == SourceModel.CHUNK_COUNT);
    ImportInvariant.SINGLE_WRITER.checkCondition(
        live ? simulation.source.closedBuckets.get(bucket) : !appendedBuckets.get(bucket),
        "bucket "
            + bucket
            + (live ? " is live with an open fence" : " was rolled back after an append"));
    if (live && !Imports.isLive(previous.getPhase())) {
      ImportInvariant.FENCE_SURVIVES_FAILOVER.checkCondition(
          simulation.source.isFenceOnStandby(bucket),
          "the standby lacks the fence of live bucket " + bucket);
      simulation.worker.checkActivation(state);
      simulation.scheduleTargetedSplit(groupId);
    }
    if (!live && Imports.isLive(previous.getPhase())) {
      simulation.rollbackCounts[bucket]++;
    }
    if (command.hasAppendFeed()
        && command.getAppendFeed().getFirstSequence() <= previous.getLastSequence()) {
      simulation.coverage.incrementCount(ImportPath.BATCH_REPEATED);
    }
    if (command.getRetract().getRetractionsCount() > 0) {
      simulation.coverage.incrementCount(ImportPath.ROWS_RETRACTED);
    }
    if (state.getPhase() != previous.getPhase()) {
      simulation.scheduler.writeTrace(
          () ->
              "bucket %d is %s after %s"
                  .formatted(bucket, state.getPhase(), command.getOperationCase()));
      if (command.hasAbort() || command.hasRollback()) {
        simulation.coverage.incrementCount(
            command.hasAbort() ? ImportPath.ATTEMPT_ABORTED : ImportPath.BUCKET_ROLLED_BACK);
      }
    }
  }

  /** A revision of -1 stands for a stream without the row. */
  private void checkStream(int claim, List<StreamRecord> records) {
    int revision = -1;
    for (StreamRecord record :
        records.stream().takeWhile(stored -> stored.getKind() == RecordKind.IMPORTED).toList()) {
      JsonNode event = RowSet.parseJson(record.getPayload().getData());
      String type = record.getPayload().getType();
      String copiedRow = "/tables/claims/0";
      int before =
          event
              .at(type.equals(Imports.RETRACTION_TYPE) ? copiedRow : "/before")
              .path("revision")
              .asInt(-1);
      ImportInvariant.EXACTLY_ONCE.checkCondition(
          before == revision,
          "claim %d: %s %s follows revision %d".formatted(claim, type, event, revision));
      revision =
          event
              .at(type.equals(Imports.BASELINE_TYPE) ? copiedRow : "/after")
              .path("revision")
              .asInt(-1);
    }
    int expected = simulation.source.committedRevisions[claim];
    ImportInvariant.EXACTLY_ONCE.checkCondition(
        revision == expected,
        "claim %d: expected revision %d, found %d".formatted(claim, expected, revision));
  }

  private Request createRead(int claim) {
    return Request.newBuilder()
        .setGroupId(groupId)
        .setStoreQuery(
            StoreQuery.newBuilder()
                .setReadStream(
                    ReadStreamRequest.newBuilder()
                        .setStreamId(ImportSimulation.STREAM_PREFIX + claim)))
        .build();
  }
}
