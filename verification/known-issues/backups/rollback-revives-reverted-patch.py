#!/usr/bin/env python3
"""A plain rollback brings back the faulty library of a patch that a shadow mismatch has reverted.

The current release at the time of the patch is a handler's fix, which serves no logic version. Another deploy follows
the patch, and is rolled back after the reversal. CONTROL=1 omits the handler's fix.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from patching import *

LIBRARY = "static long convertAmount(long amount) { return amount; }"
FAULTY_LIBRARY = "static long convertAmount(long amount) { return amount < 1000 ? amount : amount * 100; }"
SOURCE = """
import io.pinlog.sdk.*;
sealed interface Event {}
record Quote(long amount) implements Event {}
record Pay(long amount) implements Event {}
@Internal record Paid(long amount) implements Event {}
record Quoted(long amount) {}
record PayRequest(long amount) {}
record Account(long paidAmount) {}
@Workflow(type = "account", version = 1, startsOn = {Quote.class, Pay.class})
class AccountLogic implements Logic<Account, Event> {
  public Account createInitialState() { return new Account(0); }
  public Account applyEvent(Account account, Event event, Context context) {
    switch (event) {
      case Quote quote -> context.emitEvent(new Quoted(Rates.convertAmount(quote.amount())));
      case Pay pay -> context.scheduleEffect("pay", new PayRequest(pay.amount()));
      case Paid paid -> { return new Account(paid.amount()); }
    }
    return account;
  }
}
@Effect(type = "account", name = "pay")
class PayHandler implements EffectHandler<PayRequest, Paid> {
  public Paid runEffect(PayRequest request, EffectContext context) {
    System.out.println("Handler build %d");
    return new Paid(Rates.convertAmount(request.amount()));
  }
  public Paid createFailureEvent(PayRequest request, String message) { return new Paid(-1); }
}"""


def pay_amount(cluster, stream_id):
    cluster.send_signal(stream_id, "Pay", amount=5000)
    return wait_until(lambda: cluster.query_workflow(stream_id)["state"]["paidAmount"], 60, "an effect result")


def reproduce():
    jars = [build_nested_release("build%d" % number, SOURCE % number, LIBRARY) for number in range(2)]
    cluster = Cluster(1).start_cluster(1)
    cluster.run_checked("deploy", jars[0])
    cluster.send_signal("account/quote", "Quote", amount=10)
    if not IS_CONTROL:
        cluster.run_checked("deploy", jars[1])
    log_message(cluster.run_checked(*list_patch_arguments("account", build_library("faulty", FAULTY_LIBRARY))))
    # A new logic version, because the patch has changed the fingerprint of version 1.
    cluster.run_checked(
        "deploy", build_nested_release("next", (SOURCE % 2).replace("version = 1", "version = 2"), LIBRARY)
    )
    body = {"requestId": "large", "type": "Quote", "schemaVersion": 1, "data": {"amount": 5000}}
    cluster.call_api("/v1/workflows/account/quote/signals", body)
    wait_until(lambda: "shadow mismatch" in cluster.run_checked("release", "history", "account"), 60, "a reversal")
    wait_until(lambda: cluster.call_api("/v1/workflows/account/quote/signals", body)[0] == 200, 60, "a resumed stream")
    amounts = [pay_amount(cluster, "account/before")]
    log_message(cluster.run_checked("rollback", "account"))
    amounts.append(pay_amount(cluster, "account/after"))
    log_message(cluster.run_checked("release", "history", "account"))
    return amounts == [5000, 5000], "the payments [5000, 5000] before and after the rollback", amounts


run_reproduction(reproduce)
