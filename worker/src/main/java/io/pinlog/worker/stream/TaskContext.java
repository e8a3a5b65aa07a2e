package io.pinlog.worker.stream;

import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.VersionAssignment;

/**
 * The deployment under which a pending task runs.
 *
 * @param assignment that of the stream's version; empty if the stream is cancelled and has none
 * @param isCancellationRequested whether the task precedes the first cancellation request
 */
public record TaskContext(
    Deployment deployment, VersionAssignment assignment, boolean isCancellationRequested) {}
