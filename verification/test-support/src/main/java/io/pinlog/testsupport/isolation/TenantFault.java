package io.pinlog.testsupport.isolation;

/** What a faulty application or its clients do. Counts are those of a run at full size. */
public enum TenantFault {
  /** 400 workflows signal logic that loops, and clients send it 10 such signals per second. */
  LOOPING_LOGIC,
  /** 4,000 signals are pending, each of which computes for several milliseconds. */
  EXPENSIVE_LOGIC,
  /** Each second, an effect calls {@code System.exit}, one exhausts the heap, and one loops. */
  CRASHING_EFFECTS,
  /** 20 HTTP readers, 20 uploads and 20 gRPC subscribers stall, on another node every 20 s. */
  STALLED_CLIENTS,
  /** Every 30 s, 256 clients send 4 MiB each, and one appends 400,000 records. */
  LARGE_REQUESTS,
  /** 500,000 timers are due at once, again and again. */
  TIMER_BURST,
  /**
   * The states of 300 workflows grow by 100,000 objects per step, and every 10 s one without end.
   */
  LARGE_STATES,
  /** 16 clients keep 4,000 signals each pending for one workflow. */
  HOT_STREAM
}
