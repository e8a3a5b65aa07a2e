#!/usr/bin/env python3
"""A rollback removes a JDBC projection. A stream is deleted, its notice period ends, and the projection is deployed
again. It applies no further record until its tables are replaced.

CONTROL=1 keeps the default notice period.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from reporting import *


def check_projection(product_directory):
    fixture = Fixture(product_directory)
    cluster = fixture.cluster

    def complete_workflow(stream_id):
        require_success(cluster.send_signal(stream_id, "r1", "Add", {"amount": 1}))

    fixture.deploy_release("first", LOGIC_SOURCE)
    complete_workflow("counter/1")
    jar_path = fixture.build_release("second", JDBC_SOURCE % 'type = "counter", version = 1, jdbcSecret = "reports"')
    cluster.run_checked("deploy", jar_path)
    assert fixture.wait_for_record("counter/1")[0] == 0, "Expected the projection to apply counter/1"
    cluster.run_checked("rollback", "counter")
    notice_period = "7d" if CONTROL else "1s"
    cluster.run_checked("retention", "set", "counter", "--closed-after", "90d", "--notice-period", notice_period)
    complete_workflow("counter/2")
    cluster.run_checked("workflow", "delete", "counter/2", "--yes")
    time.sleep(30)
    complete_workflow("counter/3")
    cluster.run_checked("deploy", jar_path)
    exit_code, output = fixture.wait_for_record("counter/3")
    return exit_code == 0, "a row for counter/3", "rows of %s: %s" % (fixture.list_streams(), output)


run_reproduction(check_projection)
