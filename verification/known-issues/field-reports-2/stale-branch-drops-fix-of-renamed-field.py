#!/usr/bin/env python3
"""A branch that has edited only runEffect drops a fix which renamed the field that it corrected.

CONTROL=1 omits the renaming.
"""

import os
import sys

sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from fixture import *

SOURCE = """
sealed interface Event {}
record Pay() implements Event {}
@Internal record Paid(String fee) implements Event {}
record Charge() {}
record Payment(String fee) {}

@Workflow(type = "payment", version = 1, startsOn = Pay.class)
class PaymentLogic implements Logic<Payment, Event> {
  public Payment createInitialState() { return new Payment(""); }

  public Payment applyEvent(Payment payment, Event event, Context context) {
    if (event instanceof Paid paid) return new Payment(paid.fee());
    context.scheduleEffect("charge", new Charge());
    return payment;
  }
}

@Effect(type = "payment", name = "charge")
class ChargeHandler implements EffectHandler<Charge, Paid> {
  public Paid runEffect(Charge charge, EffectContext context) { return new Paid(FEES.get(0)); }
  public Paid createFailureEvent(Charge charge, String message) { return new Paid(message); }
  static final List<String> FEES = List.of("faulty");
}
"""


def read_fee(cluster, stream_id):
    cluster.send_checked(stream_id, "pay", "Pay", {})
    return wait_until(lambda: cluster.call_checked("/v1/workflows/" + stream_id)["state"]["fee"], 60, "a fee")


def run_test(installation, work_directory):
    cluster = Cluster(installation, work_directory + "/cluster", BASE_PORT, 1).create_cluster(1)
    fixed = SOURCE.replace('"faulty"', '"fixed"').replace("FEES", "FEES" if IS_CONTROL else "CHARGES")
    branch = SOURCE.replace("FEES.get(0)", "FEES.get(0).trim()")
    cluster.run_checked("deploy", build_jar(installation, work_directory, "faulty", SOURCE))
    cluster.run_checked("deploy", build_jar(installation, work_directory, "fixed", fixed))
    cluster.run_command("deploy", build_jar(installation, work_directory, "branch", branch))
    fee = read_fee(cluster, "payment/a")
    return fee == "fixed", "a refused branch, and the fixed fee", fee


run_case(run_test)
