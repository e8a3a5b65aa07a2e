#!/usr/bin/env python3
"""A deploy that passes a ramp takes the ramp's faulty upcaster instead of a later hotfix.

By default, the ramp is rolled back before the hotfix, and its JAR ramps again after it.
MODE=handler keeps the ramp running, and replaces its JAR after the hotfix by one with another effect handler.
CONTROL=1 keeps the ramp running, and only raises its percentage after the hotfix.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from payments import *

HANDLER = """
record Notice() {}
@Effect(type = "account", name = "notify")
class Notifier implements EffectHandler<Notice, Pay> {
  public Pay runEffect(Notice notice, EffectContext context) { return new Pay(%d); }
  public Pay createFailureEvent(Notice notice, String message) { return new Pay(0); }
}"""


def reproduce():
    cluster = Cluster(1).start_cluster(1)
    faulty, fixed = "pay.euros() * 10", "pay.euros() * 100"
    cluster.run_checked("deploy", build_jar("first", create_payment_source(1, faulty)))
    ramp = build_jar("ramp", create_payment_source(2, faulty, HANDLER % 0))
    cluster.run_checked("deploy", ramp, "--ramp", 10)
    if not IS_CONTROL and MODE == "handler":
        ramp = build_jar("handler", create_payment_source(2, faulty, HANDLER % 1))
    elif not IS_CONTROL:
        cluster.run_checked("rollback", "account")
    cluster.run_checked("deploy", build_jar("hotfix", create_payment_source(1, fixed)), "--takeover")
    cluster.run_checked("deploy", ramp, "--ramp", 20)
    log_message(cluster.run_checked("deploy", build_jar("last", create_payment_source(3))))
    balance = pay_five_euros(cluster, "account/a")
    return balance == 500, 500, balance


run_reproduction(reproduce)
