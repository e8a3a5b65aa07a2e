#!/usr/bin/env python3
"""The nodes change builds while 0.3.0 prepares a takeover, verifies a finalization or replays for a rollback."""
import os, sys

sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/../lib")
from marked import *

SLOW_LOOP = "if (add.amount() == 7) { long x = 1; for (long i = 0; i < 60_000_000L; i++) x = x * 31 + i; if (x == 42) return state; }\n"


def test_upgrade(installation, directory):
    old = PREVIOUS_INSTALLATION
    cluster = Cluster(installation, directory, BASE_PORT, 1).create_cluster(2, old)
    applications = {name: Application(cluster, name) for name in ("takeover", "finalize", "rollback")}
    for name, application in applications.items():
        for label, options in (("A", {}), ("T", dict(h="h1", p="p1", refactoring=1))):
            source = create_source(name, 1, **options)
            if (label == "A") == (name == "rollback"):
                source = source.replace(
                    "return new State(state.total() +", SLOW_LOOP + "return new State(state.total() +"
                )
            application.jars[label], application.versions[label] = build_jar(old, directory, name + label, source), 1
        application.deploy_release("A", installation=old)
        if name != "takeover":
            application.deploy_release("T", "--takeover", installation=old)
        if name == "rollback":
            application.run_checked("finalize", name, installation=old)
        for index in range(120):
            application.send_signal("%s/slow%d" % (name, index % 10), "Add", {"amount": 7})
    commands = [
        cluster.start_command(*words, installation=old)
        for words in (
            ("deploy", applications["takeover"].jars["T"], "--takeover"),
            ("finalize", "finalize"),
            ("rollback", "rollback"),
        )
    ]
    list_phases = lambda: re.findall(
        r"ROLLOUT_\w+|PREPARING|VERIFYING|HANDING_OFF", json.dumps(cluster.call_api("/v1/applications"))
    )
    wait_until(lambda: len(list_phases()) == 3, 20, "three rollouts")
    cluster.kill_node(0)
    cluster.start_node(0, installation)
    wait_until(lambda: send_request(cluster.ports[0], "/health/ready")[0] == 200, 150, "a ready node")
    log_message(list_phases())
    if not os.environ.get("FINALIZE_AT_ONCE"):
        wait_until(lambda: not list_phases(), 120, "the end of the rollouts")
    cluster.run_checked("cluster", "finalize-upgrade")
    wait_until(lambda: not list_phases(), 120, "the end of the rollouts")
    for command in commands:
        log_message(command.communicate(timeout=90)[0][-400:], command.returncode)
    time.sleep(12)
    found = {name: application.probe_all()[1] for name, application in applications.items()}
    for name in ("takeover", "finalize"):
        applications[name].run_command("rollback", name)
        found[name + " rolled back"] = applications[name].probe_all()[1]
    first, second = "A h0 UNKNOWN_VERSION p0", "T h1 UNKNOWN_VERSION p1"
    return {
        "takeover": first if commands[0].returncode else second,
        "finalize": second,
        "rollback": second if commands[2].returncode else first,
        "takeover rolled back": first,
        "finalize rolled back": first,
    }, found


run_case(test_upgrade)
