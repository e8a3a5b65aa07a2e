#!/usr/bin/env python3
"""A deploy fails with "The rollout was aborted", although it has committed and its version gets every new workflow.

A shadow mismatch of an earlier takeover arrives while the deploy is handing off. CONTROL=1 sends the mismatching signal after the deploy.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from cluster import *

SOURCE = """
import io.pinlog.sdk.*;
record Deposit(long cents) {}
record Balance(long cents) {}
@Workflow(type = "wallet", version = VERSION, startsOn = Deposit.class)
class Wallet implements Logic<Balance, Deposit> {
  public Balance createInitialState() { return new Balance(0); }
  public Balance applyEvent(Balance balance, Deposit deposit, Context context) {
    Balance next = new Balance(balance.cents() + AMOUNT);
    context.emitEvent(next);
    return next;
  }
}
"""
MAX_ATTEMPT_COUNT = 20


def get_deployment(cluster):
    return cluster.call_api("/v1/applications")[1]["applications"][0]


def reproduce(product_directory, directory, base_port, is_control):
    def build_release(version, amount):
        return build_jar(
            product_directory,
            directory,
            "v%d-%d" % (version, len(amount)),
            SOURCE.replace("VERSION", str(version)).replace("AMOUNT", amount),
        )

    original, takeover = build_release(1, "deposit.cents()"), build_release(1, "Math.min(deposit.cents(), 100)")
    cluster = start_cluster(product_directory, directory, base_port, 3)
    deploy_checked(cluster, original)
    send_checked(cluster, "wallet/old", "start", "Deposit", cents=1)
    for version in range(2, 2 + MAX_ATTEMPT_COUNT):
        jar = build_release(version, "deposit.cents()")
        generation = deploy_checked(cluster, takeover, "takeover")["generation"]
        results = []
        deploy = threading.Thread(target=lambda: results.append(deploy_jar(cluster, jar)))
        deploy.start()
        if is_control:
            deploy.join()
        wait_until(
            lambda: "'generation': %d" % (generation + 1) in str(get_deployment(cluster)),
            30,
            "the commit of the deploy",
            0.002,
        )
        cluster.send_signal("wallet/old", "large-%d" % version, "Deposit", dict(cents=500))
        deploy.join()
        wait_until(lambda: "'generation': %d" % (generation + 2) in str(get_deployment(cluster)), 30, "the reversal")
        time.sleep(1)
        status, response = results[0]
        start_version = send_checked(cluster, "wallet/new-%d" % version, "start", "Deposit", cents=1)["logicVersion"]
        log_message(
            "Deploy of version",
            version,
            "->",
            status,
            response.get("message") or response["phase"],
            "; start version",
            start_version,
        )
        if (status == 200) != (start_version == version) or is_control:
            break
    return (
        "a deploy that reports an abort does not get new workflows",
        "status %d for version %d, and new workflows start on version %d" % (status, version, start_version),
        (status == 200) == (start_version == version),
    )


run_reproduction(reproduce)
