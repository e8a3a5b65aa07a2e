#!/usr/bin/env python3
"""The secret of a projection gets the URL of a second database, where a rebuild finishes. When it gets the first URL
back, that database's tables are rebuilt without a request, and lose the only row of a deleted stream.

CONTROL=1 omits the rebuild."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "sources", "lib"))
from reporting import *


def restart_with_url(cluster, url):
    cluster.kill_node(0)
    cluster.environment["PINLOG_SECRET_REPORTS"] = url
    cluster.start_node(0)
    cluster.wait_until_healthy()


def check_return(product_directory):
    fixture = Fixture(product_directory)
    cluster = fixture.cluster
    first_url = cluster.environment["PINLOG_SECRET_REPORTS"]
    fixture.postgres.execute_sql("CREATE DATABASE warehouse")
    attributes = 'type = "payment", forgetsDeletedStreams = true, jdbcSecret = "reports"'
    fixture.deploy_release("first", JDBC_SOURCE % attributes)
    for stream_id in ("payment/1", "payment/2"):
        fixture.append_record(stream_id)
    cluster.run_checked("projection", "wait", "report", "payment/2", 0)
    cluster.run_checked("stream", "delete", "payment/1", "--yes")
    restart_with_url(cluster, cluster.environment["PINLOG_SECRET_WAREHOUSE"])
    time.sleep(3)
    if not CONTROL:
        log_message(cluster.run_checked("projection", "rebuild", "report"))
    expected_ids = fixture.list_streams()
    restart_with_url(cluster, first_url)
    time.sleep(12)
    stream_ids = fixture.list_streams()
    return stream_ids == expected_ids, expected_ids, "%s, %s" % (stream_ids, fixture.read_partitions()[0])


run_reproduction(check_return)
