#!/usr/bin/env python3
"""A scheduled start that is stuck in JDK code must cost at most one restart of the worker.

CONTROL=1 matches a short text, which ends at once.
"""

import os
import shutil
import sys

sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from jobs import *

SOURCE = """
record Match(int length) {}

@Workflow(application = "job", type = "matcher", version = %d, startsOn = Match.class)
class Matcher implements Logic<State, Match> {
  public State createInitialState() { return new State(); }

  public State applyEvent(State state, Match match, Context context) {
    state.label = "" + "a".repeat(match.length()).matches("%s");
    return state;
  }
}
"""


def run_test(installation, work_directory):
    cluster = JobCluster(installation, work_directory + "/cluster", BASE_PORT, 1)
    cluster.node_arguments = ["--step-timeout-ms", "1000"]
    cluster.create_cluster(1).deploy_jobs(SOURCE % (1, "a*"))
    event = '{"length": %d}' % (1 if IS_CONTROL else 100)
    cluster.run_checked("schedule", "create", "matcher", "daily", "Match", event, "--every", "24h", "--paused")
    # The creation executes the start, so only a later version can be stuck.
    shutil.rmtree(cluster.directory + "/build-job")
    cluster.deploy_jobs(SOURCE % (2, "(.*a){50}b"))
    initial_pids = set(cluster.list_node_pids(0))
    cluster.call_checked("/v1/schedules/matcher/daily/trigger", {"timeMs": int(time.time() * 1000)})
    new_pids = set()

    def count_restarts():
        new_pids.update(set(cluster.list_node_pids(0)) - initial_pids)
        return len(new_pids)

    poll_until(lambda: count_restarts() > 1, 90)
    log_message(cluster.call_api("/v1/schedules/matcher/daily"))
    return count_restarts() <= 1, "at most 1 restart", "%d restarts" % count_restarts()


run_case(run_test)
