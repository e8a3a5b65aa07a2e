#!/usr/bin/env python3
"""A wrong SetDelay shortens the delay of the timer that a later Order starts. That timer fires and charges the order.
After --undo-signal SetDelay it fires again, and charges the order a second time under a new key.

CONTROL=1 sends a SetDelay that lengthens the delay."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../records/lib"))
from cluster import *

SOURCE = """
import io.pinlog.sdk.*; import java.time.*;
sealed interface Event {}
record Open() implements Event {}
record SetDelay(long delayMs) implements Event {}
record Order(String invoice) implements Event {}
@Internal record Due(String invoice) implements Event {}
@Internal record Charged(String idempotencyKey) implements Event {}
record Charge(String invoice, long cents) {}
record Account(long delayMs, int chargeCount) {}
@Workflow(type = "account", version = 1, startsOn = Open.class)
class AccountLogic implements Logic<Account, Event> {
  public Account createInitialState() { return new Account(2000, 0); }
  public Account applyEvent(Account account, Event event, Context context) {
    if (event instanceof Order(String invoice)) context.startTimer(invoice, Duration.ofMillis(account.delayMs()), new Due(invoice));
    if (event instanceof Due(String invoice)) context.scheduleEffect("charge", new Charge(invoice, 500));
    if (event instanceof SetDelay(long delayMs)) return new Account(delayMs, account.chargeCount());
    return new Account(account.delayMs(), account.chargeCount() + (event instanceof Charged ? 1 : 0));
  }
}
@Effect(type = "account", name = "charge")
class ChargeHandler implements EffectHandler<Charge, Charged> {
  public Charged runEffect(Charge charge, EffectContext context) { return new Charged(context.getIdempotencyKey()); }
  public Charged createFailureEvent(Charge charge, String message) { return null; }
}"""


def reproduce(product_directory, directory, base_port, is_control):
    cluster = start_cluster(product_directory, directory, base_port)
    deploy_checked(cluster, build_jar(product_directory, directory, "account", SOURCE))

    def list_charge_keys():
        records = cluster.read_records("account/a")
        return [record["data"]["idempotencyKey"] for record in records if record["type"] == "Charged"]

    send_checked(cluster, "account/a", "open", "Open")
    send_checked(cluster, "account/a", "wrong", "SetDelay", delayMs=3000 if is_control else 500)
    send_checked(cluster, "account/a", "order", "Order", invoice="invoice-17")
    wait_until(list_charge_keys, 60, "the first charge")
    time.sleep(2)
    # A refused reset is also correct.
    log_message(*cluster.run_command("workflow", "reset", "account/a", "--undo-signal", "SetDelay"))
    wait_until(lambda: not query_workflow(cluster, "account/a")["tasks"], 60, "no pending tasks")
    keys = list_charge_keys()
    state = query_workflow(cluster, "account/a")["state"]
    return "one charge of invoice-17", "charges with the keys %s; state %s" % (keys, state), len(keys) == 1


run_reproduction(reproduce)
