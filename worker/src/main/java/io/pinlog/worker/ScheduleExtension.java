package io.pinlog.worker;

import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.worker.extension.WorkerExtension;

/** Passes the edits of a schedule to its partition's runner. */
record ScheduleExtension(AssignedPartitions partitions) implements WorkerExtension {
  @Override
  public Request.OperationCase getOperationCase() {
    return Request.OperationCase.SCHEDULE;
  }

  @Override
  public Response handleRequest(Request request) {
    int groupId = partitions.getPartitionOfSlot(request.getSlot()).getGroupId();
    return Response.newBuilder()
        .setSchedule(partitions.getEntry(groupId).schedules().handleRequest(request.getSchedule()))
        .build();
  }

  @Override
  public void close() {}
}
