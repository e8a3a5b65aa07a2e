#!/usr/bin/env python3
"""Remote effects are offered oldest first within a partition (RFX4).

One partition has 400 effects that wait for a poll, scheduled one after the other. No fault.
CASE=parking (default): `rollback --park`, and the same JAR again. CASE=ramp: a ramp at 0% of a version whose handler is local.
CONTROL=1 has no rollout.
"""

import os
import sys

sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from fixture import *

CASE, EFFECT_COUNT = "control" if IS_CONTROL else os.environ.get("CASE", "parking"), 400
SOURCE = """
sealed interface Event {}
record Declare(int number) implements Event {}
@Internal record Cleared() implements Event {}
record Declaration(int number) {}
record Leg(int number) {}
@Workflow(type = "leg", version = %d, startsOn = Declare.class)
class LegLogic implements Logic<Leg, Event> {
  public Leg applyEvent(Leg leg, Event event, Context context) {
    if (!(event instanceof Declare declare)) return leg;
    context.scheduleEffect("customs", new Declaration(declare.number()));
    return new Leg(declare.number());
  }
}
@Effect(type = "leg", name = "customs", timeoutMs = 600000)
class Customs implements %s<Declaration, Cleared> {
  %s
  public Cleared createFailureEvent(Declaration request, String message) { return new Cleared(); }
}
"""


def test_order(installation, directory):
    jars = build_jars(
        installation,
        directory,
        {
            "v1": SOURCE % (1, "RemoteEffectHandler", ""),
            "v2": SOURCE % (2, "RemoteEffectHandler", ""),
            "v3": SOURCE
            % (
                3,
                "EffectHandler",
                "public Cleared runEffect(Declaration request, EffectContext context) { return new Cleared(); }",
            ),
        },
    )
    cluster = Cluster(installation, directory + "/cluster").create_cluster()
    cluster.run_checked("deploy", jars["v1"])
    cluster.run_checked("deploy", jars["v2"])
    for number in range(EFFECT_COUNT):
        cluster.send_checked("leg/%d" % number, "Declare", {"number": number})
        time.sleep(0.02)
    if CASE == "parking":
        cluster.run_checked("rollback", "leg", "--park")
        cluster.run_checked("deploy", jars["v2"])
    elif CASE == "ramp":
        cluster.run_checked("deploy", jars["v3"], "--ramp", "0")
    time.sleep(8)
    numbers = []
    while len(numbers) < EFFECT_COUNT:
        numbers.append(cluster.call_checked("/v1/effects/leg/customs/poll", {})["effects"][0]["data"]["number"])
    displacement = max(abs(index - number) for index, number in enumerate(numbers))
    return (
        displacement <= 10,
        "the order of scheduling",
        "%s...; one effect moved by %d of %d positions" % (numbers[:10], displacement, EFFECT_COUNT),
    )


run_case(test_order)
