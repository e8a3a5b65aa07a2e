#!/usr/bin/env python3
"""The importer of a change log is cut off while it sends the marker to the buckets. The operator runs `import rollback`
(MODE=abort: `import abort`), which succeeds with 0 live buckets, and the legacy writers resume. When the network
recovers, the marker makes the buckets live, so both systems accept writes.

MODE=pause loses those requests and pauses the importer with SIGSTOP instead.
CONTROL=1 delays the marker line itself until after the rollback."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from claims import *
from dropping_proxy import DroppingProxy
from holding_proxy import HoldingProxy

MODE = os.environ.get("MODE", "rollback")


def encode_varint(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + encode_varint(number >> 7)


def check_rollback():
    proxy = (DroppingProxy if MODE == "pause" else HoldingProxy)(BASE_PORT + 10, BASE_PORT)
    fixture = ClaimsFixture(advertise_offset=10)
    fixture.request_cutover()
    marker = fixture.compute_marker()
    if not IS_CONTROL:
        # Each bucket's marker record carries ts_ms.
        proxy.pattern = encode_varint(json.loads(marker)["ts_ms"])
        fixture.append_line(marker)
        wait_until(lambda: proxy.has_dropped if MODE == "pause" else proxy.stalled.is_set(), 30, "a request", 0.01)
        if MODE == "pause":
            fixture.importer.send_signal(signal.SIGSTOP)
    start_time = get_time()
    log_message(fixture.cluster.run_checked("import", "abort" if MODE == "abort" else "rollback"))
    assert fixture.get_import_status()["liveBucketCount"] == 0, fixture.describe_import()
    log_message("After %.1f s:" % (get_time() - start_time), fixture.describe_import())
    if IS_CONTROL:
        fixture.append_line(marker)
    fixture.postgres.execute_sql("UPDATE claims SET status = 'PAID'")
    fixture.log_payments()
    proxy.pattern = None
    if MODE == "pause":
        time.sleep(5)
        fixture.importer.send_signal(signal.SIGCONT)
    else:
        proxy.resumed.set()
    time.sleep(15)
    status = fixture.get_import_status()
    log_message(fixture.read_importer_log())
    # Entities without a legacy row show that workflows accept writes. The others are parked by the quarantine.
    body = {"requestId": "touch", "type": "Touch", "schemaVersion": 1, "data": {"close": False}}
    accepted_count = sum(
        send_request(BASE_PORT, "/v1/workflows/entity/legacy:%d/signals" % key, body)[0] == 200
        for key in range(100, 103)
    )
    return (
        status["liveBucketCount"] == 0 and accepted_count == 0,
        "0 live buckets, NOT_CUT_OVER for every signal, and all claims PAID",
        "%s; %d of 3 signals accepted; %d claims are still OPEN"
        % (fixture.describe_import(), accepted_count, fixture.count_open_claims()),
    )


run_reproduction(check_rollback)
