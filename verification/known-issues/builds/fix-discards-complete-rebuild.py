#!/usr/bin/env python3
"""A JDBC rebuild, which corrects faulty rows, stalls on a record in one of two partitions. The other partition has
caught up, so it allows a deletion. The fix of the projector then discards the pending tables, which have the deleted
stream's row, and their replacement is refused. The faulty rows stay live.

MODE=library has no failing projector: the partition is slow, and the deploy only adds an unused library.
CONTROL=1 deletes the stream after the rebuild.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../checkpoints/lib"))
from totals import *
import zipfile
from concurrent.futures import ThreadPoolExecutor

IS_LIBRARY = MODE == "library"


def build_release(name, cents_expression):
    source = ORDER_SOURCE.replace("return context", "return pay.cents() == 0 ? total : context") + format_projector(
        JDBC_PROJECTOR, "version = 1", cents_expression
    )
    if IS_LIBRARY and name != "faulty":
        # The delay simulates a longer history.
        source = source.replace("VALUES (?)", "SELECT ? FROM pg_sleep(0.002)")
    return build_jar(name, source)


def get_partition(cluster, stream_id):
    return cluster.call_checked("/v1/projections/report/applied/%s?position=0" % stream_id)["partitions"][0]["groupId"]


def reproduce():
    postgres = Postgres(WORK_DIRECTORY + "/postgres", BASE_PORT + 5)
    cluster = Cluster(1)
    cluster.environment["PINLOG_SECRET_REPORTS"] = "jdbc:postgresql://127.0.0.1:%d/?user=postgres" % postgres.port
    cluster.start_cluster(2).run_checked("deploy", build_release("faulty", "pay.cents() * 100"))
    last_jar = build_release("last", "pay.cents()")
    if IS_LIBRARY:
        with zipfile.ZipFile(last_jar, "a") as archive:
            archive.write(build_jar("library", "class Unused {}"), "lib/unused.jar")
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(lambda _: cluster.send_signal("order/free", "Pay", cents=0), range(7000 if IS_LIBRARY else 1)))
    stream_ids = ["order/%d" % index for index in range(10)]
    for stream_id in stream_ids:
        pay_and_wait(cluster, "report", stream_id, 1)
    stalled_partition = get_partition(cluster, "order/free")
    deleted_id = next(stream_id for stream_id in stream_ids if get_partition(cluster, stream_id) != stalled_partition)
    expression = "pay.cents()" if IS_LIBRARY else "pay.cents() * pay.cents() / pay.cents()"
    cluster.run_checked("deploy", build_release("corrected", expression))
    cluster.start_command("projection", "rebuild", "report").stdout.readline()

    def is_rebuilding():
        return any(partition["rebuilding"] for partition in list_partitions(cluster, "report"))

    if not IS_CONTROL:
        cluster.call_checked("/v1/workflows/" + deleted_id, method="DELETE")
    assert is_rebuilding(), "Expected a pending build before the last deploy"
    cluster.run_checked("deploy", last_jar)
    poll_until(lambda: not is_rebuilding(), 50 if IS_LIBRARY else 15)
    if IS_CONTROL:
        cluster.call_checked("/v1/workflows/" + deleted_id, method="DELETE")
    log_message("Builds:", postgres.execute_sql("SELECT build_id, state FROM pinlog_projections.builds"))
    found = read_jdbc_total(postgres), list_errors(cluster, "report")
    return found == (10, []), "the total 10, and no error", found


run_reproduction(reproduce)
