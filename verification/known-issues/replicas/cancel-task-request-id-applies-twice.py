#!/usr/bin/env python3
"""A request ID that has cancelled one effect also cancels a second effect of the stream, and is then accepted for a signal.

CONTROL=1 first uses the ID to cancel a timer.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../records/lib"))
from cluster import *

SOURCE = """
import io.pinlog.sdk.*; import java.time.*;
sealed interface Event {}
record Open() implements Event {}
record Note() implements Event {}
@Internal record Failed() implements Event {}
record Payment(int cents) {}
record Wallet(int stepCount) {}
@Workflow(type = "wallet", version = 1, startsOn = Open.class)
class WalletLogic implements Logic<Wallet, Event> {
  public Wallet createInitialState() { return new Wallet(0); }
  public Wallet applyEvent(Wallet wallet, Event event, Context context) {
    if (event instanceof Open) {
      context.scheduleEffect("pay", new Payment(1));
      context.scheduleEffect("pay", new Payment(2));
      context.startTimer("remind", Duration.ofHours(1), new Note());
    }
    return new Wallet(wallet.stepCount() + 1);
  }
}
@Effect(type = "wallet", name = "pay", maxAttempts = 1000, initialBackoffMs = 60000)
class PaymentHandler implements EffectHandler<Payment, Failed> {
  public Failed runEffect(Payment payment, EffectContext context) throws Exception { throw new java.io.IOException("Planned failure"); }
  public Failed createFailureEvent(Payment payment, String message) { return new Failed(); }
}
"""


def reproduce(product_directory, directory, base_port, is_control):
    cluster = start_cluster(product_directory, directory, base_port)
    deploy_checked(cluster, build_jar(product_directory, directory, "wallet", SOURCE))
    send_checked(cluster, "wallet/a", "open", "Open")
    cancel_task = lambda task_id: cluster.call_api(
        "/v1/workflows/wallet/a/cancel-task", {"requestId": "repair-1", "taskId": task_id}
    )
    status, response = cancel_task("timer:remind" if is_control else "effect:0:0")
    assert status == 200, "cancel-task: expected status 200, got %d: %s" % (status, response)
    statuses = [cancel_task("effect:0:1")[0], cluster.send_signal("wallet/a", "repair-1", "Note", {})[0]]
    return "statuses [409, 409]", "statuses %s" % statuses, statuses == [409, 409]


run_reproduction(reproduce)
