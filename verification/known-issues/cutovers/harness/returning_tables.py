#!/usr/bin/env python3
"""A deploy removes a JDBC projection, a stream is deleted, and a rollback returns the projection."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "..", "sources", "lib"))
from reporting import *


def check_rows(product_directory):
    fixture = Fixture(os.environ.get("FIRST_INSTALLATION", product_directory))
    cluster = fixture.cluster
    cluster.kill_node(0)
    cluster.launcher = product_directory + "/bin/pinlog"
    cluster.start_node(0)
    cluster.wait_until_healthy()
    fixture.append_record("payment/1")
    fixture.deploy_release("first", JDBC_SOURCE % 'type = "payment", version = 1, jdbcSecret = "reports"')
    assert fixture.wait_for_record("payment/1")[0] == 0
    log_message(fixture.deploy_release("second", LOGIC_SOURCE, "--remove-projection", "report"))
    for key in (2, 3):
        fixture.append_record("payment/%d" % key)
    cluster.run_checked("stream", "delete", "payment/2", "--yes")
    log_message(cluster.run_checked("rollback", fixture.get_application()))
    assert fixture.wait_for_record("payment/3")[0] == 0
    time.sleep(3)
    partition, streams = fixture.read_partitions()[0], fixture.list_streams()
    return "payment/2" in streams or bool(partition.get("error")), "a row or an error", (streams, partition)


run_reproduction(check_rows)
