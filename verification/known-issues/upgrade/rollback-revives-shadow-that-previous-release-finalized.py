#!/usr/bin/env python3
"""After the upgrade, a rollback restores a shadow that 0.3.0 had finalized, and a closed workflow gets that release's wrong result.

On 0.3.0: a takeover fixes the fee of claims. A takeover of shipments follows, which finalizes the first. A claim completes with the
fixed fee. Then both takeovers are rolled back. After finalize-upgrade, `rollback --to 3` restores them.
CONTROL=1 stays on 0.3.0. EXPLICIT=1 finalizes the first takeover with `pinlog finalize`, and passes too.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from fixture import *

SOURCE = """
record Settle(long cents) {}
record Result(long feeCents) {}
@Workflow(application = "freight", type = "claim", version = 1, startsOn = Settle.class)
class ClaimLogic implements Logic<Result, Settle> {
  public Result createInitialState() { return new Result(0); }
  public Result applyEvent(Result result, Settle settle, Context context) { return context.completeWorkflow(new Result(%s)); }
}
@Workflow(application = "freight", type = "shipment", version = 1, startsOn = Settle.class)
class ShipmentLogic implements Logic<Result, Settle> {
  public Result createInitialState() { return new Result(0); }
  public Result applyEvent(Result result, Settle settle, Context context) { return new Result(%s); }
}"""
APPLICATION = "freight"
DEFECTIVE_FEE, FIXED_FEE = "(int) settle.cents() / 100", "settle.cents() / 100"


def test_result(cluster):
    cluster.start_cluster(1, 1, get_previous_installation())

    def deploy_fees(claim_fee, shipment_fee, *options):
        cluster.deploy_source(SOURCE % (claim_fee, shipment_fee), *options)

    deploy_fees(DEFECTIVE_FEE, DEFECTIVE_FEE)
    deploy_fees(FIXED_FEE, DEFECTIVE_FEE, "--takeover")
    if os.environ.get("EXPLICIT") == "1":
        cluster.run_checked("finalize", APPLICATION)
    deploy_fees(FIXED_FEE, FIXED_FEE, "--takeover")
    generation = len(cluster.call_checked("/v1/applications/%s/generations" % APPLICATION)["generations"])
    cluster.send_signal("claim/large", "Settle", cents=3_000_000_000)
    expected = cluster.get_workflow("claim/large")["state"]
    cluster.run_checked("rollback", APPLICATION, "--to", 1)
    if not IS_CONTROL:
        cluster.replace_builds(cluster.installation)
        cluster.run_checked("cluster", "finalize-upgrade")
    cluster.run_checked("rollback", APPLICATION, "--to", generation, output_limit=700)
    found = cluster.get_workflow("claim/large")["state"]
    cluster.run_command("finalize", APPLICATION)
    return found == expected, "the result of generation %d: %s" % (generation, expected), found


run_test(test_result)
