#!/usr/bin/env python3
"""Prints the results of routine retirements, for a comparison of two builds. MODE lists the scenarios to run."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../checkpoints/lib"))
from payments import *

LOGIC = """
import io.pinlog.sdk.*;
sealed interface Event {}
record Pay(String suffix) implements Event {}
@Internal record Charged(long cents) implements Event {}
record Request() {}
record Total(long cents) {}
@Workflow(type = "TYPE", version = %d, startsOn = Pay.class)
class AccountLogic implements Logic<Total, Event> {
  public Total createInitialState() { return new Total(0); }
  public Total applyEvent(Total total, Event event, Context context) {
    if (event instanceof Charged charged) return new Total(charged.cents());
    %s;
    return new Total(0);
  }
}"""
HANDLER = """
@Effect(type = "TYPE", name = "%(name)s")
class Handler_%(name)s implements EffectHandler<Request, Charged> {
  public Charged runEffect(Request request, EffectContext context) { return new Charged(%(cents)d); }
  public Charged createFailureEvent(Request request, String message) { return new Charged(-1); }
}"""
STATEMENTS = {
    "computed": 'context.scheduleEffect("%s" + ((Pay) event).suffix(), new Request())',
}


def run_scenario(cluster, scenario):
    def deploy_release(name, version, effect_name, cents, *options):
        statement = STATEMENTS.get(scenario, 'context.scheduleEffect("%s", new Request())') % effect_name
        source = LOGIC % (version, statement) + HANDLER % {"name": effect_name, "cents": cents}
        jar = build_jar(scenario + name, source.replace("TYPE", scenario))
        cluster.run_checked("deploy", jar, *options)
        return jar

    def run_effect():
        cluster.send_signal(scenario + "/a", "Pay", suffix="")
        return poll_until(lambda: cluster.query_workflow(scenario + "/a")["state"]["cents"], 20)

    retired_jar = deploy_release("first", 1, "charge", 1)
    if scenario in ("renamed", "computed"):
        deploy_release("second", 2, "debit", 2)
    elif scenario == "withdrawn":
        run_effect()
        retired_jar = deploy_release("second", 2, "debit", 2)
        cluster.run_checked("rollback", scenario)
    elif scenario == "paused":
        run_effect()
        retired_jar = deploy_release("second", 2, "charge", 2, "--ramp", 10)
        cluster.run_checked("deploy", retired_jar, "--ramp", 0)
    elif scenario == "replaced":
        run_effect()
        retired_jar = deploy_release("second", 2, "charge", 2, "--ramp", 10)
        deploy_release("third", 3, "charge", 3, "--ramp", 10)
    result_before = run_effect()
    outcome = cluster.run_command("release", "retire", compute_release_hash(retired_jar))
    log_message(scenario, result_before, outcome, run_effect())
    return outcome[0]


def reproduce():
    cluster = Cluster(1).start_cluster(1)
    scenarios = (MODE or "renamed,withdrawn,replaced").split(",")
    exit_codes = [run_scenario(cluster, scenario) for scenario in scenarios]
    return not any(exit_codes), [0] * len(scenarios), exit_codes


run_reproduction(reproduce)
