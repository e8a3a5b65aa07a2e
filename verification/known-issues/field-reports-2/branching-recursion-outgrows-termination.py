#!/usr/bin/env python3
"""Cancelling the root of a tree of TERMINATE children must stop the tree, although each child starts two more.

CONTROL=1 limits the tree to 5 levels.
"""

import os
import sys

sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from jobs import *

SOURCE = """
record Branch(String key, int depth) {}

@Workflow(application = "job", type = "tree", version = 1, startsOn = Branch.class)
class Tree implements Logic<State, Branch> {
  public State createInitialState() { return new State(); }

  public State applyEvent(State state, Branch branch, Context context) {
    for (int index = 0; index < 2 && branch.depth() > 0; index++) {
      String key = branch.key() + index;
      context.startChild("tree/" + key, new Branch(key, branch.depth() - 1), ParentClosePolicy.TERMINATE);
    }
    return state;
  }
}
"""


def run_test(installation, work_directory):
    cluster = JobCluster(installation, work_directory + "/cluster", BASE_PORT, 1).create_cluster(2).deploy_jobs(SOURCE)
    cluster.send_checked("tree/root", "start", "Branch", {"key": "root", "depth": 5 if IS_CONTROL else 100})
    time.sleep(1)
    cluster.call_checked("/v1/workflows/tree/root/cancel", {"requestId": "cancel"})
    open_counts = []
    for _ in range(3):
        time.sleep(4)
        open_counts.append(sum(head["status"] == "OPEN" for head in cluster.list_heads()))
    return open_counts[-1] == 0, "no open workflow", "open workflows every 4 s: %s" % open_counts


run_case(run_test)
