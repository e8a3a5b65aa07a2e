#!/usr/bin/env python3
"""Runs the same random rollouts on PREVIOUS_INSTALLATION and on an unfinalized upgrade, which then returns to it.

It probes the handler, upcaster and projector of each stream. A MISMATCH line is a result after the return that neither
build gives alone. Variables: SEED, APPLICATION_COUNT.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../leads/lib"))
from fixture import *
import random, zipfile

COMMON_SOURCE = """
sealed interface Event {}
@Schema(name = "Open", version = 2) record Open(String upcaster) implements Event {}
@Internal record Paid(String handler) implements Event {}
record Pay() {}
record State(String upcaster, String handler) {}
record Row(String projector) {}
sealed interface Output {}
@Projection(type = "TYPE", name = "TYPE", version = PROJECTION_VERSION)
class Rows1 implements Projector<Output, Row> {
  public void applyEvent(Output output, RecordInfo record, Rows<Row> rows) { rows.mergeRow(record.streamId(), new Row("NAME")); }
  public Row mergeRows(Row left, Row right) { return new Row(left.projector() + " " + right.projector()); }
}
"""
LOGIC_SOURCE = """
record EmittedVERSION() implements Output {}
@Workflow(type = "TYPE", version = VERSION, startsOn = Open.class)
class LogicVERSION implements Logic<State, Event> {
  UPCASTER
  public State createInitialState() { return new State("", ""); }
  public State applyEvent(State state, Event event, Context context) {
    if ("NAME".isEmpty()) return state;
    if (event instanceof Paid paid) return new State(state.upcaster(), paid.handler());
    context.emitEvent(new EmittedVERSION());
    EFFECT
    return new State(((Open) event).upcaster(), "none");
  }
}
"""
EFFECT_SOURCE = 'context.scheduleEffect("pay", new Pay()); if (true) return new State(((Open) event).upcaster(), "");'
UPCASTER_SOURCE = """@Schema(name = "Open", version = 1) record OldOpen() {}
  @Upcaster static Open upcastOpen(OldOpen old) { return new Open("vVERSION"); }"""
HANDLER_SOURCE = """
@Effect(type = "TYPE", name = "pay")
class PayHandler implements EffectHandler<Pay, Paid> {
  public Paid runEffect(Pay pay, EffectContext context) { return new Paid("NAME"); }
  public Paid createFailureEvent(Pay pay, String message) { return new Paid("failure"); }
}
"""
COMPILER_SOURCE = """class Compile { public static void main(String[] arguments) {
  for (int index = 1; index < arguments.length; index++)
    if (javax.tools.ToolProvider.getSystemJavaCompiler().run(null, null, null, "-proc:none", "-cp", arguments[0], arguments[index]) != 0) System.exit(1);
} }"""


def plan_rollouts(generator, stream_type, directory):
    """Writes the sources of the JARs, and returns each rollout's description and command."""
    rollouts, version, projection_version, features = [], 0, 1, {}
    for index in range(generator.randint(4, 6)):
        kind = generator.choice(["new", "new", "ramp", "ramp", "takeover", "rollback", "rollback"]) if index else "new"
        if kind == "rollback" and index > 1:
            options = generator.choice([[], [], ["--park"], ["--to", generator.randint(1, index - 1)]])
            rollouts.append(("rollback %s" % options, ["rollback", stream_type, *options]))
            continue
        version += kind != "takeover"
        own_version = generator.randint(1, version) if kind == "takeover" else version
        has_effect, has_upcaster = features.setdefault(own_version, [generator.random() < 0.6 for _ in range(2)])
        projection_version += generator.random() < 0.12
        source = COMMON_SOURCE.replace("PROJECTION_VERSION", str(projection_version)) + LOGIC_SOURCE
        source = source.replace("UPCASTER", UPCASTER_SOURCE * has_upcaster).replace(
            "EFFECT", EFFECT_SOURCE * has_effect
        )
        source = (source + HANDLER_SOURCE * has_effect).replace("VERSION", str(own_version))
        path = "%s/sources/%s-j%d" % (directory, stream_type, index)
        os.makedirs(path)
        with open(path + "/Source.java", "w") as file:
            file.write(JAVA_IMPORTS + source.replace("TYPE", stream_type).replace("NAME", "j%d" % index))
        options = {"ramp": ["--ramp", generator.choice([0, 50, 50])], "takeover": ["--takeover"]}.get(kind, [])
        values = (index, own_version, has_effect, has_upcaster, projection_version, options)
        rollouts.append(
            ("j%d v%d effect=%d upcaster=%d projection=%d %s" % values, ["deploy", path + ".jar", *options])
        )
    return rollouts


