#!/usr/bin/env python3
"""Runs random deploys, ramps, takeovers, rollbacks and reversals, and checks which handler runs each effect.

Usage: random_handlers.py INSTALLATION. Settings: SECONDS_TO_RUN, SEED, ZERO_RAMP=1. It prints the shortest sequences of each kind of violation.
"""
import collections, io, itertools, os, random, sys, zipfile

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../records/lib"))
from cluster import *

SOURCE = """
import io.pinlog.sdk.*;
sealed interface Event {}
record Probe(boolean diverges) implements Event {}
@Internal record Paid(String handler) implements Event {}
record Pay() {}
record Diverged(String build) {}
record State(String handler) {}
@Workflow(type = "typeXXXXXX", version = %d, startsOn = Probe.class)
class ProbeLogic implements Logic<State, Event> {
  public State createInitialState() { return new State(""); }
  public State applyEvent(State state, Event event, Context context) {
    if (event instanceof Paid paid) return new State(paid.handler());
    if (((Probe) event).diverges()) context.emitEvent(new Diverged("buildX"));
    else context.scheduleEffect("pay", new Pay());
    return new State("");
  }
}
@Effect(type = "typeXXXXXX", name = "pay")
class PayHandler implements EffectHandler<Pay, Event> {
  public Event runEffect(Pay pay, EffectContext context) { return new Paid("handlerXX"); }
  public Event createFailureEvent(Pay pay, String message) { return new Paid("failure"); }
}
"""
RAMP_PERCENTS = [60, 60, 60, 0] if os.environ.get("ZERO_RAMP") == "1" else [60]


