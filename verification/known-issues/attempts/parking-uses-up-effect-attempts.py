#!/usr/bin/env python3
"""A payment that succeeded ends as failed after one exception, although maxAttempts is 5.

Its result parks the claim, and each of three unrelated deploys counts as a failed attempt without running the handler.
The fixed handler then throws once. CONTROL=1 omits those deploys.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from payouts import *


VALIDATION = 'if (event instanceof Paid result && result.cents() < 0) throw new IllegalStateException("negative");'
OTHER_LOGIC = """
record Ping() {}
@Workflow(application = "freight", type = "other", version = %d, startsOn = Ping.class)
class OtherLogic implements Logic<Ping, Ping> {
  public Ping applyEvent(Ping state, Ping ping, Context context) { return ping; }
}
"""


def reproduce(product_directory, directory, base_port, is_control):
    def build_release(name, factor, declaration=""):
        return build_payout_jar(
            product_directory, directory, name, 1, VALIDATION, factor, declaration, max_attempt_count=5
        )

    def wait_for_parking():
        time.sleep(3)
        wait_until(lambda: query_workflow(cluster, "claim/a").get("parking"), 60, "a parked workflow")

    cluster = start_cluster(product_directory, directory, base_port)
    deploy_checked(cluster, build_release("faulty", -1))
    send_checked(cluster, "claim/a", "payment", "Approve", cents=100)
    wait_for_parking()
    for version in () if is_control else (1, 2, 3):
        deploy_checked(cluster, build_release("other-%d" % version, -1, OTHER_LOGIC % version))
        wait_for_parking()
    log_message(cluster.run_checked("workflow", "query", "claim/a"))
    set_flag(directory, "fail-once", True)
    deploy_checked(cluster, build_release("fixed", 1))
    state = wait_for_state(cluster, "claim/a")
    log_message(list_attempts(directory))
    expected = {"paidCents": 100, "declined": False}
    return expected, state, state == expected


run_reproduction(reproduce)
