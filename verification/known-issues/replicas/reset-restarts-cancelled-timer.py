#!/usr/bin/env python3
"""The timer grace starts the timer charge, which an operator cancels with cancel-task. A wrong Mute has cancelled only an
earlier reminder. --undo-signal Mute succeeds, starts charge again, and the customer is charged.

CONTROL=1 sends a Mute that cancels no timer.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../records/lib"))
from cluster import *

SOURCE = """
import io.pinlog.sdk.*; import java.time.*;
sealed interface Event {}
record Issue() implements Event {}
record Mute(boolean cancelsReminder) implements Event {}
@Internal record Fired(String name) implements Event {}
record Charge() {}
record Invoice(String steps) {}
@Workflow(type = "invoice", version = 1, startsOn = Issue.class)
class InvoiceLogic implements Logic<Invoice, Event> {
  public Invoice createInitialState() { return new Invoice(""); }
  public Invoice applyEvent(Invoice invoice, Event event, Context context) {
    if (event instanceof Issue) {
      context.startTimer("remind", Duration.ofSeconds(4), new Fired("remind"));
      context.startTimer("grace", Duration.ofSeconds(5), new Fired("grace"));
    }
    if (event instanceof Mute mute && mute.cancelsReminder()) context.cancelTimer("remind");
    if (!(event instanceof Fired fired)) return invoice;
    if (fired.name().equals("grace")) context.startTimer("charge", Duration.ofSeconds(6), new Fired("charge"));
    if (fired.name().equals("charge")) context.scheduleEffect("charge", new Charge());
    return new Invoice(invoice.steps() + fired.name() + " ");
  }
}
@Effect(type = "invoice", name = "charge")
class ChargeHandler implements EffectHandler<Charge, Fired> {
  public Fired runEffect(Charge charge, EffectContext context) { return new Fired("charged"); }
  public Fired createFailureEvent(Charge charge, String message) { return new Fired("failed"); }
}
"""


def reproduce(product_directory, directory, base_port, is_control):
    cluster = start_cluster(product_directory, directory, base_port)
    deploy_checked(cluster, build_jar(product_directory, directory, "invoice", SOURCE))
    get_steps = lambda: query_workflow(cluster, "invoice/a")["state"]["steps"].split()
    send_checked(cluster, "invoice/a", "issue", "Issue")
    send_checked(cluster, "invoice/a", "mute", "Mute", cancelsReminder=not is_control)
    wait_until(lambda: "grace" in get_steps(), 60, "the timer grace")
    status, response = cluster.call_api(
        "/v1/workflows/invoice/a/cancel-task",
        {"requestId": "cancel", "taskId": "timer:charge", "reason": "paid by hand"},
    )
    assert status == 200, "cancel-task: expected status 200, got %d: %s" % (status, response)
    exit_code, output = cluster.run_command("workflow", "reset", "invoice/a", "--undo-signal", "Mute")
    log_message("exit code", exit_code, output)
    assert exit_code == 0 or "CONFLICT" in output, "Expected exit code 0 or CONFLICT"
    time.sleep(15)
    steps = get_steps()
    return "no firing of the timer charge", "steps %s, exit code %d" % (steps, exit_code), "charge" not in steps


run_reproduction(reproduce)
