package io.pinlog.simulator.workflow;

import io.pinlog.api.Hashes;
import io.pinlog.api.Splits;
import io.pinlog.api.v1.AppendRequest;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.SetParkingRequest;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.core.GroupStateMachine;
import io.pinlog.core.history.HistoryStore;
import io.pinlog.core.metadata.MetadataStateMachine;
import io.pinlog.core.partition.PartitionStateMachine;
import io.pinlog.simulator.kernel.Scheduler;
import io.pinlog.simulator.workload.Workload;
import io.pinlog.transfers.AccountReleases;
import io.pinlog.transfers.JobWorkload;
import io.pinlog.transfers.ProjectorWorkload;
import io.pinlog.worker.WorkerExtensions;
import io.pinlog.worker.extension.WorkerContext;
import io.pinlog.worker.extension.WorkerExtension;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Runs complete workers with the transfer workload's releases. That workload does the checks. */
final class TransferModel implements ClusterModel {
  static final AccountReleases RELEASES = new AccountReleases("");

  private static final ThreadLocal<SampleReleases> LOADED_RELEASES =
      ThreadLocal.withInitial(
          () ->
              new SampleReleases(
                  Stream.of(
                          RELEASES.listJars(), ProjectorWorkload.listJars(), JobWorkload.listJars())
                      .flatMap(List::stream)
                      .toList()));

  private final SampleReleases releases = LOADED_RELEASES.get();
  private final Scheduler scheduler;

  TransferModel(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  @Override
  public SampleReleases getReleases() {
    return releases;
  }

  @Override
  public List<Function<WorkerContext, WorkerExtension>> getExtensionFactories() {
    return WorkerExtensions.FACTORIES;
  }

  @Override
  public Workload getMetadataWorkload() {
    return new TracedGroup(SlotRange.getDefaultInstance());
  }

  @Override
  public Workload createPartitionWorkload(int groupId, SlotRange slots) {
    return new TracedGroup(slots);
  }

  /** A group whose log is only traced. The metadata group has no slots. */
  private final class TracedGroup implements Workload {
    private final SlotRange initialSlots;
    private final boolean isPartition;
    private SlotRange slots;

    TracedGroup(SlotRange slots) {
      this.slots = slots;
      initialSlots = slots;
      isPartition = slots.getEnd() > 0;
    }

    @Override
    public GroupStateMachine createStateMachine(HistoryStore store) {
      return isPartition
          ? new PartitionStateMachine(store, initialSlots)
          : new MetadataStateMachine(store);
    }

    @Override
    public SlotRange getSlots() {
      return slots;
    }

    @Override
    public boolean isSplitAllowed() {
      return isPartition;
    }

    @Override
    public Workload splitWorkload(int childId) {
      Workload child = new TracedGroup(Splits.getUpperHalf(slots));
      slots = Splits.getLowerHalf(slots);
      return child;
    }

    @Override
    public Supplier<Operation> createClient() {
      Request.Builder query = Request.newBuilder();
      if (isPartition) {
        query.getStoreQueryBuilder().setGetPartitionState(Empty.getDefaultInstance());
      } else {
        query.getMetadataQueryBuilder().setKey("absent");
      }
      Operation operation = new Operation(query.build(), _ -> {});
      return () -> operation;
    }

    @Override
    public void onCommitted(long index, Request request, Response response) {
      if (response.hasFailure() || response.getStore().getAppend().getDuplicate()) {
        return;
      }
      AppendRequest append = request.getStoreCommand().getAppend();
      for (StreamRecord record : append.getRecordsList()) {
        scheduler.writeTrace(
            () ->
                "%s, index %d: %s %s %s, digest %.8s"
                    .formatted(
                        append.getStreamId(),
                        index,
                        record.getPayload().getType(),
                        record.getPayload().getData().toStringUtf8(),
                        record.getTaskId(),
                        Hashes.formatHex(record.getDigest())));
      }
      if (request.getStoreCommand().hasSetParking()) {
        SetParkingRequest change = request.getStoreCommand().getSetParking();
        scheduler.writeTrace(
            () ->
                change.getStreamId()
                    + (change.hasParking()
                        ? " parks: " + change.getParking().getReason()
                        : " unparks"));
      }
    }
  }
}
