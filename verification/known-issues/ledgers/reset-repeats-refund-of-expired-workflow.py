#!/usr/bin/env python3
"""Each signal restarts an inactivity timer, whose step refunds a deposit and completes the workflow. After the expiry,
a reset with --to a position before the last signal fires the timer again, which pays a second refund under a new key.

CONTROL=1 sends a last signal that does not restart the timer. MODE=open is a second control: the expiry does not
complete the workflow. MODE=exact is like MODE=open, but resets with --exact, and shows the bug."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../records/lib"))
from cluster import *

SOURCE = """
import io.pinlog.sdk.*; import java.time.*;
sealed interface Event {}
record Update(boolean restartsTimer, boolean completesOnExpiry) implements Event {}
@Internal record Expire(boolean completesWorkflow) implements Event {}
@Internal record Refunded(String idempotencyKey) implements Event {}
record Refund(long cents) {}
record Booking(boolean expired) {}
@Workflow(type = "booking", version = 1, startsOn = Update.class)
class BookingLogic implements Logic<Booking, Event> {
  public Booking createInitialState() { return new Booking(false); }
  public Booking applyEvent(Booking booking, Event event, Context context) {
    if (event instanceof Update update && update.restartsTimer())
      context.startTimer("expiry", Duration.ofSeconds(3), new Expire(update.completesOnExpiry()));
    if (!(event instanceof Expire expire)) return booking;
    context.scheduleEffect("refund", new Refund(500));
    return expire.completesWorkflow() ? context.completeWorkflow(new Booking(true)) : new Booking(true);
  }
}
@Effect(type = "booking", name = "refund")
class RefundHandler implements EffectHandler<Refund, Refunded> {
  public Refunded runEffect(Refund refund, EffectContext context) { return new Refunded(context.getIdempotencyKey()); }
  public Refunded createFailureEvent(Refund refund, String message) { return null; }
}"""


def reproduce(product_directory, directory, base_port, is_control):
    cluster = start_cluster(product_directory, directory, base_port)
    deploy_checked(cluster, build_jar(product_directory, directory, "booking", SOURCE))

    def list_refund_keys():
        records = cluster.read_records("booking/a")
        return [record["data"]["idempotencyKey"] for record in records if record["type"] == "Refunded"]

    mode = os.environ.get("MODE")
    completes, options = mode not in ("open", "exact"), ["--exact"] * (mode == "exact")
    send_checked(cluster, "booking/a", "open", "Update", restartsTimer=True, completesOnExpiry=completes)
    time.sleep(0.1)
    send_checked(cluster, "booking/a", "wrong", "Update", restartsTimer=not is_control, completesOnExpiry=completes)
    wait_until(list_refund_keys, 60, "the first refund")
    log_message(cluster.run_checked("workflow", "reset", "booking/a", "--to", 0, *options))
    wait_until(lambda: not query_workflow(cluster, "booking/a")["tasks"], 60, "no pending tasks")
    keys = list_refund_keys()
    status = query_workflow(cluster, "booking/a")["status"]
    return "one refund", "refunds with the keys %s; status %s" % (keys, status), len(keys) == 1


run_reproduction(reproduce)
