package io.pinlog.worker.retention;

import static io.pinlog.client.Futures.await;

import io.pinlog.api.Failures;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.Schedules;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.ListSchedulesRequest;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.ScheduleName;
import io.pinlog.api.v1.SchedulePage;
import io.pinlog.api.v1.ScheduleQuery;
import io.pinlog.api.v1.ScheduleRun;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.StoreCommand;
import io.pinlog.api.v1.StoreQuery;
import io.pinlog.api.v1.StoredSchedule;
import io.pinlog.api.v1.WriteScheduleCommand;

/**
 * Replaces the refusals that deleted workflows have left in the recent runs of a partition's
 * schedules, because their texts can quote a state. Blocks.
 */
record ScheduleRedactor(RequestExecutor executor, String owner, SlotRange slots) {
  private static final Failure REDACTED =
      Failures.createFailure(ErrorCode.STREAM_DELETED, "The workflow has been deleted").toBuilder()
          .setFinal(true)
          .build();

  void redactSchedules() {
    var request = ListSchedulesRequest.newBuilder().setMaxCount(Schedules.MAX_PAGE_COUNT);
    SchedulePage page;
    do {
      page = executeQuery(ScheduleQuery.newBuilder().setList(request));
      for (StoredSchedule summary : page.getSchedulesList()) {
        ScheduleName name = Schedules.getName(summary.getStatus().getSchedule());
        if (summary.getStatus().getRefusedCount() > 0) {
          redactSchedule(name);
        }
        request.setCursor(Schedules.formatName(name));
      }
    } while (page.getHasMore());
  }

  /** A write is answered with the stored schedule, which a step may have changed since the read. */
  private void redactSchedule(ScheduleName name) {
    SchedulePage page = executeQuery(ScheduleQuery.newBuilder().setGet(name));
    while (page.getSchedulesCount() > 0) {
      StoredSchedule.Builder next = page.getSchedules(0).toBuilder();
      for (ScheduleRun.Builder run : next.getStatusBuilder().getRecentRunsBuilderList()) {
        if (run.hasFailure()
            && !run.getFailure().equals(REDACTED)
            && isDeleted(run.getStreamId())) {
          run.setFailure(REDACTED);
        }
      }
      if (next.build().equals(page.getSchedules(0))) {
        return;
      }
      var command =
          WriteScheduleCommand.newBuilder().setName(name).setSchedule(next).setOwner(owner);
      page =
          executeRequest(
              Request.newBuilder()
                  .setStoreCommand(StoreCommand.newBuilder().setWriteSchedule(command)));
    }
  }

  private boolean isDeleted(String streamId) {
    return RetentionStore.forSlot(executor, Slots.computeSlot(streamId))
        .inspectStream(streamId)
        .hasTombstone();
  }

  private SchedulePage executeQuery(ScheduleQuery.Builder query) {
    return executeRequest(
        Request.newBuilder().setStoreQuery(StoreQuery.newBuilder().setSchedule(query)));
  }

  private SchedulePage executeRequest(Request.Builder request) {
    try {
      return await(
              executor.execute(request.setSlot(slots.getStart()).setPartitionSlots(slots).build()))
          .getStore()
          .getSchedules();
    } catch (PinlogException e) {
      // The purge's next poll reaches the partition's new owner.
      throw e.getCode() == ErrorCode.STALE_EPOCH
          ? new PinlogException(ErrorCode.UNAVAILABLE, e.getFailure().getMessage(), e)
          : e;
    }
  }
}
