#!/usr/bin/env python3
"""Runs random deploys, takeovers, rollbacks and reversals for SECONDS, and checks from stored records which releases serve.

Usage: random_rollouts.py INSTALLATION. Settings: SECONDS_TO_RUN, SEED. It prints the shortest sequences of each kind of violation.
"""
import collections, hashlib, io, itertools, os, random, sys, zipfile

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../records/lib"))
from cluster import *

SOURCE = """
import io.pinlog.sdk.*;
record Probe(boolean diverges) {}
record Result(String build) {}
@Workflow(type = "typeXXXXXX", version = %d, startsOn = Probe.class)
class ProbeLogic implements Logic<Result, Probe> {
  public Result createInitialState() { return new Result(""); }
  public Result applyEvent(Result state, Probe probe, Context context) {
    if (probe.diverges()) context.emitEvent(new Result("buildX"));
    return state;
  }
}
"""


def run_sequence(cluster, directory, name, generator, violations):
    labels, probes, trace, counter = {}, {}, [], itertools.count()

    def create_jar(version, build):
        output = io.BytesIO()
        with zipfile.ZipFile(output, "w") as jar:
            for path in sorted(glob.glob("%s/build-v%d/classes/*" % (directory, version))):
                with open(path, "rb") as file:
                    data = file.read().replace(b"typeXXXXXX", name.encode())
                jar.writestr(
                    zipfile.ZipInfo(os.path.basename(path)), data.replace(b"buildX", b"build" + build.encode())
                )
        labels[hashlib.sha256(output.getvalue()).hexdigest()] = "%d%s" % (version, build)
        return output.getvalue()

    def send_probe(stream_id, diverges=False):
        return cluster.send_signal(stream_id, str(next(counter)), "Probe", {"diverges": diverges})

    def read_routing():
        """Returns the start version, and the label of the release that executes each version that is not parked."""
        new_id = "%s/%d" % (name, next(counter))
        start_version = send_probe(new_id)[1].get("logicVersion")
        if start_version:
            probes.setdefault(start_version, new_id)
        releases = {}
        for version, stream_id in probes.items():
            if send_probe(stream_id)[0] == 200:
                releases[version] = labels[cluster.read_records(stream_id)[-1]["release"]]
        return start_version, releases

    generation, takeover_generation, shadowed_version = 0, 0, 0
    routings, parents, withdrawn_releases, withdrawn_starts = {0: (None, {})}, {0: 0}, set(), set()
    for _ in range(24):
        action = (
            generator.choice(
                ["deploy"] * 6
                + ["rollback"] * 3
                + ["to"] * 2
                + ["reversal", "reversal", "finalize"] * bool(shadowed_version)
            )
            if generation > 1
            else "deploy"
        )
        old_start, old_releases = routings[generation]
        parent, target = parents[generation], None
        if action == "deploy":
            version = min(
                3, generator.choice([old_start or 1, (old_start or 0) + 1, generator.randint(1, old_start or 1)])
            )
            build = generator.choice("abc")
            description = "deploy %d%s" % (version, build)
            status, response = cluster.call_api("/v1/deployments?takeover", create_jar(version, build))
            parent = generation
            withdrawn_releases.discard("%d%s" % (version, build))
            withdrawn_starts.discard(version)
            if "TAKEN_OVER" in json.dumps(response):
                takeover_generation, shadowed_version = generation + 1, version
        elif action == "finalize":
            description, shadowed_version = action, 0
            status, response = cluster.call_api("/v1/applications/%s/finalize" % name, {})
        elif action == "reversal":
            description = action
            if shadowed_version not in old_releases or send_probe(probes[shadowed_version], True)[0] == 200:
                return
            time.sleep(3)
            status, response, shadowed_version = 200, {"generation": generation + 1}, 0
            if takeover_generation == generation:
                parent = parents[generation - 1]
        else:
            target = parent if action == "rollback" else generator.randint(1, generation)
            if not target:
                continue
            body = {"park": generator.random() < 0.4, **({"toGeneration": target} if action == "to" else {})}
            description, parent = "%s %d%s" % (action, target, " park" * body["park"]), parents[target]
            status, response = cluster.call_api("/v1/applications/%s/rollback" % name, body)
            withdrawn_releases -= set(routings[target][1].values())
            withdrawn_starts.discard(routings[target][0])
            if takeover_generation > target:
                shadowed_version = 0
        if status != 200:
            violations["%s refused" % action].append(trace + [description, response.get("message")])
            return
        if response["generation"] == generation:
            continue
        if response["generation"] != generation + 1:
            return
        generation += 1
        parents[generation], routings[generation] = parent, read_routing()
        start, releases = routings[generation]
        trace.append("%d: %s -> start %s %s" % (generation, description, start, ",".join(releases.values())))
        failures = {
            "a withdrawn release serves": withdrawn_releases & set(releases.values()),
            "a withdrawn version starts streams": start in withdrawn_starts,
            "no stream starts": start is None,
            "differs from its target": target
            and (
                start != routings[target][0]
                or any(
                    releases.get(version) != label
                    for version, label in routings[target][1].items()
                    if version <= start or not body["park"]
                )
            )
            and (action == "to" or not any("reversal" in line for line in trace[target:])),
        }
        for kind in filter(failures.get, failures):
            violations["%s: %s" % (action, kind)].append(trace)
            return
        if target:
            withdrawn_releases |= set(old_releases.values()) - set(releases.values())
            if (old_start or 0) > start:
                withdrawn_starts.add(old_start)


def reproduce(product_directory, directory, base_port, is_control):
    for version in (1, 2, 3):
        build_jar(product_directory, directory, "v%d" % version, SOURCE % version)
    cluster = start_cluster(product_directory, directory, base_port)
    violations, seeds = collections.defaultdict(list), itertools.count(int(os.environ.get("SEED", 0)))
    end_time = get_time() + int(os.environ.get("SECONDS_TO_RUN", 100))

    def run_sequences():
        while get_time() < end_time:
            seed = next(seeds)
            run_sequence(cluster, directory, "type%06d" % seed, random.Random(seed), violations)

    threads = [threading.Thread(target=run_sequences) for _ in range(12)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    log_message("Next seed:", next(seeds))
    for kind, traces in violations.items():
        print("VIOLATION", kind, len(traces))
        for trace in sorted(traces, key=len)[:6]:
            print("   ", " | ".join(trace))
    return "no violation", sorted(violations), not violations


run_reproduction(reproduce)
