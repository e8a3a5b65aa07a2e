package io.pinlog.core.partition;

import io.pinlog.core.history.Table;

/** The partition's tables. docs/formats/store.md lists their keys and values. */
final class Tables {
  static final Table DUE_TASKS = Table.QUEUE;
  static final Table TASKS = new Table(17);
  static final Table SNAPSHOTS = new Table(18);
  static final Table VALUES = Table.NAMED_VALUES;
  static final Table FINE_VERSION_COUNTS = new Table(20);
  static final Table HANDOFFS = new Table(21);
  static final Table PREVIOUS_PINS = new Table(22);
  static final Table COARSE_VERSION_COUNTS = new Table(23);
  static final Table STALE_APPEND_COUNTS = new Table(24);
  static final Table LAST_DELIVERIES = new Table(25);
  static final Table REFUSED_DELIVERIES = Table.REFUSED_DELIVERIES;
  static final Table CLOSE_TIMES = Table.CLOSE_TIMES;
  static final Table DELETION_NOTICES = Table.DELETION_NOTICES;
  static final Table CATALOG = new Table(41);
  static final Table HANDOFF_RING = new Table(42);
  static final Table RETENTION = new Table(52);

  private Tables() {}
}
