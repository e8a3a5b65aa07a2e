#!/usr/bin/env python3
"""A shadow mismatch reverts a takeover that is still handing off. Its report survives the stream's deletion and a purge.

As soon as the takeover's generation is committed, one node of three pauses for 8 s, and workflows with the mismatch
start. CONTROL=1 does both after the takeover has ended.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "retention", "lib"))
from wallets import *
from concurrent.futures import ThreadPoolExecutor

OWNER = "Alice-Miller-IBAN-DE89370400440532013000"
STREAM_IDS = ["wallet/%d" % index for index in range(48)]


def reproduce():
    cluster = start_application(3, 32, ON_OPEN="context.emitEvent(new Statement(open.owner()));")
    changed = build_release("changed", ON_OPEN='context.emitEvent(new Statement("Dear " + open.owner()));')
    leader_address = re.search(r"(?m)^0 +metadata +(\S+)", cluster.run_checked("cluster", "status")).group(1)
    paused_index = 1 if leader_address == cluster.addresses.split(",")[2] else 2
    cluster.environment["PINLOG_ADDRESS"] = leader_address
    takeover = cluster.start_command("deploy", "--takeover", changed)
    wait_until(
        lambda: takeover.poll() is not None or "HANDING_OFF" in json.dumps(cluster.call_checked("/v1/applications")),
        120,
        "a committed takeover",
        0.002,
    )
    if IS_CONTROL:
        takeover.wait(120)
    log_message("Pausing node", paused_index)
    cluster.signal_node(paused_index, signal.SIGSTOP)
    threading.Timer(8, cluster.signal_node, [paused_index, signal.SIGCONT]).start()

    def run_workflow(stream_id):
        path = "/v1/workflows/%s/signals" % stream_id
        for event_type, data in (("Open", {"owner": OWNER}), ("Close", {})):
            body = {"requestId": event_type, "type": event_type, "schemaVersion": 1, "data": data}
            wait_until(lambda: cluster.call_api(path, body)[0] == 200, 60, "an applied signal to " + stream_id)

    with ThreadPoolExecutor(len(STREAM_IDS)) as executor:
        list(executor.map(run_workflow, STREAM_IDS))
    output = takeover.communicate(timeout=120)[0]
    log_message(output.strip())
    assert IS_CONTROL or "its handoff did not finish" in output, "Expected a reversal during the handoff"
    assert OWNER in cluster.run_checked("release", "history", "wallet"), "Expected the report of a shadow mismatch"
    cluster.wait_until_healthy()
    for stream_id in STREAM_IDS:
        cluster.call_checked("/v1/workflows/" + stream_id, method="DELETE")
    log_message(cluster.run_checked("cluster", "purge").splitlines()[-1])
    files = cluster.list_files_containing(OWNER)
    is_in_history = OWNER in cluster.run_checked("release", "history", "wallet")
    return (
        not files and not is_in_history,
        "no file and no report has " + OWNER,
        "files: %s; in `release history`: %s" % (files or "none", is_in_history),
    )


run_reproduction(reproduce)
