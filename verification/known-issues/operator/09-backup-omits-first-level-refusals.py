#!/usr/bin/env python3
"""A backup omits the refused deliveries that 0.2.0 nodes stored before `finalize-upgrade`.

Usage: SCRIPT INSTALLATION PREVIOUS_INSTALLATION (the unpacked release 0.1.0, also as an environment variable).
The original cluster lists the refusal after its finalization and next delivery, and so must its restore.
CONTROL=1 finalizes the upgrade before the refusal.
"""
import os, sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from fixture import *

SOURCE = """
record Pay(long cents, String receiver) {}
@Workflow(type = "wallet", version = 1, startsOn = Pay.class)
class WalletLogic implements Logic<Long, Pay> {
  public Long createInitialState() { return 0L; }
  public Long applyEvent(Long total, Pay pay, Context context) {
    if (!pay.receiver().isEmpty()) context.sendSignal(pay.receiver(), new Pay(pay.cents(), ""));
    else if (pay.cents() < 0) throw context.rejectSignal("NEGATIVE");
    return total + pay.cents();
  }
}
"""


def send_payment(cluster, request_id, cents, outcome_type):
    position = cluster.send_signal("wallet/a", request_id, "Pay", {"cents": cents, "receiver": "wallet/b"})["position"]
    wait_until(
        lambda: [record["type"] for record in cluster.read_records("wallet/a")[position + 1 :]] == [outcome_type],
        60,
        outcome_type,
    )


def count_refusals(cluster):
    send_payment(cluster, "r2", 1, "SignalDelivered")
    return len(cluster.list_pages("/v1/deliveries?refused", "deliveries"))


def run_test(installation, directory):
    previous = get_previous_installation()
    source = Cluster(installation, directory + "/source", BASE_PORT, 1).create_cluster(2, previous)
    source.replace_build(0, installation)
    source.run_checked("deploy", build_jar(previous, directory, "wallet", SOURCE))
    if IS_CONTROL:
        source.run_checked("cluster", "finalize-upgrade")
    send_payment(source, "r1", -1, "SignalFailed")
    source.run_checked("cluster", "finalize-upgrade")
    source.run_checked("backup", "create", directory + "/backups")
    if count_refusals(source) != 1:
        raise RuntimeError("Expected 1 refused delivery in the original cluster")
    source.kill_nodes()
    target = Cluster(installation, directory + "/target", BASE_PORT + 5, 1).create_cluster(2)
    target.run_checked("backup", "restore", directory + "/backups")
    template = "%d refused deliveries in the restored cluster"
    return template % 1, template % count_refusals(target)


run_case(run_test)
