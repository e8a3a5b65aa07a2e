#!/usr/bin/env python3
"""Version 2 of a workflow adds an event, and a later release adds it to the projector. After `rollback --park` of both,
a rebuild skips that event instead of waiting, and the total stays wrong after the next deploy.

CONTROL=1 adds the event to the logic and the projector in one release.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../retention/lib"))
from cluster import *

SOURCE = """
import io.pinlog.sdk.*;
sealed interface Event { long amount(); }
record Pay(long amount) implements Event {}
%s
record Total(long amount) {}
@Workflow(type = "account", version = %d, startsOn = Pay.class)
class AccountLogic implements Logic<Total, Event> {
  public Total createInitialState() { return new Total(0); }
  public Total applyEvent(Total total, Event event, Context context) { return new Total(total.amount() + event.amount()); }
}
@Projection(type = "account", name = "revenue", version = 1)
class Revenue implements Projector<%s, Total> {
  public void applyEvent(%s event, RecordInfo record, Rows<Total> rows) { rows.mergeRow("all", new Total(event.amount())); }
  public Total mergeRows(Total left, Total right) { return new Total(left.amount() + right.amount()); }
}"""
REFUND = "record Refund(long amount) implements Event {}"


def reproduce():
    cluster = Cluster().start_cluster(1)
    last_jar = build_jar("last", SOURCE % (REFUND, 2, "Event", "Event"))
    cluster.run_checked("deploy", build_jar("first", SOURCE % ("", 1, "Pay", "Pay")))
    if not IS_CONTROL:
        cluster.run_checked("deploy", build_jar("second", SOURCE % (REFUND, 2, "Pay", "Pay")))
    log_message(cluster.run_checked("deploy", last_jar))
    cluster.send_signal("account/a", "Pay", amount=100)
    cluster.send_signal("account/a", "Refund", amount=-30)
    wait_until(lambda: cluster.read_rows("revenue") == {"all": {"amount": 70}}, 60, "the total 70")
    for _ in range(1 if IS_CONTROL else 2):
        log_message(cluster.run_checked("rollback", "account", "--park"))
    cluster.run_logged("projection", "rebuild", "revenue", timeout_seconds=20)
    time.sleep(5)
    log_message(cluster.run_checked("deploy", last_jar))
    total = cluster.read_rows("revenue")["all"]["amount"]
    return total == 70, "the total 70", "the total %d" % total


run_reproduction(reproduce)
