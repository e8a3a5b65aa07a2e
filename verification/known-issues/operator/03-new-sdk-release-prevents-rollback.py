#!/usr/bin/env python3
"""A release that uses the SDK of 0.2.0 is accepted before `finalize-upgrade`, and the return to 0.1.0 then fails.

Usage: SCRIPT INSTALLATION PREVIOUS_INSTALLATION (the unpacked release 0.1.0, also as an environment variable).
Every node is upgraded before the deploy, as CHANGELOG.md requires. CONTROL=1 omits the call of Context.logInfo.
"""
import os, sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from fixture import *

SOURCE = """
record Add(long amount) {}
record Counter(long total) {}
@Workflow(type = "counter", version = 1, startsOn = Add.class)
class CounterLogic implements Logic<Counter, Add> {
  public Counter createInitialState() { return new Counter(0); }
  public Counter applyEvent(Counter counter, Add add, Context context) {
    %s
    return new Counter(counter.total() + add.amount());
  }
}
""" % (
    "" if IS_CONTROL else 'context.logInfo("Adding");'
)
STREAM_IDS = ["counter/%d" % index for index in range(20)]


def run_test(installation, directory):
    previous = get_previous_installation()
    cluster = Cluster(installation, directory + "/cluster", BASE_PORT).create_cluster(4, previous)
    for index in range(3):
        cluster.replace_build(index, installation)
    exit_status, output = cluster.run_command("deploy", build_jar(installation, directory, "counter", SOURCE))
    if exit_status != 0:
        if "level" not in output and "finalize-upgrade" not in output:
            raise RuntimeError("deploy: expected success or a refusal that names the feature level, found " + output)
        return "a refusal or a rollback", "a refusal or a rollback"
    for stream_id in STREAM_IDS:
        cluster.call_checked(
            "/v1/workflows/%s/signals" % stream_id,
            {"requestId": "r1", "type": "Add", "schemaVersion": 1, "data": {"amount": 1}},
        )

    unready_count = 0
    for index in range(3):
        cluster.stop_node(index)
        cluster.start_node(index, previous)
        try:
            wait_until(lambda: send_request(cluster.ports[index], "/health/ready")[0] == 200, 60, "a ready node")
        except TimeoutError:
            unready_count += 1
            log_message("node %d on 0.1.0:" % index, send_request(cluster.ports[index], "/health/ready"))
            with open("%s/node%d.log" % (cluster.directory, index)) as log_file:
                log_message(*[line[:400] for line in log_file if "logInfo" in line][-1:])
            break
    responses = [cluster.send_signal(stream_id, "r2", "Add", {"amount": 1}) for stream_id in STREAM_IDS]
    failures = [response for response in responses if "code" in response]
    log_message(*failures[:1])
    template = "%d unready nodes on 0.1.0, %d failed signals"
    return template % (0, 0), template % (unready_count, len(failures))


run_case(run_test)
