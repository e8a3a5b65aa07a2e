package io.pinlog.transfers;

/** The properties that the workload checks. */
public enum TransferInvariant {
  /** P1, P4: an acknowledged signal is stored as sent, at the acknowledged position. */
  ACKNOWLEDGED_INPUT_IS_STORED,
  /** P3: each emitted and each queried balance equals the model's. */
  BALANCE_MATCHES_THE_MODEL,
  /**
   * P3: a reset stores the state and the tasks that its history has without the discarded records.
   */
  RESET_MATCHES_THE_MODEL,
  /** P11: no payment is decided twice, unless a reset names it or its timer with {@code run}. */
  RESET_REPEATS_ONLY_NAMED_TASKS,
  /** P9: a row sums a prefix of its account's entries that includes the watermark. */
  ROWS_AGREE_WITH_THE_LOGIC,
  /** P9: no row and no watermark is behind that of an earlier read. */
  ROWS_AND_WATERMARKS_ARE_MONOTONIC,
  /** P9: once an index has caught up, its searches and counts are those of the query results. */
  SEARCH_AGREES_WITH_QUERIES,
  /** Subscriptions and history reads give each record once, with the events that were applied. */
  UPCAST_EVENTS_AGREE_WITH_THE_LOGIC,
  /** P11: deposits equal balances, open loans, payments and visibly refused transfers. */
  MONEY_IS_CONSERVED,
  /**
   * P11: each payment of an invoice is one task, which ends with one result unless a reset discards
   * its decision.
   */
  PAYMENT_ENDS_ONCE,
  /** P11: each response has a signal's first reply, unless a close or a reset has preceded that. */
  REPLY_IS_FINAL,
  /** P11: a parent records each child's first outcome once, and closes only its own children. */
  CHILD_ENDS_ONCE,
  /**
   * P11: a receiver applies exactly the transfers that the sender records as delivered, in order.
   */
  TRANSFERS_APPLY_ONCE_IN_ORDER,
  /** P11: a transfer is refused only by a receiver that is missing, frozen or closed. */
  REFUSAL_COMES_FROM_THE_RECEIVER,
  /** P11: a timer fires only if it is due and no pending timer of its stream precedes it. */
  TIMERS_FIRE_IN_ORDER,
  /** P5, P9, P11: all work finishes, except while it needs a release that is not deployed. */
  BACKLOG_DRAINS,
  /** P12: only an operator's rollout lets a withdrawn release serve, shadow or write again. */
  WITHDRAWN_RELEASE_STAYS_WITHDRAWN,
  /** P12: a rollback completes, whatever the withdrawn release has stored. */
  ROLLBACK_COMPLETES,
  /**
   * Once a client has seen a stream deleted, every read and write of it fails with STREAM_DELETED.
   */
  DELETED_STREAM_STAYS_DELETED,
  /**
   * A workflow that is open, was reopened or has a pending task keeps every acknowledged record, as
   * does an archive.
   */
  RETAINED_HISTORY_IS_COMPLETE,
  /** No delivery that its receiver has applied is refused because of that receiver's deletion. */
  DELETION_REFUSES_NO_APPLIED_SIGNAL,
  /**
   * A policy deletes only what a projection has applied. Projections and subscribers end with the
   * existing streams.
   */
  CONSUMERS_FOLLOW_DELETIONS,
  /**
   * A consumer group gets each record in order, until it is acknowledged, and before its deletion.
   */
  GROUP_GETS_EVERY_RECORD,
  /** A request fails only with a code that its cause explains. */
  FAILURE_HAS_A_CAUSE
}
