package io.pinlog.audit.record;

/** What the audit gives a verdict on. */
public enum Promise {
  P1("Durability: an acknowledged write survives crashes and a minority's damaged disks."),
  P2("Order and fencing: an append needs the current epoch and the expected position."),
  P3("Replay: a history gives the same digests on every release that supports its versions."),
  P4("Immutability: stored records and the pin that a stream started with never change."),
  P5("Parking: a stream with an unknown version parks, and other streams continue."),
  P6("Handoff: writes are refused for at most 2 s while their partition has a quorum."),
  P7("Snapshots: a snapshot is read only by the release that wrote it."),
  P8("Import: each legacy change is stored exactly once, in order, and a gap is an error."),
  P9("Projections: everything at or below the watermark is applied."),
  P10("Requests: signals apply at most once, reads are linearizable, effects follow commits."),
  P11(
      "Delivery: a workflow's signal applies once in order or is refused, and timers fire in order."),
  P12("Rollback: a release that an operator has withdrawn does not serve again by itself."),
  P13(
      "Isolation: one application's code, backlog or clients delay another's steps by at most 2 s."),
  BACKUPS("A backup under load and faults restores every record that preceded it."),
  RETENTION("A deleted stream never returns, its consumers learn of it, and nothing else is lost."),
  ACCESS("Once its revocation has succeeded, a token reads and changes nothing."),
  SUBSCRIPTIONS(
      "A cursor gets every record once, and a group until it acknowledges it, each stream's in order."),
  OPERATIONS(
      "Rollouts finish despite faults, and each error is one that the docs give for its cause.");

  private final String statement;

  Promise(String statement) {
    this.statement = statement;
  }

  public String getStatement() {
    return statement;
  }
}
