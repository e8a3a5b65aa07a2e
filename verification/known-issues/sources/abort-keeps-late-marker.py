#!/usr/bin/env python3
"""The marker's SQL takes too long, so the operator runs `import abort`. The marker reaches the log afterwards. The
operator runs `import abort` and `import rollback` to void it, as import-changelog.md says, and resumes the writers.
Neither command voids it. The next cutover goes live at that marker, without asking, while the connector lags.

MODE=resync appends the marker in time, and ends the cutover with `import resync` instead.
CONTROL=1 appends the marker before the first abort."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from claims import *


def check_abort():
    fixture = ClaimsFixture()
    cluster = fixture.cluster
    fixture.request_cutover()
    marker = fixture.compute_marker()
    fixture.importer.kill()
    fixture.importer.wait()
    if IS_CONTROL:
        fixture.append_line(marker)
        cluster.run_checked("import", "abort")
    elif os.environ.get("MODE") == "resync":
        fixture.append_line(marker)
        cluster.run_checked("import", "resync", fixture.configuration)
    else:
        cluster.run_checked("import", "abort")
        fixture.append_line(marker)
    log_message(cluster.run_checked("import", "abort"))
    log_message(cluster.run_checked("import", "rollback"))
    # The connector has not logged this change yet.
    fixture.postgres.execute_sql("UPDATE claims SET status = 'PAID'")
    importer = fixture.start_importer("--cutover")
    time.sleep(15)
    wait_until(lambda: importer.poll() is not None or fixture.is_waiting_for_marker(), 90, "an exit or a request")
    if importer.poll() is None:
        fixture.log_payments()
        fixture.append_line(fixture.compute_marker())
    exit_code, open_count = importer.wait(60), fixture.count_open_claims()
    return (
        exit_code == 0 and open_count == 0,
        "a request for a new marker, and then all claims PAID",
        "exit code %d, %s; %d claims are still OPEN" % (exit_code, fixture.describe_import(), open_count),
    )


run_reproduction(check_abort)
