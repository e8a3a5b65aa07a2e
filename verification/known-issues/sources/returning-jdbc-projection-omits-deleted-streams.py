#!/usr/bin/env python3
"""A rollback removes a new JDBC projection. Streams are appended and deleted, and the same JAR is deployed again. The
tables continue from their checkpoint without those streams, and `error` is empty.

CONTROL=1 uses keyed rows."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from reporting import *


def check_rows(product_directory):
    fixture = Fixture(product_directory)
    cluster = fixture.cluster
    fixture.append_record("payment/1")
    fixture.deploy_release("first", LOGIC_SOURCE)
    attributes = 'type = "payment", version = 1'
    source = KEYED_SOURCE % attributes if CONTROL else JDBC_SOURCE % (attributes + ', jdbcSecret = "reports"')
    jar_path = fixture.build_release("second", source)
    cluster.run_checked("deploy", jar_path)
    assert fixture.wait_for_record("payment/1")[0] == 0
    log_message(cluster.run_checked("rollback", fixture.get_application()))
    for key in (2, 3):
        fixture.append_record("payment/%d" % key)
    cluster.run_checked("stream", "delete", "payment/2", "--yes")
    log_message(cluster.run_checked("deploy", jar_path))
    assert fixture.wait_for_record("payment/3")[0] == 0
    time.sleep(3)
    partition = fixture.read_partitions()[0]
    streams = [] if CONTROL else fixture.list_streams()
    return (
        "payment/2" in streams or bool(partition.get("error")),
        "a row for payment/2, or an error that says that the rows may be incomplete",
        "rows of %s, status %s" % (streams, partition),
    )


run_reproduction(check_rows)
