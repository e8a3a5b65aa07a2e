#!/usr/bin/env python3
"""--undo-signal pays one invoice under two idempotency keys, because an earlier step now decides the equal effect.

A wrong Hold defers the payment from Approve to Release. MODE=pending: the stored effect is still running, and the output
does not list it as finished. CONTROL=1 sends Approve after Release, so the same step decides the payment.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../records/lib"))
from cluster import *

SOURCE = """
import io.pinlog.sdk.*; import java.nio.file.*;
sealed interface Event permits Open, Hold, Release, Approve, Paid {}
record Open() implements Event {}
record Hold() implements Event {}
record Release() implements Event {}
record Approve() implements Event {}
@Internal record Paid() implements Event {}
record Pay(String invoice, long cents) {}
record Invoice(boolean held, boolean approved, boolean requested) {}
@Workflow(type = "invoice", version = 1, startsOn = Open.class)
class InvoiceLogic implements Logic<Invoice, Event> {
  public Invoice createInitialState() { return new Invoice(false, false, false); }
  public Invoice applyEvent(Invoice invoice, Event event, Context context) {
    boolean held = event instanceof Hold || invoice.held() && !(event instanceof Release);
    boolean approved = event instanceof Approve || invoice.approved();
    boolean pays = approved && !held && !invoice.requested();
    if (pays) context.scheduleEffect("pay", new Pay(context.getKey(), 100));
    return new Invoice(held, approved, pays || invoice.requested());
  }
}
@Effect(type = "invoice", name = "pay")
class PayHandler implements EffectHandler<Pay, Paid> {
  public Paid runEffect(Pay pay, EffectContext context) throws Exception {
    Files.writeString(Path.of("%s", context.getIdempotencyKey()), pay.toString());
    Thread.sleep(%d);
    return new Paid();
  }
  public Paid createFailureEvent(Pay pay, String message) { return null; }
}
"""


def reproduce(product_directory, directory, base_port, is_control):
    is_pending, payment_directory = os.environ.get("MODE") == "pending", directory + "/payments"
    os.mkdir(payment_directory)
    jar_path = build_jar(product_directory, directory, "invoice", SOURCE % (payment_directory, 20000 * is_pending))
    cluster = start_cluster(product_directory, directory, base_port)
    deploy_checked(cluster, jar_path)

    def wait_for_tasks():
        wait_until(lambda: not query_workflow(cluster, "invoice/a")["tasks"], 90, "no pending effect")

    for event_type in ["Open", "Hold"] + (["Release", "Approve"] if is_control else ["Approve", "Release"]):
        send_checked(cluster, "invoice/a", event_type, event_type)
    wait_until(lambda: os.listdir(payment_directory), 60, "a payment")
    if not is_pending:
        wait_for_tasks()
    log_message(*cluster.run_command("workflow", "reset", "invoice/a", "--undo-signal", "Hold"))
    wait_for_tasks()
    keys = os.listdir(payment_directory)
    return "one idempotency key, or CONFLICT", keys, len(keys) == 1


run_reproduction(reproduce)
