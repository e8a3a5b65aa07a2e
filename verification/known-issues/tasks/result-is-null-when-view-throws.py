#!/usr/bin/env python3
"""The result of a completed workflow whose createView throws is a success with a null state.

The same query of the open workflow fails with LOGIC_FAILED. With CONTROL=1, the view does not throw.
"""

import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from fixture import *

VIEW = """  public Object createView(State state) {
    if (state.label.equals("faulty")) throw new IllegalStateException("No view for the label faulty");
    return state;
  }
  public State createInitialState"""


def test_result(cluster):
    cluster.start_cluster()
    cluster.deploy_source(read_source("Job", {"  public State createInitialState": VIEW}))
    cluster.send_signal("job/a", "Start", label="sound" if IS_CONTROL else "faulty")
    cluster.send_signal("job/a", "Finish")
    result = cluster.call_api("/v1/workflows/job/a/result?waitMs=1000")
    exit_status, output = cluster.run_command("workflow", "result", "job/a")
    return (
        "code" in result or result["state"] is not None,
        "a state or an error",
        "status %s, state %s, and exit status %d of `workflow result`"
        % (result.get("status"), result.get("state"), exit_status),
    )


run_test(test_result)
