#!/usr/bin/env python3
"""The SQL of a marker is slow, so the operator runs `import abort` and resumes the writers. The marker reaches the log
only after the next cutover has asked for one. That cutover goes live at it while the connector lags, without the updates
since the abort.

CONTROL=1 appends the marker before the next cutover.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from claims import *


def check_cutover():
    fixture = ClaimsFixture()
    fixture.request_cutover()
    marker = fixture.compute_marker()
    fixture.cluster.run_checked("import", "abort")
    if IS_CONTROL:
        fixture.append_line(marker)
    # The connector has not logged this change yet.
    fixture.postgres.execute_sql("UPDATE claims SET status = 'PAID'")
    cutover = fixture.cluster.start_command("import", "cutover")
    if not IS_CONTROL:
        wait_until(fixture.is_waiting_for_marker, 90, "the marker request")
        fixture.append_line(marker)
    time.sleep(15)
    wait_until(lambda: cutover.poll() is not None or fixture.is_waiting_for_marker(), 90, "an exit or a marker request")
    if cutover.poll() is None:
        fixture.log_payments()
        fixture.append_line(fixture.compute_marker())
    output = cutover.communicate(timeout=90)[0]
    assert cutover.returncode == 0, "import cutover: expected exit code 0, got %d: %s" % (cutover.returncode, output)
    open_count = fixture.count_open_claims()
    return (
        open_count == 0,
        "a request for a new marker, and then all claims PAID",
        "%s; %d of %d claims are still OPEN" % (fixture.describe_import(), open_count, len(KEYS)),
    )


run_reproduction(check_cutover)
