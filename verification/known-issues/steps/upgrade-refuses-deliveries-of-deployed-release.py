#!/usr/bin/env python3
"""After an upgrade from 0.2.0, even before its finalization, a deployed release's signals between workflows are finally refused.

The event implements an @Internal interface, which 0.2.0 ignored. RELEASE_0_2_0 names that installation.
CONTROL=1 restarts the node on 0.2.0.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../retention/lib"))
from wallets import *


def reproduce():
    old_directory = os.environ["RELEASE_0_2_0"]
    source = create_source().replace(
        "record Credit(long cents) implements Event {}",
        "@Internal interface FromWallet {} record Credit(long cents) implements Event, FromWallet {}",
    )
    cluster = Cluster(product_directory=old_directory).start_cluster()
    cluster.run_checked("deploy", build_jar("first", source, old_directory))
    for stream_id in ("wallet/payer", "wallet/payee"):
        cluster.send_signal(stream_id, "Open", owner="owner")

    def send_payment():
        cluster.send_signal("wallet/payer", "Pay", payee="wallet/payee")
        poll_until(lambda: not cluster.query_workflow("wallet/payer")["tasks"], 20)

    send_payment()
    cluster.stop_node(0)
    if not IS_CONTROL:
        cluster.launcher = PRODUCT_DIRECTORY + "/bin/pinlog"
    cluster.start_node(0)
    cluster.wait_until_healthy()
    send_payment()
    types = cluster.list_types("wallet/payer")
    log_message(cluster.read_records("wallet/payer")[-1]["data"])
    found = "payer %s, payee %s" % (types, cluster.list_types("wallet/payee"))
    return "SignalFailed" not in types, "both payments are credited, or the second is pending", found


run_reproduction(reproduce)
