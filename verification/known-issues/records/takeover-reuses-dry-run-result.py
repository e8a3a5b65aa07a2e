#!/usr/bin/env python3
"""A takeover that has the requestId of an earlier dry run replays nothing: it gets the cached result of the dry run.

MODE=history (default): the same JAR; a record that it cannot replay is stored between the dry run and the takeover.
MODE=release: the dry run checks a compatible JAR, and the takeover deploys an incompatible one.
MODE=refusal: the dry run refuses an incompatible JAR, and the takeover deploys the corrected one.
CONTROL=1 gives the takeover its own requestId.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from cluster import *

SOURCE = """
import io.pinlog.sdk.*;
record Deposit(long cents) {}
record Balance(long cents) {}
@Workflow(type = "wallet", version = 1, startsOn = Deposit.class)
class Wallet implements Logic<Balance, Deposit> {
  public Balance createInitialState() { return new Balance(0); }
  public Balance applyEvent(Balance balance, Deposit deposit, Context context) {
    Balance next = new Balance(EXPRESSION);
    context.emitEvent(next);
    return next;
  }
}
"""
MODE = os.environ.get("MODE", "history")


def reproduce(product_directory, directory, base_port, is_control):
    original, compatible, incompatible = [
        build_jar(product_directory, directory, name, SOURCE.replace("EXPRESSION", expression))
        for name, expression in [
            ("original", "balance.cents() + deposit.cents()"),
            ("compatible", "deposit.cents() + balance.cents()"),
            ("incompatible", "balance.cents() + Math.min(deposit.cents(), 100)"),
        ]
    ]
    cluster = start_cluster(product_directory, directory, base_port, 3)
    deploy_checked(cluster, original)
    send_checked(cluster, "wallet/a", "1", "Deposit", cents=50 if MODE == "history" else 500)
    status, response = deploy_jar(
        cluster, compatible if MODE == "release" else incompatible, "takeover&dryRun&requestId=build-7"
    )
    log_message("Dry run:", status, response.get("phase") or response["message"])
    assert (status == 200) == (MODE != "refusal"), "Unexpected status %d of the dry run: %s" % (status, response)
    send_checked(cluster, "wallet/a", "2", "Deposit", cents=500)
    status, response = deploy_jar(
        cluster,
        compatible if MODE == "refusal" else incompatible,
        "takeover&requestId=" + ("build-8" if is_control else "build-7"),
    )
    log_message("Takeover:", status, response.get("phase") or response["message"])
    exit_code, output = cluster.run_command("replay")
    found = "status %d %s; `pinlog replay` then exits with %d" % (
        status,
        response.get("phase") or response["code"],
        exit_code,
    )
    if MODE == "refusal":
        return (
            "the compatible release takes over, or the reused requestId gets CONFLICT",
            found,
            status == 200 or response["code"] == "CONFLICT",
        )
    return (
        "the takeover is refused, because the release does not replay wallet/a",
        found,
        status != 200 and exit_code == 0,
    )


run_reproduction(reproduce)
