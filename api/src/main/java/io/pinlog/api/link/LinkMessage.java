package io.pinlog.api.link;

import java.util.List;

/** The kinds of messages. Each has an ID, a numeric argument and a body, any of them unused. */
public enum LinkMessage {
  /** To the worker: an {@code Assignment}, before the requests that depend on it. */
  ASSIGNMENT,
  /** To the worker: an {@code Acquisition}, for each partition that an assignment adds. */
  ACQUISITION,
  /** To the worker: a call ID, the slot and a validated {@code WorkflowRequest}. */
  WORKFLOW_REQUEST,
  /**
   * To the worker: the node's CPU use in percent, and how many nanoseconds the batch's first
   * workflow request was queued.
   */
  QUEUE_DELAY,
  /** To the worker: a call ID and any other {@code Request}. */
  EXTENSION_REQUEST,
  /** To the worker: the ID and the log index of a new append, whose answers have been sent. */
  COMMITTED,
  /** To the worker: the ID and the {@code Response} of a store request, or of any other append. */
  STORE_RESPONSE,
  /** To the store: a {@code StringValue} with the owner name, after the first assignment. */
  OWNER,
  /** To the store: a call ID and its {@code Response}. */
  RESPONSE,
  /** To the store: a call ID, and its {@code SignalResponse} if the next append is a new commit. */
  ANSWER,
  /** To the store: an ID, the slot and a {@code RequestBatch} with one validated append. */
  APPEND,
  /** To the store: a call ID, and its {@code Response} if the next append or check succeeds. */
  GUARDED_RESPONSE,
  /** To the store: a call ID that gets the same response as the preceding message's. */
  REPEATED_RESPONSE,
  /**
   * To the store: an ID, the slot and an {@code AppendRequest} without records, whose epoch and
   * position a read barrier must confirm. {@link #COMMITTED} says that it has.
   */
  HEAD_CHECK,
  /** To the store: an ID and a {@code Request} for a partition that the node leads. */
  STORE_REQUEST,
  /** To the store: an ID and a {@code Request} with a query, for any local replica as it is. */
  REPLICA_QUERY,
  /**
   * To the store: a group ID, and an {@code Int64Value} with the nanoseconds of a standby round.
   */
  STANDBY_ROUND,
  /** To the store: the worker has loaded the releases that its partitions need. */
  PREPARATION_END,
  /** To the store: the {@code ReplayCounts} of a round of background replay. */
  REPLAY_COUNTS;

  private static final List<LinkMessage> KINDS = List.of(values());

  static LinkMessage fromCode(byte code) {
    return KINDS.get(code);
  }

  @SuppressWarnings("EnumOrdinal") // Both ends run the same build.
  byte getCode() {
    return (byte) ordinal();
  }
}
