#!/usr/bin/env python3
"""Upgrades three nodes from PREVIOUS_INSTALLATION under Java clients of both releases and an HTTP subscriber, with
rebuilds, changes of version, splits and single faults. Prints VIOLATION for a wrong answer. SEED selects the faults."""
import os, random, sys

sys.dont_write_bytecode = True
HARNESS_DIRECTORY = os.path.dirname(os.path.abspath(__file__))
sys.path.insert(0, os.path.join(HARNESS_DIRECTORY, "..", "..", "sources", "lib"))
from reporting import *

SOURCE = (
    (JDBC_SOURCE % 'type = "counter", jdbcSecret = "reports", version = VERSION').replace(
        "return context.completeWorkflow(new Total(add.amount()));",
        'if (add.amount() < 0) throw new IllegalStateException("negative"); return new Total(total.amount() + 1);',
    )
    + """
@Projection(name = "keyed", type = "counter", version = VERSION)
class Keyed implements Projector<Add, Total> {
  public void applyEvent(Add add, RecordInfo record, Rows<Total> rows) {
    rows.mergeRow("all", new Total(1));
    rows.mergeRow(record.streamId(), new Total(1));
  }
  public Total mergeRows(Total left, Total right) { return new Total(left.amount() + right.amount()); }
}"""
)
installations = {"previous": os.environ["PREVIOUS_INSTALLATION"], "current": os.path.abspath(sys.argv[1])}
generator = random.Random(int(os.environ.get("SEED", 1)))
fixture = Fixture(installations["previous"], 3, 4)
cluster = fixture.cluster
fixture.deploy_release("v1", SOURCE.replace("VERSION", "1"))
stop_path = fixture.directory + "/stop"
clients = {}
for name, directory in installations.items():
    arguments = [
        "-cp",
        directory + "/lib/*",
        HARNESS_DIRECTORY + "/ClientLoad.java",
        cluster.addresses,
        name,
        stop_path,
    ]
    output = open("%s/%s.log" % (fixture.directory, name), "w")
    java = [JAVA_HOME + "/bin/java", "-Xmx256m", "-XX:TieredStopAtLevel=1"]
    clients[name] = subprocess.Popen(java + arguments, stdout=output, stderr=output)
    atexit.register(clients[name].kill)
record_counts = {}


def follow_changes():
    cursor = ""
    while True:
        status, page = send_request(random.choice(cluster.ports), "/v1/changes?waitMs=200&cursor=" + cursor)
        if status != 200 and not page.get("retryable"):
            log_message("VIOLATION", page)
        for change in page.get("changes", []):
            if change["position"] != record_counts.get(change["streamId"], 0):
                log_message("VIOLATION", change)
            record_counts[change["streamId"]] = change["position"] + 1
        cursor = page.get("cursor", cursor)
        time.sleep(0.1)


def rebuild_projections(action=lambda: None):
    cluster.launcher = generator.choice(list(installations.values())) + "/bin/pinlog"
    commands = [cluster.start_command("projection", "rebuild", name) for name in ("keyed", "report")]
    cluster.launcher = installations["current"] + "/bin/pinlog"
    time.sleep(generator.uniform(0, 2))
    action()
    for command in commands:
        log_message(action.__name__, command.communicate(timeout=90)[0].splitlines()[-1], command.returncode)


def restart_node():
    index = generator.randrange(3)
    cluster.kill_node(index)
    cluster.start_node(index)
    cluster.wait_until_healthy()


def pause_node():
    pids = cluster.get_node_pids(generator.randrange(3))
    cluster.signal_processes(pids, signal.SIGSTOP)
    time.sleep(4)
    cluster.signal_processes(pids, signal.SIGCONT)


def restart_database():
    fixture.postgres.crash_server()
    fixture.postgres.start_server()


def split_partition():
    group_id = generator.choice(fixture.read_partitions())["groupId"]
    log_message(cluster.run_command("cluster", "split", group_id)[1][-100:])


def change_version():
    version = str(int(get_time()))
    fixture.deploy_release("v" + version, SOURCE.replace("VERSION", version))
    if generator.random() < 0.5:
        cluster.run_checked("rollback", "counter")


threading.Thread(target=follow_changes, daemon=True).start()
time.sleep(10)
for node_index in range(3):
    cluster.processes[node_index].terminate()
    cluster.processes.pop(node_index).wait()
    cluster.launcher = installations["current"] + "/bin/pinlog"
    cluster.start_node(node_index)
    wait_until(lambda: send_request(cluster.ports[node_index], "/health/ready")[0] == 200, 90, "a ready node")
    time.sleep(5)
    for fault in (lambda: None, generator.choice([pause_node, split_partition, change_version])):
        rebuild_projections(fault)
rebuild_projections(lambda: cluster.run_checked("cluster", "finalize-upgrade"))
for fault in generator.sample([restart_node, pause_node, restart_database, split_partition, change_version] * 2, 10):
    rebuild_projections(fault)
open(stop_path, "w").close()
for name, client in clients.items():
    log_message(name, client.wait(60), open("%s/%s.log" % (fixture.directory, name)).read())
time.sleep(4)
keyed_total = cluster.call_api("/v1/projections/keyed/rows/all")[1]["rows"][0]["value"]["amount"]
stored_count = sum(head["position"] + 1 for head in cluster.list_heads())
totals = [stored_count, sum(record_counts.values()), keyed_total, len(fixture.list_streams())]
log_message("VIOLATION" if len(set(totals)) > 1 else "equal totals", totals)
log_message({(partition["rebuilding"], partition["error"]) for partition in fixture.read_partitions()})
log_message(fixture.postgres.execute_sql("SELECT * FROM pinlog_projections.builds"))
