package io.pinlog.worker.extension;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.Assignment;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.worker.ownership.OwnedApplication;
import io.pinlog.worker.stream.ShadowMismatch;

/** A service that runs inside the worker. Its callbacks run on any thread and must not block. */
public interface WorkerExtension extends AutoCloseable {
  /** Returns the kind of request that this extension answers. */
  Request.OperationCase getOperationCase();

  /**
   * Answers a request on a virtual thread of its own, so it may block. An exception becomes a
   * failure response. The worker sets the call ID.
   */
  Response handleRequest(Request request);

  /** The groups that the node leads have changed. Ownership ends with the leadership. */
  default void onAssignmentChanged(Assignment assignment) {}

  /** A handoff to this worker has committed. */
  default void onOwnershipAcquired(OwnedApplication ownership) {}

  /** A step has not committed because the shadow release disagreed, and its stream has parked. */
  default void onShadowMismatch(ShadowMismatch mismatch) {}

  /** A release that {@code deployment} keeps ready for a rollback has failed on a new record. */
  default void onPreviousReleaseFailed(Deployment deployment, ByteString release) {}

  @Override
  void close();
}
