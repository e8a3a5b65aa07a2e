#!/usr/bin/env python3
"""Deploys during a slow JDBC rebuild on three nodes. Unrelated deploys must keep the pending build. After deploys that
change the projector, and a node's crash, every row must be from the last projector.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../checkpoints/lib"))
from totals import *
from concurrent.futures import ThreadPoolExecutor

PAYMENT_COUNT = 12000


def build_release(version, factor, delay_seconds):
    logic = ORDER_SOURCE.replace("context.completeWorkflow", "").replace("version = 1", "version = %d" % version)
    projectors = "".join(
        format_projector(text, "version = 1", "pay.cents() * %d" % factor) for text in (KEYED_PROJECTOR, JDBC_PROJECTOR)
    ).replace("VALUES (?)", "SELECT ? FROM pg_sleep(%s)" % delay_seconds)
    return build_jar("release%d" % version, logic + projectors)


def reproduce():
    postgres = Postgres(WORK_DIRECTORY + "/postgres", BASE_PORT + 5)
    cluster = Cluster(3)
    cluster.environment["PINLOG_SECRET_REPORTS"] = "jdbc:postgresql://127.0.0.1:%d/?user=postgres" % postgres.port
    cluster.start_cluster(4).run_checked("deploy", build_release(1, 1, 0))
    jars = [build_release(index + 2, factor, 0.002) for index, factor in enumerate([2, 2, 2, 2, 3, 4, 3, 5])]
    stream_ids = ["order/%d" % (0 if index % 10 else index) for index in range(PAYMENT_COUNT)]
    with ThreadPoolExecutor(32) as pool:
        list(pool.map(lambda stream_id: cluster.send_signal(stream_id, "Pay", cents=1), stream_ids))
    cluster.run_checked("deploy", jars[0])
    command = cluster.start_command("projection", "rebuild", "report")
    command.stdout.readline()
    last_build_ids = []
    for jar in jars[1:]:
        cluster.run_checked("deploy", jar)
        time.sleep(2)
        builds = postgres.execute_sql("SELECT build_id, state FROM pinlog_projections.builds ORDER BY 1")
        log_message(os.path.basename(jar), builds, list_errors(cluster, "report"))
        last_build_ids.append(builds[-1][0])
    cluster.kill_node(0)
    log_message(command.communicate(timeout=180)[0][-300:])
    found = len(set(last_build_ids[:3])), command.returncode, read_jdbc_total(postgres)
    expected = 1, 0, 5 * PAYMENT_COUNT
    return found == expected, expected, found


run_reproduction(reproduce)
