#!/usr/bin/env python3
"""A deleted workflow refuses a signal from another one. The list of refused deliveries lacks it.

CONTROL=1 only closes the receiver.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../retention/lib"))
from wallets import *


def reproduce():
    cluster = start_application()
    close_new_wallet(cluster, "wallet/payee")
    if not IS_CONTROL:
        cluster.delete_workflow("wallet/payee")
        assert cluster.is_deleted("wallet/payee"), "Expected wallet/payee to be deleted"
    cluster.send_signal("wallet/payer", "Open", owner="owner")
    cluster.send_signal("wallet/payer", "Pay", payee="wallet/payee")
    wait_until(lambda: "SignalFailed" in cluster.list_types("wallet/payer"), 60, "a SignalFailed record")
    refusal_count = len(cluster.call_checked("/v1/deliveries?refused=true")["deliveries"])
    return refusal_count == 1, "1 listed refusal", "%d listed refusals" % refusal_count


run_reproduction(reproduce)
