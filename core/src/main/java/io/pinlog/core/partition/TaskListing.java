package io.pinlog.core.partition;

import io.pinlog.api.Tasks;
import io.pinlog.api.v1.ListTasksRequest;
import io.pinlog.api.v1.StoredStream;
import io.pinlog.api.v1.Task;
import io.pinlog.api.v1.TaskPage;
import io.pinlog.core.history.HistoryView;
import io.pinlog.core.history.Keys;
import io.pinlog.core.history.StoredMessages;
import io.pinlog.core.history.StreamKey;
import io.pinlog.core.history.Table;

/** Reads the pending tasks of one stream. */
final class TaskListing {
  private TaskListing() {}

  static TaskPage readPage(HistoryView view, StreamKey stream, ListTasksRequest request) {
    TaskPage.Builder page =
        TaskPage.newBuilder().setTaskCount(view.getStream(stream).getTaskCount());
    PageLimit limit = new PageLimit(request.getMaxTaskCount());
    if (page.getTaskCount() > 0) {
      view.scanRange(
          Table.TASKS,
          PendingTasks.createTaskKey(stream, request.getFirstTaskId()),
          Keys.getPrefixEnd(stream.toBytes()),
          (_, value) -> {
            Task task = StoredMessages.parseMessage(Task.parser(), value);
            if (!limit.tryAdd(task)) {
              page.setNextTaskId(task.getTaskId());
              return false;
            }
            page.addTasks(task);
            return true;
          });
    }
    return page.build();
  }

  /** Reads no timer: timers have no attempts, and their IDs sort last. */
  static boolean hasFailingTask(HistoryView view, StoredStream state) {
    if (state.getTaskCount() == 0) {
      return false;
    }
    StreamKey stream = new StreamKey(state.getHead().getStreamId());
    return !view.scanRange(
        Table.TASKS,
        stream.toBytes(),
        PendingTasks.createTaskKey(stream, Tasks.TIMER_ID_PREFIX),
        (_, value) -> !StoredMessages.parseMessage(Task.parser(), value).hasAttempts());
  }
}
