#!/usr/bin/env python3
"""--undo-signal is refused if the wrong signal's timer has sent an email, and a reapplied step sends another one.

CONTROL=1 sends the first email in the wrong signal's own step.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../records/lib"))
from cluster import *

SOURCE = """
import io.pinlog.sdk.*; import java.time.Duration;
sealed interface Event {}
record Open() implements Event {}
record Hold() implements Event {}
record Ship() implements Event {}
@Internal record Remind() implements Event {}
@Internal record Sent() implements Event {}
record Email(String text) {}
record Order(boolean isHeld, int emailCount) {}
@Workflow(type = "order", version = 1, startsOn = Open.class)
class OrderLogic implements Logic<Order, Event> {
  public Order createInitialState() { return new Order(false, 0); }
  public Order applyEvent(Order order, Event event, Context context) {
    if (event instanceof Hold) %s;
    if (event instanceof Remind) context.scheduleEffect("email", new Email("on hold"));
    if (event instanceof Ship && !order.isHeld()) context.scheduleEffect("email", new Email("shipped"));
    return new Order(order.isHeld() || event instanceof Hold, order.emailCount() + (event instanceof Sent ? 1 : 0));
  }
}
@Effect(type = "order", name = "email")
class EmailHandler implements EffectHandler<Email, Event> {
  public Event runEffect(Email email, EffectContext context) { return new Sent(); }
  public Event createFailureEvent(Email email, String message) { return new Sent(); }
}
"""


def reproduce(product_directory, directory, base_port, is_control):
    statement = (
        'context.scheduleEffect("email", new Email("on hold"))'
        if is_control
        else 'context.startTimer("remind", Duration.ofMillis(100), new Remind())'
    )
    cluster = start_cluster(product_directory, directory, base_port)
    deploy_checked(cluster, build_jar(product_directory, directory, "order", SOURCE % statement))
    send_checked(cluster, "order/a", "open", "Open")
    send_checked(cluster, "order/a", "hold", "Hold")
    wait_until(lambda: query_workflow(cluster, "order/a")["state"]["emailCount"] == 1, 60, "the first email")
    send_checked(cluster, "order/a", "ship", "Ship")
    exit_code, output = cluster.run_command("workflow", "reset", "order/a", "--undo-signal", "Hold")
    return "exit code 0", "exit code %d: %s" % (exit_code, output), exit_code == 0


run_reproduction(reproduce)
