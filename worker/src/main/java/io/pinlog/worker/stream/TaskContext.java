package io.pinlog.worker.stream;

import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.VersionAssignment;

/** The deployment under which a pending task runs, and the assignment of its stream's version. */
public record TaskContext(Deployment deployment, VersionAssignment assignment) {}
