package io.pinlog.simulator.workflow;

import io.pinlog.api.Slots;
import io.pinlog.api.v1.AppendRequest;
import io.pinlog.api.v1.HistoryPage;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.simulator.kernel.Coverage;
import io.pinlog.simulator.kernel.Scheduler;
import io.pinlog.simulator.workload.Workload;
import io.pinlog.worker.deploy.DeployExtension;
import io.pinlog.worker.extension.WorkerContext;
import io.pinlog.worker.extension.WorkerExtension;
import io.pinlog.worker.outcome.RequestIdentity;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** The models of one application, which check each log entry as it commits. */
final class WalletModel implements ClusterModel {
  private static final ThreadLocal<SampleReleases> RELEASES =
      ThreadLocal.withInitial(
          () ->
              new SampleReleases(
                  Stream.of(ReleaseVariant.values()).map(variant -> variant.jar).toList()));

  final ApplicationModel application;
  final List<OwnershipModel> partitions = new ArrayList<>();
  private final SampleReleases releases = RELEASES.get();
  private final Scheduler scheduler;
  private final Coverage coverage;

  WalletModel(Scheduler scheduler, Coverage coverage) {
    this.scheduler = scheduler;
    this.coverage = coverage;
    application = new ApplicationModel(scheduler, coverage, releases);
  }

  @Override
  public SampleReleases getReleases() {
    return releases;
  }

  @Override
  public List<Function<WorkerContext, WorkerExtension>> getExtensionFactories() {
    return List.of(DeployExtension::new);
  }

  @Override
  public Workload getMetadataWorkload() {
    return application;
  }

  @Override
  public Workload createPartitionWorkload(int groupId, SlotRange slots) {
    partitions.add(
        new OwnershipModel(groupId, slots, scheduler, coverage, application, partitions::add));
    return partitions.getLast();
  }

  @Override
  public boolean hasUnfinishedRollout() {
    return application.getState().hasRollout();
  }

  @Override
  public void recordSender(AppendRequest append, String owner) {
    getPartition(Slots.computeSlot(append.getStreamId())).recordSender(append, owner);
  }

  @Override
  public void checkResponse(Request request, Response response) {
    RequestIdentity identity = RequestIdentity.findIdentity(request.getWorkflow());
    if (identity != null
        && response.getFailure().getFinal()
        && application
            .getStream(identity.streamId())
            .addFinalRefusal(identity.requestId(), response.getFailure())) {
      coverage.incrementCount(WorkflowPath.FINAL_REFUSAL_REPEATED);
    }
    List<HistoryPage> pages = response.getStore().getReadHistories().getPagesList();
    for (int index = 0; index < pages.size(); index++) {
      getPartition(request.getSlot())
          .checkPage(
              pages.get(index),
              request.getStoreQuery().getReadHistories().getStarts(index).getRelease());
    }
    if (response.getStore().hasLoadStream()) {
      getPartition(request.getSlot())
          .checkLoad(request.getStoreQuery().getLoadStream(), response.getStore().getLoadStream());
    }
  }

  private OwnershipModel getPartition(int slot) {
    return partitions.stream()
        .filter(partition -> Slots.containsSlot(partition.getSlots(), slot))
        .findAny()
        .orElseThrow();
  }
}
