#!/usr/bin/env python3
"""After the upgrade, a deploy brings back a handler that a later deploy had fixed, without --bind.

On 0.3.0, a deploy fixes a handler, and eight further deploys change only the projector. After
finalize-upgrade, a branch from before the fix is deployed as the next logic version.
CONTROL=1 runs the same deploys on 0.4.0. LATER_DEPLOY_COUNT=6 passes too.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from variants import *

LATER_DEPLOY_COUNT = int(os.environ.get("LATER_DEPLOY_COUNT", 8))
DEFECTIVE_HANDLER, FIXED_HANDLER = 1, 2


def test_stale_branch(cluster):
    cluster.start_cluster(1, 1, cluster.installation if IS_CONTROL else get_previous_installation())
    variants = Variants(cluster)
    cluster.call_checked("/v1/deployments", variants.build_jar(1, 1, 1, DEFECTIVE_HANDLER, 1, 1))
    stream_id = start_stream(cluster, "type001", 1)
    for projector in range(1, LATER_DEPLOY_COUNT + 2):
        cluster.call_checked("/v1/deployments", variants.build_jar(1, 1, 1, FIXED_HANDLER, 1, projector))
    if not IS_CONTROL:
        cluster.replace_builds(cluster.installation)
        cluster.run_checked("cluster", "finalize-upgrade")
        wait_until(lambda: "bindingTable" in str(cluster.call_api("/v1/applications")), 30, "a binding table")
    log_message("Before the deploy:", probe_stream(cluster, stream_id))
    exit_status, _ = cluster.run_command(
        "deploy", write_jar(cluster, variants.build_jar(1, 2, 1, DEFECTIVE_HANDLER, 1, projector))
    )
    handler = probe_stream(cluster, stream_id)[2]
    return (
        handler == "handler002",
        "a refusal, and the fixed handler002",
        "exit status %d, and %s" % (exit_status, handler),
    )


run_test(test_stale_branch)
