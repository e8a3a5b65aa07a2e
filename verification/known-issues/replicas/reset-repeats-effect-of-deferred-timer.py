#!/usr/bin/env python3
"""A wrong Hold cancels a reminder, and moves a payment from the timer pay to the signal Release. --to 0 succeeds, and the
equal payment runs again under another idempotency key.

CONTROL=1 sends a Hold that cancels no timer, so that the reset fails with CONFLICT.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../records/lib"))
from cluster import *

SOURCE = """
import io.pinlog.sdk.*; import java.time.*;
sealed interface Event {}
record Approve() implements Event {}
record Hold(boolean cancelsReminder) implements Event {}
record Release() implements Event {}
@Internal record Remind() implements Event {}
@Internal record Due() implements Event {}
@Internal record Paid(String key) implements Event {}
record Payment(int cents) {}
record Claim(boolean held, boolean due, String keys) {}
@Workflow(type = "claim", version = 1, startsOn = Approve.class)
class ClaimLogic implements Logic<Claim, Event> {
  public Claim createInitialState() { return new Claim(false, false, ""); }
  public Claim applyEvent(Claim claim, Event event, Context context) {
    if (event instanceof Approve) {
      context.startTimer("remind", Duration.ofSeconds(4), new Remind());
      context.startTimer("pay", Duration.ofSeconds(5), new Due());
    }
    if (event instanceof Hold hold && hold.cancelsReminder()) context.cancelTimer("remind");
    if (event instanceof Due && !claim.held() || event instanceof Release && claim.held() && claim.due())
      context.scheduleEffect("pay", new Payment(5000));
    return new Claim(
        event instanceof Hold || claim.held() && !(event instanceof Release),
        claim.due() || event instanceof Due,
        claim.keys() + (event instanceof Paid paid ? paid.key() + " " : ""));
  }
}
@Effect(type = "claim", name = "pay")
class PaymentHandler implements EffectHandler<Payment, Paid> {
  public Paid runEffect(Payment payment, EffectContext context) { return new Paid(context.getIdempotencyKey()); }
  public Paid createFailureEvent(Payment payment, String message) { return new Paid(""); }
}
"""


def reproduce(product_directory, directory, base_port, is_control):
    cluster = start_cluster(product_directory, directory, base_port)
    deploy_checked(cluster, build_jar(product_directory, directory, "claim", SOURCE))
    get_state = lambda: query_workflow(cluster, "claim/a")["state"]
    send_checked(cluster, "claim/a", "approve", "Approve")
    send_checked(cluster, "claim/a", "hold", "Hold", cancelsReminder=not is_control)
    wait_until(lambda: get_state()["due"], 60, "the timer pay")
    send_checked(cluster, "claim/a", "release", "Release")
    wait_until(lambda: get_state()["keys"], 60, "the payment")
    exit_code, output = cluster.run_command("workflow", "reset", "claim/a", "--to", 0)
    log_message("exit code", exit_code, output)
    assert exit_code == 0 or "CONFLICT" in output, "Expected exit code 0 or CONFLICT"
    wait_until(lambda: get_state()["keys"], 60, "a payment in the state")
    keys = [record["data"]["key"] for record in cluster.read_records("claim/a") if record["type"] == "Paid"]
    return "one payment", "idempotency keys %s, exit code %d" % (keys, exit_code), len(set(keys)) == 1


run_reproduction(reproduce)
