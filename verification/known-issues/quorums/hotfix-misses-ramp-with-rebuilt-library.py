#!/usr/bin/env python3
"""Version 2 ramps with the handler of version 1, and a rebuilt nested library whose entries differ only in their
timestamps. A hotfix of the handler does not reach the workflows of version 2.

MODE=added keeps that library's bytes, and adds one that no code uses. CONTROL=1 keeps the libraries of version 1.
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
record Pay() {}
record State(long cents, int version) {}
@Effect(type = "account", name = "pay")
class PayHandler implements EffectHandler<Pay, Event> {
  public Event runEffect(Pay pay, EffectContext context) { return new Paid(%(cents)d); }
  public Event createFailureEvent(Pay pay, String message) { return new Paid(-1); }
}
@Workflow(type = "account", version = %(version)d, startsOn = Open.class)
class AccountLogic implements Logic<State, Event> {
  public State createInitialState() { return new State(0, %(version)d); }
  public State applyEvent(State state, Event event, Context context) {
    if (event instanceof Paid paid) return new State(paid.cents(), state.version());
    context.scheduleEffect("pay", new Pay());
    return new State(0, state.version());
  }
}"""


def repack_library(library_path, year):
    output_path = "%s/library-%d.jar" % (WORK_DIRECTORY, year)
    with zipfile.ZipFile(library_path) as library, zipfile.ZipFile(output_path, "w") as output:
        for entry_name in library.namelist():
            output.writestr(zipfile.ZipInfo(entry_name, (year, 1, 1, 0, 0, 0)), library.read(entry_name))
    return output_path


def reproduce():
    library_path = build_library("rates", LIBRARY % 10)
    libraries = {LIBRARY_NAME: repack_library(library_path, 2020)}
    if IS_CONTROL:
        ramped_libraries = libraries
    elif os.environ.get("MODE") == "added":
        ramped_libraries = libraries | {"labels.jar": build_jar("labels", "class Labels {}")}
    else:
        ramped_libraries = {LIBRARY_NAME: repack_library(library_path, 2021)}
    cluster = Cluster(1).start_cluster(1)

    def deploy_release(name, version, cents, paths_by_name, *options):
        release_path = build_jar(name, SOURCE % dict(version=version, cents=cents))
        with zipfile.ZipFile(release_path, "a") as release:
            for library_name, path in paths_by_name.items():
                release.write(path, "lib/" + library_name)
        log_message(cluster.run_checked("deploy", release_path, *options))

    def run_effect(stream_id):
        cluster.send_signal(stream_id, "Open")
        wait_until(lambda: cluster.query_workflow(stream_id)["state"]["cents"], 60, "a result")
        return cluster.query_workflow(stream_id)["state"]

    deploy_release("first", 1, 50, libraries)
    deploy_release("ramped", 2, 50, ramped_libraries, "--ramp", 90)
    stream_ids = ("account/%d" % index for index in range(20))
    stream_id = next(key for key in stream_ids if run_effect(key)["version"] == 2)
    deploy_release("hotfix", 1, 500, libraries)
    cents = run_effect(stream_id)["cents"]
    return cents == 500, "500 cents", cents


run_reproduction(reproduce)
