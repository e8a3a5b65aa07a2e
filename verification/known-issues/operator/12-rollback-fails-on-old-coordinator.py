#!/usr/bin/env python3
"""During a rolling upgrade, `pinlog rollback` fails if its coordinator moves to a node of 0.1.0.

Usage: SCRIPT INSTALLATION PREVIOUS_INSTALLATION (the unpacked release 0.1.0, also as an environment variable).
Only the metadata leader, which also leads partitions, runs the new build. It starts the rollback of a finalized takeover, and is
killed during the preparation. CONTROL=1 upgrades the other nodes too.
"""
import os, sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from fixture import *

SOURCE = """
record Add(long amount) {}
@Workflow(type = "counter", version = 1, startsOn = Add.class)
class CounterLogic implements Logic<Long, Add> {
  public Long createInitialState() { return 0L; }
  public Long applyEvent(Long total, Add add, Context context) {
    long hash = 0;
    for (long index = 0; add.amount() == 2 && index < %d; index++) hash = (hash * 31 + index) ^ (hash >>> 7);
    return total + add.amount() + (hash == 12345 ? 1 : 0);
  }
}
"""


def find_metadata_leader(cluster):
    status = cluster.call_checked("/v1/cluster")
    leader_id = next(group["group"]["leaderNodeId"] for group in status["groups"] if group["group"]["groupId"] == 0)
    return next(
        (
            cluster.ports.index(int(node["node"]["address"].split(":")[1]))
            for node in status["nodes"]
            if node["node"]["nodeId"] == leader_id
        ),
        None,
    )


def run_test(installation, directory):
    previous = get_previous_installation()
    cluster = Cluster(installation, directory + "/cluster", BASE_PORT).create_cluster(8, previous)
    # The first release computes for some milliseconds in each step, which lengthens the rollback's preparation.
    cluster.run_checked("deploy", build_jar(previous, directory, "first", SOURCE % 10_000_000), installation=previous)
    cluster.run_checked(
        "deploy", build_jar(previous, directory, "second", SOURCE % 1), "--takeover", installation=previous
    )
    cluster.run_checked("finalize", "counter", installation=previous)
    for index in range(600):
        cluster.call_checked(
            "/v1/workflows/counter/%d/signals" % (index % 200),
            {"requestId": "r%d" % index, "type": "Add", "schemaVersion": 1, "data": {"amount": 2}},
        )
    leader = find_metadata_leader(cluster)
    for index in range(3) if IS_CONTROL else [leader]:
        cluster.replace_build(index, installation)
    wait_until(
        lambda: find_metadata_leader(cluster) == leader and cluster.call_checked("/v1/cluster")["balanced"],
        120,
        "the return of the metadata leadership",
    )

    rollback = cluster.start_command("rollback", "counter")
    wait_until(
        lambda: rollback.poll() is not None
        or "ROLLOUT_PREPARING" in json.dumps(cluster.call_checked("/v1/applications")),
        60,
        "a preparing rollback",
    )
    if rollback.poll() is not None:
        output = rollback.communicate()[0]
        if "CONFLICT" in output:
            return "a refusal up front or a rollback", "a refusal up front or a rollback"
        raise RuntimeError("Expected a rollback in progress, found that it has ended: " + output)
    cluster.kill_node(leader)
    output = rollback.communicate(timeout=200)[0]
    log_message(" ".join(output.split())[-400:])
    template = "exit status %d, generation %d"
    return template % (0, 4), template % (
        rollback.returncode,
        cluster.call_checked("/v1/applications")["applications"][0]["deployment"]["generation"],
    )


run_case(run_test)
