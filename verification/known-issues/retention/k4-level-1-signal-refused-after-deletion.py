#!/usr/bin/env python3
"""A signal that was applied at feature level 1 is refused, and refunded, once its receiver has been deleted.

A cluster of release 0.1.0 (PREVIOUS_RELEASE names its installation directory) is upgraded. Before finalize-upgrade, the
receiver applies a signal, and `rollback --park` parks the sender before it records that. Then the upgrade is finalized,
the receiver is deleted, and the sender resumes. CONTROL=1 finalizes the upgrade before the signal.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from wallets import *

PREVIOUS_RELEASE = os.environ.get("PREVIOUS_RELEASE")
PAYER_COUNT = 400


def reproduce():
    assert PREVIOUS_RELEASE, "Expected the installation directory of release 0.1.0 in PREVIOUS_RELEASE"
    first, second = build_release("first", **REFUND), build_release("second", VERSION=2, **REFUND)
    cluster = Cluster(product_directory=PREVIOUS_RELEASE).start_cluster(4)
    cluster.stop_node(0)
    cluster.launcher = PRODUCT_DIRECTORY + "/bin/pinlog"
    cluster.start_node(0)
    cluster.wait_until_healthy()
    if IS_CONTROL:
        cluster.run_checked("cluster", "finalize-upgrade")
    cluster.run_checked("deploy", first)
    for index in range(PAYER_COUNT):
        cluster.send_signal("wallet/payee-%d" % index, "Open", owner="owner")
    cluster.run_checked("deploy", second)
    for index in range(PAYER_COUNT):
        cluster.send_signal("wallet/payer-%d" % index, "Open", owner="owner")

    # The payers, on version 2, pay while the rollback parks them.
    is_running = [True]

    def send_payments(indexes):
        while is_running[0]:
            for index in indexes:
                send_request(
                    cluster.ports[0],
                    "/v1/workflows/wallet/payer-%d/signals" % index,
                    {
                        "requestId": os.urandom(8).hex(),
                        "type": "Pay",
                        "schemaVersion": 1,
                        "data": {"payee": "wallet/payee-%d" % index},
                    },
                )

    def count_entries(stream_id, entry):
        return cluster.query_workflow(stream_id)["state"]["entries"].count(entry)

    def is_unconfirmed(index):
        return cluster.list_types("wallet/payee-%d" % index).count("Credit") > cluster.list_types(
            "wallet/payer-%d" % index
        ).count("SignalDelivered")

    for _ in range(5):
        is_running[0] = True
        threads = [threading.Thread(target=send_payments, args=(range(start, PAYER_COUNT, 16),)) for start in range(16)]
        for thread in threads:
            thread.start()
        time.sleep(1)
        cluster.call_checked("/v1/applications/wallet/rollback", {"park": True})
        is_running[0] = False
        for thread in threads:
            thread.join()
        time.sleep(3)
        indexes = [index for index in range(PAYER_COUNT) if is_unconfirmed(index)]
        if indexes:
            break
        cluster.run_checked("deploy", second)
    assert indexes, "Expected a parked payer whose applied signal is unconfirmed"
    payer_id, payee_id = "wallet/payer-%d" % indexes[0], "wallet/payee-%d" % indexes[0]
    log_message(len(indexes), "parked payers have an applied, unconfirmed signal; the first is", payer_id)
    cluster.run_checked("cluster", "finalize-upgrade")
    cluster.send_signal(payee_id, "Close")
    credit_count = count_entries(payee_id, "credited")
    cluster.run_logged("workflow", "delete", payee_id, "--yes")
    cluster.run_checked("deploy", second)
    wait_until(lambda: cluster.query_workflow(payer_id)["taskCount"] == 0, 120, "no pending signal")
    paid_count, refund_count = count_entries(payer_id, "paid"), count_entries(payer_id, "refunded")
    return (
        paid_count == credit_count + refund_count,
        "payments = credits + refunds",
        "%d payments, %d credits, %d refunds" % (paid_count, credit_count, refund_count),
    )


run_reproduction(reproduce)
