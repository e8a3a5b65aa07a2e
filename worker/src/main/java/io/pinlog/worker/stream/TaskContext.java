package io.pinlog.worker.stream;

import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.engine.task.TaskSet;

/**
 * The deployment under which a pending task runs.
 *
 * @param assignment that of the stream's version; empty if the stream is cancelled and has none
 * @param isCancellationRequested whether the task precedes the first cancellation request
 * @param pendingTasks those of the task's stream if it is a signal, and otherwise none
 * @param mayHaveParent whether the task is a start, and its workflow may be a child itself
 */
public record TaskContext(
    Deployment deployment,
    VersionAssignment assignment,
    boolean isCancellationRequested,
    TaskSet pendingTasks,
    boolean mayHaveParent) {}
