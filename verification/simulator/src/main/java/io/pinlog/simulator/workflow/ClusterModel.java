package io.pinlog.simulator.workflow;

import io.pinlog.api.v1.AppendRequest;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.simulator.workload.Workload;
import io.pinlog.worker.extension.WorkerContext;
import io.pinlog.worker.extension.WorkerExtension;
import java.util.List;
import java.util.function.Function;

/** What a {@link WorkflowCluster} runs, and the reference models that follow it. */
interface ClusterModel {
  SampleReleases getReleases();

  List<Function<WorkerContext, WorkerExtension>> getExtensionFactories();

  Workload getMetadataWorkload();

  Workload createPartitionWorkload(int groupId, SlotRange slots);

  /** Only classifies faults for the coverage counts. */
  default boolean hasUnfinishedRollout() {
    return false;
  }

  /** Called when the worker named {@code owner} sends {@code append}, before it can commit. */
  default void recordSender(AppendRequest append, String owner) {}

  /** Called when a node answers {@code request}. */
  default void checkResponse(Request request, Response response) {}
}
