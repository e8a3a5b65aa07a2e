#!/usr/bin/env python3
"""A signal that a backup lacks is resent to the restored cluster with its request ID. Its effect gets another
idempotency key, because the request contains the time, so the receiver pays twice.

CONTROL=1 omits the time from the request.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from cluster import *

SOURCE = """
import io.pinlog.sdk.*;
sealed interface Event permits Open, Approve, Paid {}
record Open() implements Event {}
record Approve() implements Event {}
@Internal record Paid(String idempotencyKey) implements Event {}
record Payout(long approvalTimeMs) {}
record Claim(String idempotencyKey) {}
@Workflow(type = "claim", version = 1, startsOn = Open.class)
class ClaimLogic implements Logic<Claim, Event> {
  public Claim createInitialState() { return new Claim(""); }
  public Claim applyEvent(Claim claim, Event event, Context context) {
    if (event instanceof Approve) context.scheduleEffect("payout", new Payout(%s));
    return event instanceof Paid paid ? new Claim(paid.idempotencyKey()) : claim;
  }
}
@Effect(type = "claim", name = "payout")
class PayoutHandler implements EffectHandler<Payout, Paid> {
  public Paid runEffect(Payout payout, EffectContext context) { return new Paid(context.getIdempotencyKey()); }
  public Paid createFailureEvent(Payout payout, String message) { return new Paid(""); }
}"""


def approve_claim(cluster):
    """Returns the idempotency key that the handler got."""
    cluster.send_signal("claim/a", "Approve", "approval")
    return wait_until(lambda: cluster.query_workflow("claim/a")["state"]["idempotencyKey"], 60, "an effect result")


def reproduce():
    cluster = Cluster().start_cluster(1)
    cluster.run_checked(
        "deploy", build_jar("claim", SOURCE % ("0" if IS_CONTROL else "context.getTime().toEpochMilli()"))
    )
    cluster.send_signal("claim/a", "Open")
    cluster.run_checked("backup", "create", WORK_DIRECTORY + "/backup")
    original_key = approve_claim(cluster)
    cluster.stop_cluster()
    restored_cluster = Cluster(name="restored", port_offset=3).start_cluster(1)
    restored_cluster.run_checked("backup", "restore", WORK_DIRECTORY + "/backup")
    repeated_key = approve_claim(restored_cluster)
    return repeated_key == original_key, "the key " + original_key, "the key " + repeated_key


run_reproduction(reproduce)
