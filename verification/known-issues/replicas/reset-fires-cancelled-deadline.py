#!/usr/bin/env python3
"""The timer review starts the timer approve, which cancels the deadline expire. A wrong Mute cancels only an earlier
reminder. After the deadline, --undo-signal Mute succeeds, and the approved order expires and is refunded.

MODE=completed lets the approval complete the workflow. MODE=position resets with --to 0.
CONTROL=1 sends a Mute that cancels no timer.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../records/lib"))
from cluster import *

MODE = os.environ.get("MODE", "")
SOURCE = """
import io.pinlog.sdk.*; import java.time.*;
sealed interface Event {}
record Submit() implements Event {}
record Mute(boolean cancelsReminder) implements Event {}
@Internal record Fired(String name) implements Event {}
record Refund() {}
record Order(String steps) {}
@Workflow(type = "order", version = 1, startsOn = Submit.class)
class OrderLogic implements Logic<Order, Event> {
  public Order createInitialState() { return new Order(""); }
  public Order applyEvent(Order order, Event event, Context context) {
    if (event instanceof Submit) {
      context.startTimer("remind", Duration.ofSeconds(4), new Fired("remind"));
      context.startTimer("review", Duration.ofSeconds(5), new Fired("review"));
      context.startTimer("expire", Duration.ofSeconds(12), new Fired("expire"));
    }
    if (event instanceof Mute mute && mute.cancelsReminder()) context.cancelTimer("remind");
    if (!(event instanceof Fired fired)) return order;
    Order next = new Order(order.steps() + fired.name() + " ");
    if (fired.name().equals("review")) context.startTimer("approve", Duration.ofSeconds(1), new Fired("approve"));
    if (fired.name().equals("expire")) {
      context.cancelTimer("approve");
      context.scheduleEffect("refund", new Refund());
    }
    if (fired.name().equals("approve")) {
      context.cancelTimer("expire");
      if (COMPLETES) return context.completeWorkflow(next);
    }
    return next;
  }
}
@Effect(type = "order", name = "refund")
class RefundHandler implements EffectHandler<Refund, Fired> {
  public Fired runEffect(Refund refund, EffectContext context) { return new Fired("refunded"); }
  public Fired createFailureEvent(Refund refund, String message) { return new Fired("failed"); }
}
""".replace(
    "COMPLETES", str(MODE == "completed").lower()
)


def reproduce(product_directory, directory, base_port, is_control):
    cluster = start_cluster(product_directory, directory, base_port)
    deploy_checked(cluster, build_jar(product_directory, directory, "order", SOURCE))
    get_steps = lambda key: query_workflow(cluster, "order/" + key)["state"]["steps"].split()
    send_checked(cluster, "order/unmuted", "submit", "Submit")
    send_checked(cluster, "order/muted", "submit", "Submit")
    send_checked(cluster, "order/muted", "mute", "Mute", cancelsReminder=not is_control)
    time.sleep(13)
    assert get_steps("unmuted") == ["remind", "review", "approve"], "Expected an approval without Mute"
    assert get_steps("muted")[-2:] == ["review", "approve"], "Expected an approval after Mute"
    target = ["--to", 0] if MODE == "position" else ["--undo-signal", "Mute"]
    exit_code, output = cluster.run_command("workflow", "reset", "order/muted", *target)
    log_message("exit code", exit_code, output)
    assert exit_code == 0 or "CONFLICT" in output, "Expected exit code 0 or CONFLICT"
    time.sleep(10)
    steps = get_steps("muted")
    is_correct = "approve" in steps and "expire" not in steps
    return "an approval and no expiry", "steps %s, exit code %d" % (steps, exit_code), is_correct


run_reproduction(reproduce)
