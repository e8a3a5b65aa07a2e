#!/usr/bin/env python3
"""Promotes lagging standbys of a JDBC projection's database between random deploys, rollbacks, rebuilds, splits and
node restarts, and compares the tables with the appends. SEED and DURATION_SECONDS select the run."""
import os, random, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from failover import *


def check_failovers(product_directory):
    generator = random.Random(int(os.environ.get("SEED", 1)))
    fixture = Fixture(product_directory, 3, 2)
    cluster, stream_ids, violations, append_lock = fixture.cluster, [], [], threading.Lock()
    attributes = 'type = "payment", jdbcSecret = "reports", version = %d'
    jars = [fixture.build_release("r%d" % version, JDBC_SOURCE % (attributes % version)) for version in (1, 2, 3)]
    cluster.run_checked("deploy", jars[0])
    wait_until(lambda: all(status["watermark"] for status in fixture.read_partitions()), 60, "the first tables")

    def append_streams():
        while True:
            with append_lock:
                stream_ids.append("payment/%d" % len(stream_ids))
                fixture.append_record(stream_ids[-1])
            time.sleep(0.05)

    def run_actions(max_count):
        for _ in range(generator.randint(0, max_count)):
            action, result = generator.choice(["deploy", "rollback", "rebuild", "kill", "split", "split"]), ""
            if action == "deploy":
                result = cluster.run_command("deploy", generator.choice(jars))
            elif action == "rollback":
                result = cluster.run_command("rollback", fixture.get_application())
            elif action == "rebuild":
                result = cluster.run_command("projection", "rebuild", "report")
            elif action == "split":
                result = cluster.run_command("cluster", "split", generator.choice(fixture.read_partitions())["groupId"])
            else:
                index = generator.randrange(3)
                cluster.kill_node(index)
                cluster.start_node(index)
                cluster.wait_until_healthy()
            log_message(action, str(result)[:120])

    def list_problems():
        problems = [
            status for status in fixture.read_partitions() if status["error"] or status["lagMs"] or status["rebuilding"]
        ]
        rows = fixture.list_streams()
        return problems + ([] if rows == sorted(stream_ids) else ["%d of %d rows" % (len(rows), len(stream_ids))])

    threading.Thread(target=append_streams, daemon=True).start()
    deadline, failover_count = get_time() + int(os.environ.get("DURATION_SECONDS", 240)), 0
    while get_time() < deadline and not violations:
        standby = start_standby(fixture)
        run_actions(1)
        stop_replication(fixture, standby)
        time.sleep(1)
        run_actions(3)
        fixture.postgres.crash_server()
        run_actions(1)
        promote_standby(fixture, standby)
        failover_count += 1
        run_actions(1)
        with append_lock:
            try:
                wait_until(lambda: not list_problems(), 60, "exact tables")
            except TimeoutError:
                violations = list_problems()
        log_message("failover", failover_count, "rows", len(stream_ids), violations)
    append_lock.acquire()
    return not violations, "exact tables", "%d failovers, violations %s" % (failover_count, violations)


run_reproduction(check_failovers)
