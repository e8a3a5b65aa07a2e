#!/usr/bin/env python3
"""Version 2 ramps a fix of a nested library that its handler calls. A hotfix of
version 1 only adds an enum constant. The workflows of version 2 then run the faulty library again.

CONTROL=1 omits the constant.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../suppliers/lib"))
from accounts import *

SOURCE = """
import io.pinlog.sdk.*;
sealed interface Event {}
record Open() implements Event {}
@Internal record Paid(long cents) implements Event {}
enum Currency { %(currencies)s }
record Pay() {}
record State(long cents) {}
@Effect(type = "account", name = "pay")
class PayHandler implements EffectHandler<Pay, Event> {
  public Event runEffect(Pay pay, EffectContext context) {
    return new Paid(Rates.scaleAmount(5));
  }
  public Event createFailureEvent(Pay pay, String message) { return new Paid(-Currency.EUR.name().length()); }
}
@Workflow(type = "account", version = %(version)d, startsOn = Open.class)
class AccountLogic implements Logic<State, Event> {
  public State createInitialState() { return new State(0); }
  public State applyEvent(State state, Event event, Context context) {
    if (event instanceof Paid paid) return new State(paid.cents());
    context.scheduleEffect("pay", new Pay());
    return new State(0);
  }
}
class BuildInfo { static final String NAME = "%(name)s"; }"""


def reproduce():
    # The hotfix must contain the same library bytes as the first release.
    library_paths = {factor: build_library("rates%d" % factor, LIBRARY % factor) for factor in (10, 100)}
    cluster = Cluster(1).start_cluster(1)

    def deploy_release(name, version, factor, *options, currencies="EUR"):
        source = SOURCE % dict(name=name, version=version, currencies=currencies)
        flat_path = build_jar(name + "-flat", source + "class Rates { %s }" % (LIBRARY % factor))
        release_path = os.path.join(WORK_DIRECTORY, name + ".jar")
        with zipfile.ZipFile(flat_path) as flat, zipfile.ZipFile(release_path, "w") as release:
            for entry_name in flat.namelist():
                if entry_name != "Rates.class":
                    release.writestr(entry_name, flat.read(entry_name))
            release.write(library_paths[factor], "lib/" + LIBRARY_NAME)
        log_message(cluster.run_checked("deploy", release_path, *options))

    def run_effect(stream_id):
        cluster.send_signal(stream_id, "Open")
        wait_until(lambda: cluster.query_workflow(stream_id)["state"]["cents"], 60, "a result")
        return cluster.query_workflow(stream_id)["state"]["cents"]

    deploy_release("first", 1, 10)
    deploy_release("ramped", 2, 100, "--ramp", 90)
    stream_ids = ("account/%d" % index for index in range(20))
    stream_id = next(key for key in stream_ids if run_effect(key) == 500)
    deploy_release("hotfix", 1, 10, currencies="EUR" if IS_CONTROL else "EUR, USD")
    cents = run_effect(stream_id)
    return cents == 500, "500 cents", cents


run_reproduction(reproduce)
