#!/usr/bin/env python3
"""A rebuild finishes before an upgrade is finalized. The node returns to 0.2.0, which rebuilds the tables again, and then
deletes a stream. The next upgrade rebuilds them without a request, and they lose the only row of that stream.
Needs the unpacked release 0.2.0 in PREVIOUS_RELEASE.

CONTROL=1 omits the first rebuild."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "sources", "lib"))
from reporting import *


def restart_node(cluster, product_directory):
    cluster.kill_node(0)
    cluster.launcher = product_directory + "/bin/pinlog"
    cluster.start_node(0)
    cluster.wait_until_healthy()


def check_upgrade(product_directory):
    previous_directory = os.environ["PREVIOUS_RELEASE"]
    fixture = Fixture(previous_directory)
    cluster = fixture.cluster
    attributes = 'type = "payment", forgetsDeletedStreams = true, jdbcSecret = "reports"'
    fixture.deploy_release("first", JDBC_SOURCE % attributes)
    for stream_id in ("payment/1", "payment/2"):
        fixture.append_record(stream_id)
    restart_node(cluster, product_directory)
    if not CONTROL:
        log_message(cluster.run_checked("projection", "rebuild", "report"))
    restart_node(cluster, previous_directory)
    log_message(cluster.run_checked("projection", "rebuild", "report"))
    cluster.run_checked("stream", "delete", "payment/1", "--yes")
    expected_ids = fixture.list_streams()
    restart_node(cluster, product_directory)
    time.sleep(12)
    stream_ids = fixture.list_streams()
    return stream_ids == expected_ids, expected_ids, "%s, %s" % (stream_ids, fixture.read_partitions()[0])


run_reproduction(check_upgrade)
