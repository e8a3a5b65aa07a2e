#!/usr/bin/env python3
"""Runs the commands of the installations in CLIENT_INSTALLATIONS (comma-separated) while the leader is killed.

Each command must succeed and take effect exactly once. DURATION_SECONDS bounds the run.
MODE=pause stops the followers before the kill, so that the leader dies with unacknowledged entries.
"""
import os, random, sys
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../records/lib"))
from cluster import *

SOURCE = """
import io.pinlog.sdk.*;
sealed interface Event {}
record Add(int amount) implements Event {}
record Close() implements Event {}
record State(int total) {}
@Workflow(type = "counter", version = 1, startsOn = Add.class)
class CounterLogic implements Logic<State, Event> {
  public State createInitialState() { return new State(0); }
  public State applyEvent(State state, Event event, Context context) {
    if (event instanceof Add add) return new State(state.total() + add.amount());
    return context.completeWorkflow(state);
  }
}
"""


def supports_resets(installation):
    return "0.1.0" not in subprocess.check_output([installation + "/bin/pinlog", "--version"], text=True)


def run_rounds(product_directory, directory, base_port, is_control):
    clients = os.environ["CLIENT_INSTALLATIONS"].split(",")
    reset_clients = [client for client in clients if supports_resets(client) and supports_resets(product_directory)]
    cluster = Cluster(product_directory, directory + "/cluster", base_port, 3).start_cluster(1)
    cluster.run_checked("deploy", build_jar(product_directory, directory, "counter", SOURCE))
    failures, command_count = [], 0

    def run_client(client, *arguments):
        command = [client + "/bin/pinlog", *map(str, arguments)]
        result = subprocess.run(command, env=cluster.environment, capture_output=True, text=True, timeout=90)
        return result.returncode, (result.stdout + result.stderr).strip()

    def prepare_commands(client, key):
        """Returns (client, arguments, predicate) for each command. The predicate checks its effect."""

        def has_total(stream_id, total, record_count):
            return (
                query_workflow(cluster, stream_id)["state"]["total"] == total
                and len(cluster.read_records(stream_id)) == record_count
            )

        def is_deleted(stream_id):
            return cluster.call_api("/v1/streams/" + stream_id)[0] in (404, 410)

        def prepare_append(stream_id):
            exit_code, output = run_client(client, "stream", "handoff", stream_id, "--owner", "writer", "--json")
            assert exit_code == 0, output
            return (
                "stream",
                "append",
                stream_id,
                "--epoch",
                json.loads(output)["epoch"],
                "--type",
                "Placed",
                "--data",
                "{}",
            )

        commands = [
            (
                ("workflow", "signal", "counter/s" + key, "Add", '{"amount": 5}'),
                lambda: has_total("counter/s" + key, 5, 1),
            ),
            (prepare_append("raw/a" + key), lambda: len(cluster.read_records("raw/a" + key)) == 1),
        ]
        if client in reset_clients:
            for amount in (1, 10, 100):
                send_checked(cluster, "counter/r" + key, str(amount), "Add", amount=amount)
            send_checked(cluster, "counter/d" + key, "add", "Add", amount=1)
            send_checked(cluster, "counter/d" + key, "close", "Close")
            cluster.run_checked(*prepare_append("raw/d" + key))
            target = random.choice(("--undo-signal=Add", "--to=1"))
            commands += [
                (("workflow", "reset", "counter/r" + key, target), lambda: has_total("counter/r" + key, 11, 4)),
                (("workflow", "delete", "counter/d" + key, "--yes"), lambda: is_deleted("counter/d" + key)),
                (("stream", "delete", "raw/d" + key, "--yes"), lambda: is_deleted("raw/d" + key)),
            ]
        return [(client, *command) for command in commands]

    def find_leader_index():
        return next(
            cluster.ports.index(int(node["node"]["address"].split(":")[1]))
            for node in cluster.get_status()["nodes"]
            for replica in node["replicas"]
            if replica["groupId"] == 1 and replica["leaderNodeId"] == node["node"]["nodeId"]
        )

    deadline = get_time() + int(os.environ.get("DURATION_SECONDS", 120))
    round_index = 0
    while get_time() < deadline:
        round_index += 1
        commands = [
            command
            for index, client in enumerate(clients)
            for command in prepare_commands(client, "%d-%d" % (round_index, index))
        ]
        random.shuffle(commands)
        cluster.wait_until_healthy()
        leader_index = find_leader_index()
        futures = [ThreadPoolExecutor(1).submit(run_client, client, *arguments) for client, arguments, _ in commands]
        # The first stored record shows that the commands' JVMs have started, so other requests are in flight.
        paths = ["/v1/streams/%s%d-0" % (prefix, round_index) for prefix in ("counter/s", "raw/a")]
        wait_until(
            lambda: any(future.done() for future in futures)
            or any(send_request(cluster.ports[leader_index], path)[1].get("records") for path in paths),
            60,
            "a stored record",
            0.005,
        )
        follower_pids = [process.pid for index, process in cluster.processes.items() if index != leader_index]
        if os.environ.get("MODE") == "pause":
            cluster.signal_processes(follower_pids, signal.SIGSTOP)
            time.sleep(random.uniform(0.1, 0.5))
        cluster.kill_node(leader_index)
        cluster.signal_processes(follower_pids, signal.SIGCONT)
        pending_count = sum(not future.done() for future in futures)
        for (client, arguments, predicate), future in zip(commands, futures):
            exit_code, output = future.result()
            command_count += 1
            if exit_code != 0 or not predicate():
                failures.append((client, arguments, exit_code, output))
                log_message("FAILURE", *failures[-1])
        log_message("round", round_index, "had", pending_count, "commands running at the kill")
        cluster.start_node(leader_index)
    return (
        "no failure",
        "%d failures in %d commands and %d kills" % (len(failures), command_count, round_index),
        not failures,
    )


run_reproduction(run_rounds)
