#!/usr/bin/env python3
"""While `release retire` verifies histories, a deploy is refused with "abort it with `pinlog rollback`".
That command also undoes the last deploy, which has nothing to do with the retirement.

CONTROL=1 runs a takeover instead of the retirement, and the same command only aborts it.
A refusal that does not recommend the rollback is accepted.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from wallets import *
import hashlib

# A credit takes about 0.2 s to execute or replay, which stands in for a large set of histories.
SLOW_CREDIT = (
    "long hash = %d; for (long index = 0; index < credit.cents(); index++) hash = hash * 31 + index %% 7;"
    " if (hash == 42) return wallet;"
)
CREDIT_CENTS = 40_000_000


def get_application(cluster):
    return cluster.call_checked("/v1/applications")["applications"][0]


def reproduce():
    jars = [build_release("release-%d" % seed, VERSION=2, ON_CREDIT=SLOW_CREDIT % seed) for seed in range(3)]
    next_jar = build_release("next", VERSION=3)
    cluster = start_application()
    cluster.run_checked("deploy", jars[0])
    cluster.run_checked("deploy", jars[1], "--takeover")
    cluster.run_checked("finalize", "wallet")
    cluster.run_checked("rollback", "wallet")
    deadline = get_time() + 20
    stream_count = 0
    while get_time() < deadline:
        cluster.send_signal("wallet/%d" % stream_count, "Open", owner="owner")
        cluster.send_signal("wallet/%d" % stream_count, "Credit", cents=CREDIT_CENTS)
        stream_count += 1
    with open(jars[1], "rb") as file:
        withdrawn_release = hashlib.sha256(file.read()).hexdigest()
    cluster.start_command(
        *(("deploy", jars[2], "--takeover") if IS_CONTROL else ("release", "retire", withdrawn_release))
    )
    wait_until(lambda: get_application(cluster).get("rollout"), 60, "a rollout in progress", 0.05)
    with open(next_jar, "rb") as file:
        status, refusal = cluster.call_api("/v1/deployments", file.read())
    log_message("Deploy:", status, refusal)
    assert refusal.get("code") == "CONFLICT", "Expected CONFLICT from the deploy, found %s" % refusal
    expected = "new workflows still start on logic version 2"
    if "abort it with `pinlog rollback`" not in refusal["message"]:
        return True, expected, "a refusal that does not recommend the rollback"
    assert get_application(cluster).get("rollout"), "Expected a rollout in progress before the rollback, found none"
    cluster.call_checked("/v1/applications/wallet/rollback", {})
    logic_version = cluster.send_signal("wallet/new", "Open", owner="owner")["logicVersion"]
    log_message(cluster.run_checked("release", "history", "wallet"))
    return logic_version == 2, expected, "logic version %d" % logic_version


run_reproduction(reproduce)
