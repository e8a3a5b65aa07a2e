#!/usr/bin/env python3
"""A branch that has edited only runEffect drops a fix which changed no other member that both sides have.

One fix renames the method that it corrects. The other adds a field, and changes a call in a static block whose receiver
is not a field. CONTROL=1 omits the renaming and the field.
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

@Workflow(type = "STREAM_TYPE", version = 1, startsOn = Pay.class)
class PaymentLogic implements Logic<Payment, Event> {
  public Payment createInitialState() { return new Payment(""); }

  public Payment applyEvent(Payment payment, Event event, Context context) {
    if (event instanceof Paid paid) return new Payment(paid.fee());
    context.scheduleEffect("charge", new Charge());
    return payment;
  }
}

@Effect(type = "STREAM_TYPE", name = "charge")
class ChargeHandler implements EffectHandler<Charge, Paid> {
  public Paid runEffect(Charge charge, EffectContext context) { return new Paid(computeFee()); }
  public Paid createFailureEvent(Charge charge, String message) { return new Paid(message); }
  MEMBERS
}
"""
MEMBERS_BY_TYPE = {
    "renaming": 'String computeFee() { return "faulty"; }',
    "initializer": """
        static final List<String> FEES = new ArrayList<>();
        static { addFee("faulty"); }
        static void addFee(String fee) { FEES.add(fee); }
        String computeFee() { return FEES.get(0); }""",
}


def read_fee(cluster, stream_id):
    cluster.send_checked(stream_id, "pay", "Pay", {})
    return wait_until(lambda: cluster.call_checked("/v1/workflows/" + stream_id)["state"]["fee"], 60, "a fee")


def run_test(installation, work_directory):
    cluster = Cluster(installation, work_directory + "/cluster", BASE_PORT, 1).create_cluster(1)
    fees = {}
    for stream_type, members in MEMBERS_BY_TYPE.items():
        faulty = SOURCE.replace("STREAM_TYPE", stream_type).replace("MEMBERS", members)
        fixed = faulty.replace('"faulty"', '"fixed"')
        if not IS_CONTROL and stream_type == "renaming":
            fixed = fixed.replace("computeFee", "calculateFee")
        elif not IS_CONTROL:
            fixed = fixed.replace("static {", "static final Long LIMIT = 1L; static {")
        branch = faulty.replace("Paid(computeFee())", "Paid(computeFee().trim())")
        cluster.run_checked("deploy", build_jar(installation, work_directory, stream_type + "-faulty", faulty))
        cluster.run_checked("deploy", build_jar(installation, work_directory, stream_type + "-fixed", fixed))
        cluster.run_command("deploy", build_jar(installation, work_directory, stream_type + "-branch", branch))
        fees[stream_type] = read_fee(cluster, stream_type + "/a")
    return set(fees.values()) == {"fixed"}, "refused branches, and the fixed fees", fees


run_case(run_test)
