#!/usr/bin/env python3
"""The entry that raises the feature level to 3 converts all stored handoffs of a partition in one transaction.

Needs PREVIOUS_RELEASE set to an unpacked release 0.2.0; scripts/test-known-issues supplies only 0.1.0.
Each stream's key has KEY_LENGTH times CHARACTER. HEAP is the store's heap.
CONTROL=1 omits the finalization.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "retention", "lib"))
from cluster import *
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import quote

KEY_LENGTH = int(os.environ.get("KEY_LENGTH", 1000))
CHARACTER = os.environ.get("CHARACTER", "k")
HANDOFF_COUNT = int(os.environ.get("HANDOFF_COUNT", 65536))


def reproduce():
    cluster = Cluster(
        product_directory=os.environ["PREVIOUS_INSTALLATION"], java_options="-Xmx" + os.environ.get("HEAP", "512m")
    ).start_cluster(1)

    def hand_off(index):
        path = "/v1/streams/ledger/%s/handoff" % quote(str(index).rjust(KEY_LENGTH, CHARACTER))
        request_id = str(index).rjust(KEY_LENGTH // 4, CHARACTER)
        return cluster.call_api(path, {"owner": "billing", "expectedEpoch": 0, "requestId": request_id})

    cluster.call_checked("/v1/streams/ledger/first/handoff", {"owner": "billing"})
    with ThreadPoolExecutor(48) as executor:
        results = list(executor.map(hand_off, range(HANDOFF_COUNT)))
    assert all(status == 200 for status, _ in results), [result for result in results if result[0] != 200][:1]
    log_message("Stored", HANDOFF_COUNT, "handoffs")
    cluster.stop_node(0)
    cluster.launcher = PRODUCT_DIRECTORY + "/bin/pinlog"
    cluster.start_node(0)
    cluster.wait_until_healthy()
    if not IS_CONTROL:
        cluster.run_logged("cluster", "finalize-upgrade", timeout_seconds=40)
    start_time = get_time()
    cluster.call_checked("/v1/streams/ledger/last/handoff", {"owner": "billing"})
    delay_seconds = get_time() - start_time
    return delay_seconds <= 2, "a write within 2 s", "a write after %.1f s" % delay_seconds


run_reproduction(reproduce)
