#!/usr/bin/env python3
"""Runs random rebuilds, deploys, rollbacks, splits and database crashes under load, while three nodes alternate between
PREVIOUS_INSTALLATION and this build. The totals must be exact after each round, after finalization and after a restore.
"""
import os, random, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from totals import *

NAMES = "totals", "report"
RANDOM = random.Random(int(os.environ.get("SEED", 1)))


def reproduce():
    builds = os.environ["PREVIOUS_INSTALLATION"], PRODUCT_DIRECTORY
    postgres = Postgres(WORK_DIRECTORY + "/postgres", BASE_PORT + 5)
    secrets = {"PINLOG_SECRET_REPORTS": "jdbc:postgresql://127.0.0.1:%d/?user=postgres" % postgres.port}
    cluster = Cluster(3, product_directory=builds[0])
    cluster.environment.update(secrets)
    cluster.start_cluster(4)
    jars = []
    for index in range(4):
        attributes = "version = %d" % (1 + index // 2)
        projectors = "".join(format_projector(text, attributes) for text in (KEYED_PROJECTOR, JDBC_PROJECTOR))
        jars.append(build_jar("r%d" % index, ORDER_SOURCE + projectors + "class Marker%d {}" % index, builds[0]))
    cluster.run_checked("deploy", jars[0])
    acknowledged_ids, violations, split_group_ids = [], [], [1, 2, 3, 4] * 3

    def send_payments(stop_event):
        last_total = 0
        while not stop_event.is_set():
            stream_id = "order/" + os.urandom(8).hex()
            cluster.send_signal(stream_id, "Pay", cents=1)
            acknowledged_ids.append(stream_id)
            status, page = send_request(random.choice(cluster.ports), "/v1/projections/totals/rows")
            if status == 200:
                total = page["rows"][0]["value"]["cents"] if page["rows"] else 0
                if not last_total <= total <= len(acknowledged_ids):
                    violations.append((last_total, total, len(acknowledged_ids), page))
                last_total = total
            elif not page.get("retryable"):
                violations.append(page)

    def restart_node(index, build):
        log_message("Node", index, "restarts on", os.path.basename(build))
        cluster.launcher = build + "/bin/pinlog"
        RANDOM.choice([cluster.stop_node, cluster.kill_node])(index)
        cluster.start_node(index)
        wait_until(lambda: send_request(cluster.ports[index], "/health/ready")[0] == 200, 180, "a ready node")

    def poll_keyed_total(target):
        """Returns the failure if there is one."""
        status, page = target.call_api("/v1/projections/totals/rows")
        return sum(row["value"]["cents"] for row in page["rows"]) if status == 200 else page

    def check_totals(target, is_finalized):
        def is_exact():
            partitions = [partition for name in NAMES for partition in list_partitions(target, name)]
            # Before finalization, an upgraded node starts and switches no build.
            is_idle = not any((is_finalized and status["rebuilding"]) or status.get("error") for status in partitions)
            may_fail = not is_finalized and len({status["version"] for status in list_partitions(target, "totals")}) > 1
            is_keyed_exact = may_fail or poll_keyed_total(target) == len(acknowledged_ids)
            return is_idle and is_keyed_exact and read_jdbc_total(postgres) == len(acknowledged_ids)

        if not poll_until(is_exact, 60):
            totals = len(acknowledged_ids), poll_keyed_total(target), read_jdbc_total(postgres)
            violations.append((totals, [list_partitions(target, name) for name in NAMES]))
        log_message(len(acknowledged_ids), "payments,", len(violations), "violations")

    def run_round(build, is_finalized=False):
        stop_event = threading.Event()
        thread = threading.Thread(target=send_payments, args=[stop_event], daemon=True)
        thread.start()
        choices = [("projection", "rebuild", name) for name in NAMES]
        choices += [("deploy", RANDOM.choice(jars)), ("rollback", "order")]
        if split_group_ids:
            choices.append(("cluster", "split", split_group_ids.pop()))
        processes = [cluster.start_command(*arguments) for arguments in RANDOM.sample(choices, 3)]
        time.sleep(RANDOM.uniform(1, 4))
        if RANDOM.random() < 0.3:
            postgres.crash_server()
            postgres.start_server()
        restart_node(RANDOM.randrange(3), build)
        for process in processes:
            log_message(process.args[1:], process.communicate(timeout=120)[0].strip()[-150:], process.returncode)
        stop_event.set()
        thread.join()
        check_totals(cluster, is_finalized)

    restart_node(0, builds[1])
    while get_time() < int(os.environ.get("DURATION_SECONDS", 240)) and not violations:
        run_round(RANDOM.choice(builds))
    for index in range(3):
        restart_node(index, builds[1])
    cluster.run_checked("cluster", "finalize-upgrade")
    run_round(builds[1], is_finalized=True)
    cluster.run_checked("backup", "create", WORK_DIRECTORY + "/backup")
    cluster.stop_cluster()
    restored = Cluster(1, "restored", 10)
    restored.environment.update(secrets)
    restored.start_cluster(32).run_checked("backup", "restore", WORK_DIRECTORY + "/backup")
    restored.run_checked("projection", "rebuild", "report", "--replace-tables")
    check_totals(restored, is_finalized=True)
    return not violations, "no violation", violations[:3]


run_reproduction(reproduce)
