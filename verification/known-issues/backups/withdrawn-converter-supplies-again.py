#!/usr/bin/env python3
"""A faulty upcaster runs again after it was rolled back or fixed, once the current release has deleted its own copy.

MODE=rollback (default): version 2's faulty upcaster is rolled back, and version 3 has none.
MODE=retire: version 1's faulty upcaster is fixed in version 2, version 3 has none, and version 2 is retired.
CONTROL=1 omits the deploy and rollback of version 2, or its retirement.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from patching import *

import hashlib

MODE = os.environ.get("MODE", "rollback")
SOURCE = """
import io.pinlog.sdk.*;
@Schema(version = 2) record Pay(long cents) {}
record Total(long cents) {}
%s
@Workflow(type = "account", version = %d, startsOn = Pay.class)
class AccountLogic implements Logic<Total, Pay> {
  public Total createInitialState() { return new Total(0); }
  public Total applyEvent(Total total, Pay pay, Context context) { return new Total(total.cents() + pay.cents()); }
  %s
}"""
OLD_EVENT = '@Schema(name = "Pay", version = 1) record PayV1(long dollars) {}'
UPCASTER = "@Upcaster static Pay convertPay(PayV1 pay) { return new Pay(pay.dollars() * %d); }"


def build_version(version, cents_per_dollar=None):
    values = (OLD_EVENT, version, UPCASTER % cents_per_dollar) if cents_per_dollar else ("", version, "")
    return build_jar("account%d" % version, SOURCE % values)


def pay_dollars(cluster, stream_id):
    cluster.send_signal(stream_id, "Pay", dollars=5)
    return cluster.query_workflow(stream_id)["state"]["cents"]


def reproduce():
    first_factor, second_factor = (100, 10) if MODE == "rollback" else (10, 100)
    jars = [build_version(1, first_factor), build_version(2, second_factor), build_version(3)]
    cluster = Cluster(1).start_cluster(1)
    cluster.run_checked("deploy", jars[0])
    pay_dollars(cluster, "account/first")
    if MODE == "retire" or not IS_CONTROL:
        cluster.run_checked("deploy", jars[1])
    if MODE == "rollback":
        if not IS_CONTROL:
            cluster.run_checked("rollback", "account")
        amounts = [pay_dollars(cluster, "account/before")]
        log_message(cluster.run_checked("deploy", jars[2]))
    else:
        cluster.run_checked("deploy", jars[2])
        amounts = [pay_dollars(cluster, "account/before")]
        if not IS_CONTROL:
            with open(jars[1], "rb") as file:
                cluster.run_logged("release", "retire", hashlib.sha256(file.read()).hexdigest())
    amounts.append(pay_dollars(cluster, "account/after"))
    return amounts == [500, 500], "[500, 500] cents for two payments of 5 dollars", amounts


run_reproduction(reproduce)