def build_jars(installation, directory):
    with open(directory + "/Compile.java", "w") as file:
        file.write(COMPILER_SOURCE)
    sources, sdk_path = glob.glob(directory + "/sources/*/Source.java"), glob.glob(installation + "/lib/*sdk*.jar")[0]
    java_command = [JAVA_HOME + "/bin/java", "-Xmx512m", "-XX:TieredStopAtLevel=1", directory + "/Compile.java"]
    subprocess.run([*java_command, sdk_path, *sources], check=True)
    for path in map(os.path.dirname, sources):
        with zipfile.ZipFile(path + ".jar", "w") as jar:
            for class_path in glob.glob(path + "/*.class"):
                jar.write(class_path, os.path.basename(class_path))


def run_rollouts(cluster, plans, selection, installation):
    statuses = {}
    for stream_type, rollouts in plans.items():
        for index, (_, command) in list(enumerate(rollouts))[selection]:
            status = cluster.run_command(*command, installation=installation, timeout_seconds=90)[0]
            statuses.setdefault(stream_type, []).append(status)
            for number in range(3 if 50 in command else 1):
                cluster.send_signal("%s/%d-%d" % (stream_type, index, number), "start", "Open", {"upcaster": ""}, 2)
    return statuses


def probe_streams(cluster, plans, request_id):
    def read_rows():
        rows = {}
        for name in plans:
            path = "/v1/projections/%s/rows" % name
            poll_until(lambda: cluster.call_api(path, timeout_seconds=1).get("lagMs") == 0, 4)
            page = cluster.call_api(path, timeout_seconds=1)
            rows.update((row["key"], row["value"]["projector"]) for row in page.get("rows", []))
        return rows

    rows_before, results = read_rows(), {}
    stream_ids = sorted(head["streamId"] for head in cluster.list_heads())
    for stream_id in stream_ids:
        for schema_version, data in ((1, {}), (2, {"upcaster": "refused"})):
            body = {"requestId": request_id, "type": "Open", "schemaVersion": schema_version, "data": data}
            response = cluster.call_api("/v1/workflows/%s/signals" % stream_id, body, timeout_seconds=1)
            results[stream_id, "signal"] = response.get("code")
            if "code" not in response:
                break
    for stream_id in stream_ids:
        read_state = lambda: cluster.call_api("/v1/workflows/" + stream_id, timeout_seconds=1).get("state", {})
        poll_until(lambda: read_state().get("handler") != "", 30)
        results.update(((stream_id, key), read_state().get(key)) for key in ("handler", "upcaster"))
    rows = read_rows()
    for stream_id in stream_ids:
        results[stream_id, "projector"] = rows.get(stream_id, "").removeprefix(rows_before.get(stream_id, "")).strip()
    return results


def run_test(installation, directory):
    previous, generator = get_previous_installation(), random.Random(os.environ.get("SEED", "1"))
    names = ["type%d" % index for index in range(int(os.environ.get("APPLICATION_COUNT", 12)))]
    plans = {name: plan_rollouts(generator, name, directory) for name in names}
    build_jars(previous, directory)
    baseline = Cluster(previous, directory + "/baseline", BASE_PORT, 1).create_cluster(1)
    baseline_statuses = run_rollouts(baseline, plans, slice(0, -1), previous)
    baseline_results = probe_streams(baseline, plans, "first")
    baseline_last_statuses = run_rollouts(baseline, plans, slice(-1, None), previous)
    baseline.kill_nodes()
    cluster = Cluster(previous, directory + "/upgraded", BASE_PORT + 1, 1).create_cluster(1)
    cluster.replace_build(0, installation)
    statuses = run_rollouts(cluster, plans, slice(0, -1), installation)
    upgraded_results = probe_streams(cluster, plans, "first")
    cluster.replace_build(0, previous)
    mismatched_names, results = set(), probe_streams(cluster, plans, "second")
    for key, result in results.items():
        if result not in (baseline_results.get(key), upgraded_results.get(key)):
            mismatched_names.add(key[0].split("/")[0])
            log_message("MISMATCH", key, baseline_results.get(key), upgraded_results.get(key), "returned:", result)
    last_statuses = run_rollouts(cluster, plans, slice(-1, None), previous)
    mismatched_names.update(name for name in names if last_statuses[name] != baseline_last_statuses[name])
    for name in sorted(mismatched_names):
        log_message("PLAN", name, [description for description, _ in plans[name]])
        log_message("PLAN", baseline_statuses[name], baseline_last_statuses[name], statuses[name], last_statuses[name])
    log_message("CHECK", len(results), "results,", len(set(results.values())), "distinct")
    return not mismatched_names, [], sorted(mismatched_names)


run_case(run_test)