def run_sequence(cluster, directory, name, generator, violations, counts):
    probes, trace, counter, builds = {}, [], itertools.count(), {}

    def create_jar(version, build, handler):
        """handler is None for a JAR without the handler."""
        output = io.BytesIO()
        with zipfile.ZipFile(output, "w") as jar:
            for path in sorted(glob.glob("%s/build-v%d/classes/*" % (directory, version))):
                with open(path, "rb") as file:
                    data = file.read().replace(b"typeXXXXXX", name.encode())
                data = data.replace(b"buildX", b"build" + build.encode())
                if handler or "PayHandler" not in path:
                    data = data.replace(b"handlerXX", (handler or "handlerXX").encode())
                    jar.writestr(zipfile.ZipInfo(os.path.basename(path)), data)
        return output.getvalue()

    def send_probe(stream_id, diverges=False):
        return cluster.send_signal(stream_id, str(next(counter)), "Probe", {"diverges": diverges})

    def read_handler(stream_id):
        workflow = query_workflow(cluster, stream_id)
        return "parked" if workflow.get("parking") else (workflow.get("state") or {}).get("handler")

    def read_handlers(expected_version):
        """Returns the handler of each version that is not parked. Creates a stream of expected_version if possible."""
        for _ in range(12):
            if expected_version is None or expected_version in probes:
                break
            stream_id = "%s/%d" % (name, next(counter))
            version = send_probe(stream_id)[1].get("logicVersion")
            if version:
                wait_until(lambda: read_handler(stream_id), 60, "a result", 0.05)
                probes.setdefault(version, stream_id)
        return {
            version: wait_until(lambda: read_handler(stream_id), 60, "a result", 0.05)
            for version, stream_id in sorted(probes.items())
            if send_probe(stream_id)[0] == 200
        }

    generation, takeover, start_version = 0, None, 0
    handlers, parents, start_versions, reverted_handlers, has_reversal = {0: {}}, {0: 0}, {0: 0}, set(), False
    for _ in range(14):
        actions = ["deploy"] * 4 + ["ramp"] * 4 + ["rollback"] * 2 + ["to"] + ["reversal"] * 5 * bool(takeover)
        action = generator.choice(actions + ["finalize"]) if generation else "deploy"
        old, parent, target, version, handler = handlers[generation], parents[generation], None, None, None
        if action in ("deploy", "ramp"):
            lowest_version = (
                start_version + 1 if action == "ramp" else max(1, start_version - generator.choice([0, 0, 0, 1]))
            )
            version = lowest_version + generator.choice([0, 0, 1]) * bool(generation)
            if version > 4:
                continue
            build = generator.choice([builds.get(version, "a")] * 2 + ["b", "c"])
            handler = "handler%02d" % (generation + 1) if not generation or generator.random() < 0.8 else None
            query = "takeover" + ("&ramp=%d" % generator.choice(RAMP_PERCENTS) if action == "ramp" else "")
            description = "deploy %d%s %s %s" % (version, build, handler, query[9:])
            status, response = cluster.call_api("/v1/deployments?" + query, create_jar(version, build, handler))
            if status == 200:
                builds[version], parent = build, generation
                if "TAKEN_OVER" in json.dumps(response):
                    takeover, description = (generation + 1, version, handler), description + " (takeover)"
        elif action == "finalize":
            description, takeover = action, None
            status, response = cluster.call_api("/v1/applications/%s/finalize" % name, {})
        elif action == "reversal":
            description = action
            if takeover[1] not in old or send_probe(probes[takeover[1]], True)[0] == 200:
                return
            time.sleep(3)
            status, response, has_reversal = 200, {"generation": generation + 1}, True
            reverted_handlers.add(takeover[2])
            if takeover[0] == generation:
                target, parent = generation - 1, parents[generation - 1]
            takeover = None
        else:
            target = parent if action == "rollback" else generator.randint(1, generation)
            if not target:
                continue
            body = {"park": generator.random() < 0.2, **({"toGeneration": target} if action == "to" else {})}
            description, parent = "%s %d%s" % (action, target, " park" * body["park"]), parents[target]
            status, response = cluster.call_api("/v1/applications/%s/rollback" % name, body)
            if action == "to":
                reverted_handlers.clear()
            if takeover and takeover[0] > target:
                takeover = None
        if status != 200:
            if handler or not version:
                violations["%s refused" % action].append(trace + [description, response.get("message")])
                return
            continue
        if response["generation"] == generation:
            continue
        if response["generation"] != generation + 1:
            return
        generation += 1
        is_outdated = action == "deploy" and version < start_version
        new = handlers[generation] = read_handlers(None if is_outdated else version)
        start_version = max(start_version, version) if action == "deploy" else start_version
        start_version = start_versions[target] if target else start_version
        parents[generation], start_versions[generation] = parent, start_version
        counts[action] += 1
        trace.append("%d: %s -> %s" % (generation, description, " ".join("v%d=%s" % item for item in new.items())))
        changed_versions = {other for other in new if other in old and new[other] != old[other]}
        failures = {
            "a stream parks": "parked" in new.values(),
            "a reverted handler runs": reverted_handlers & set(new.values()),
            "the new handler does not run": action == "deploy"
            and handler
            and not is_outdated
            and any(value != handler for other, value in new.items() if other <= version),
            "the ramp's handler does not run": action == "ramp" and handler and new.get(version, handler) != handler,
            "another version's handler changes": action == "ramp" and changed_versions - {version},
            "a handler changes": (
                action == "finalize" or is_outdated or (version and not handler and "(takeover)" not in description)
            )
            and changed_versions,
            "differs from its target": target
            and (action != "rollback" or not has_reversal)
            and any(new.get(other, value) != value for other, value in handlers[target].items()),
        }
        for kind in filter(failures.get, failures):
            violations["%s: %s" % (action, kind)].append(trace)
            return
        if has_reversal:
            # The model does not derive the start version after a partial reversal.
            stream_versions = [send_probe("%s/%d" % (name, next(counter)))[1].get("logicVersion", 0) for _ in range(10)]
            if min(stream_versions) != start_version:
                return


def reproduce(product_directory, directory, base_port, is_control):
    for version in (1, 2, 3, 4):
        build_jar(product_directory, directory, "v%d" % version, SOURCE % version)
    cluster = start_cluster(product_directory, directory, base_port)
    violations, seeds = collections.defaultdict(list), itertools.count(int(os.environ.get("SEED", 0)))
    end_time, counts = get_time() + int(os.environ.get("SECONDS_TO_RUN", 100)), collections.Counter()

    def run_sequences():
        while get_time() < end_time:
            seed = next(seeds)
            run_sequence(cluster, directory, "type%06d" % seed, random.Random(seed), violations, counts)

    threads = [threading.Thread(target=run_sequences) for _ in range(5)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    log_message("Next seed:", next(seeds), dict(counts))
    for kind, traces in violations.items():
        print("VIOLATION", kind, len(traces))
        for trace in sorted(traces, key=len)[:4]:
            print("   ", " | ".join(trace))
    return "no violation", sorted(violations), not violations


run_reproduction(reproduce)
