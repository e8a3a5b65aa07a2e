#!/usr/bin/env python3
"""A projection has the rows of a deleted stream. A release with the same version declares forgetsDeletedStreams, and its
rebuild fails on a record, so the operator rolls back. The earlier release keeps that rebuild and must refuse it. Its
rows are exact, but `rebuilding` and `error` stay, and no command cancels the rebuild.

MODE=keyed uses keyed rows. CONTROL=1 gives the second release version 2."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "sources", "lib"))
from reporting import *

IS_KEYED = os.environ.get("MODE") == "keyed"


def check_rollback(product_directory):
    fixture = Fixture(product_directory)
    cluster = fixture.cluster
    source = KEYED_SOURCE if IS_KEYED else JDBC_SOURCE
    attributes = 'type = "counter"' + ("" if IS_KEYED else ', jdbcSecret = "reports"')
    fixture.deploy_release("first", source % attributes)
    for stream_id in ("counter/1", "counter/2"):
        require_success(cluster.send_signal(stream_id, "r1", "Add", {"amount": 1}))
    cluster.run_checked("projection", "wait", "report", "counter/2", 0)
    cluster.run_checked("workflow", "delete", "counter/1", "--yes")
    failing_source = source.replace("streamId(), add.amount()", "streamId(), 1 / (add.amount() - 1)").replace(
        '"all", new Total(add.amount())', '"all", new Total(1 / (add.amount() - 1))'
    )
    attributes += ", forgetsDeletedStreams = true, version = %d" % (2 if CONTROL else 1)
    fixture.deploy_release("second", failing_source % attributes)
    log_message("rebuild:", cluster.run_command("projection", "rebuild", "report", timeout_seconds=40)[1][-300:])
    log_message(cluster.run_checked("rollback", fixture.get_application()))
    time.sleep(15)
    partition = fixture.read_partitions()[0]
    return (
        not partition["rebuilding"] and not partition["error"],
        "no rebuild, and no error",
        "rebuilding %(rebuilding)s, error %(error)r" % partition,
    )


run_reproduction(check_rollback)
