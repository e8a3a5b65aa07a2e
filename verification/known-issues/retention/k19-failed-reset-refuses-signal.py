#!/usr/bin/env python3
"""A reset that is interrupted after it has refused a pending signal stores no RESET, but the refusal is final.

The sender has pending signals to 200 receivers, which the reset refuses one by one. Its node is killed after the first
refusal. CONTROL=1 kills the node without a reset. A reset that is stored, or resumed after the restart, is accepted.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from wallets import *

RECEIVER_COUNT = 200


def reproduce():
    cluster = start_application()
    cluster.send_signal("wallet/payer", "Open", owner="owner")
    for index in range(RECEIVER_COUNT):
        cluster.send_signal(
            "wallet/payer", "Pay", payee="vault/%d" % index
        )  # The type is not deployed yet, so the signal stays pending.
    if not IS_CONTROL:
        threading.Thread(
            target=send_request,
            args=(cluster.ports[0], "/v1/workflows/wallet/payer/reset", {"requestId": "reset-1", "toPosition": 0}),
            daemon=True,
        ).start()
        poll_until(lambda: cluster.call_checked("/v1/deliveries?refused=true&limit=1")["deliveries"], 30, 0.001)
    cluster.kill_node(0)
    cluster.start_node(0)
    cluster.wait_until_healthy()
    log_message("Stored refusals:", len(cluster.call_checked("/v1/deliveries?refused=true&limit=1000")["deliveries"]))
    poll_until(lambda: "SignalFailed" in cluster.list_types("wallet/payer"), 40, 1)
    time.sleep(3)
    records = cluster.read_records("wallet/payer")
    reset_count = sum(record["kind"] == "RESET" for record in records)
    failures = [record for record in records if record["type"] == "SignalFailed"]
    for record in failures[:1]:
        log_message("SignalFailed:", record["data"])
    return (
        reset_count == 1 or not failures,
        "a RESET record, or no refused signal",
        "%d RESET records, %d of %d signals refused" % (reset_count, len(failures), RECEIVER_COUNT),
    )


run_reproduction(reproduce)
