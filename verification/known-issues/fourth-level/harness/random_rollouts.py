#!/usr/bin/env python3
"""Usage: random_rollouts.py INSTALLATION FIRST_SEED COUNT. Random rollouts of branches, checked by the marks of the code that runs.

A mark lists the changes that its branch contains. UPGRADE=1 runs the first commands of each seed on 0.3.0.
"""
import concurrent.futures, os, random, sys

sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/../lib")
import marked
from marked import *

KEYS = ("h", "down", "up", "p", "n")
marked.log_message = lambda name, *parts: WALKS[name].lines.append(" ".join(map(str, parts)))
WALKS = {}


class Walk:
    def __init__(self, cluster, seed):
        self.generator, self.application = random.Random(seed), Application(cluster, "w%d" % seed)
        WALKS[self.application.name] = self
        self.lines, self.findings, self.branches, self.change_ids = [], [], {}, itertools.count(1)
        self.is_salted = seed % 3 == 0
        self.full, self.ramp, self.undo_stack, self.cells, self.is_parked, self.installation = (
            None,
            None,
            [],
            {},
            False,
            None,
        )
        self.shadowed, self.max_version, self.generations = None, 1, {}

    def create_branch(self, bases, version, changed_keys=(), omitted_keys=(), is_refactored=False):
        label = "R%d" % len(self.branches)
        changes = {key: set().union(*(self.branches[base]["changes"][key] for base in bases)) for key in KEYS}
        for key in changed_keys:
            if key == "up" and any(self.branches[base]["version"] == version for base in bases):
                continue
            changes[key].add(next(self.change_ids))
        refactoring = len(self.branches) if is_refactored else self.branches[bases[0]]["refactoring"] if bases else 0
        self.branches[label] = dict(
            changes=changes, refactoring=refactoring, version=version, is_divergent=is_refactored
        )
        marks = {key: None if key in omitted_keys else "_".join([key, *map(str, sorted(changes[key]))]) for key in KEYS}
        self.branches[label]["marks"] = marks
        self.application.build_release(
            label, version, refactoring=refactoring, is_divergent=is_refactored, salt=version * self.is_salted, **marks
        )
        self.lines.append(
            "jar %s v%d from %s %s%s" % (label, version, bases, list(marks.values()), " divergent" * is_refactored)
        )
        return label

    def probe_cells(self):
        cells = {}
        for version in sorted(self.application.streams):
            cells[version, "logic"] = self.application.probe_logic(version)
            if cells[version, "logic"] in self.branches:
                cells[version, "h"] = self.application.probe_handler(version)
                cells[version, "down" if version == 1 else "up"] = self.application.probe_converter(version)
                cells[version, "p"] = self.application.probe_projector(version)
                cells[version, "n"] = self.application.probe_projector(version, "notes")
        self.lines.append(
            "     => "
            + " ".join(
                "%s" % mark if key != "logic" else "| v%d:%s" % (version, mark)
                for (version, key), mark in cells.items()
            )
        )
        return cells

    def report_finding(self, text):
        self.findings.append(text)
        self.lines.append("FINDING " + text)

    def choose_command(self):
        generator = self.generator
        pick_keys = lambda probability: [key for key in KEYS if generator.random() < probability]
        ramp_flags = ["--ramp", 50]
        kinds = (
            ["version"] * 3
            + ["hotfix", "hotfix", "takeover", "retire", "redeploy"]
            + ["rollback"] * 3 * (len(self.undo_stack) > 1)
            + ["finalize"] * bool(self.shadowed)
        )
        kinds += ["ramp-fix", "ramp-fix", "percent", "promote", "merge", "hotfix"] * 2 * bool(self.ramp) + [
            "mismatch"
        ] * 3 * bool(self.shadowed)
        kind = generator.choice(kinds)
        if kind == "version":
            self.max_version += 1
            label = self.create_branch(
                [generator.choice([self.full, self.ramp or self.full])],
                self.max_version,
                pick_keys(0.3),
                [key for key in pick_keys(0.15) if key not in "pn"],
            )
            return kind, ["deploy", label] + ramp_flags * (generator.random() < 0.7)
        if kind in ("hotfix", "takeover"):
            return kind, [
                "deploy",
                self.create_branch(
                    [self.full], self.branches[self.full]["version"], pick_keys(0.4), (), kind == "takeover"
                ),
                "--takeover",
            ]
        if kind in ("ramp-fix", "merge"):
            label = self.create_branch(
                [self.ramp] + [self.full] * (kind == "merge"),
                self.branches[self.ramp]["version"],
                pick_keys(0.4) * (kind != "merge"),
                (),
                generator.random() < 0.4,
            )
            return kind, ["deploy", label, "--takeover"] + ramp_flags * (generator.random() < 0.7)
        if kind == "percent":
            return kind, ["deploy", self.ramp, "--ramp", generator.choice([0, 30, 70])]
        if kind in ("promote", "redeploy"):
            return kind, ["deploy", self.ramp if kind == "promote" else generator.choice(list(self.branches))]
        if kind == "retire":
            return kind, ["release", "retire", "<%s>" % generator.choice(list(self.branches))]
        return kind, [kind, self.application.name]

    def run_step(self):
        application, before = self.application, self.cells
        kind, command = self.choose_command() if self.full else ("version", ["deploy", self.create_branch([], 1)])
        generation, flags = application.get_generation() if self.full else 0, []
        if kind == "mismatch":
            label, version = self.shadowed
            self.shadowed = None
            if before.get((version, "logic")) != label:
                return
            exit_status, output = 0 if application.trigger_mismatch(version) else 1, ""
            application.probe_logic(version)
            if exit_status:
                self.report_finding("no reversal")
        else:
            run = lambda *words: (
                application.deploy_release(*words[1:], installation=self.installation)
                if words[0] == "deploy"
                else application.run_command(*words, installation=self.installation)
            )
            exit_status, output = run(*command)
            if exit_status and kind == "percent" and "--takeover" not in output:
                self.report_finding("a change of the percentage is refused")
            if exit_status and "could lose a fix" in output and self.generator.random() < 0.75:
                for line in application.raw_output.splitlines():
                    if (choices := re.findall(r"--bind (\S+=\w+)", line)) and "To decide all" not in line:
                        flags += ["--bind", self.generator.choice(choices)]
                exit_status, output = run(*command, *flags)
                if exit_status and "--bind" in output:
                    self.report_finding("the printed flags are refused")
        if re.search("INTERNAL|Exception|Timeout after|UNAVAILABLE", output):
            self.report_finding("unexpected error")
        self.cells = after = self.probe_cells()
        changed = {cell: (before[cell], after.get(cell)) for cell in before if before[cell] != after.get(cell)}
        for cell, mark in after.items():
            if (
                mark.replace("_", "").isalpha()
                and mark.isupper()
                and before.get(cell) != mark
                and mark != "UNKNOWN_VERSION"
            ):
                self.report_finding("%s is %s" % (cell, mark))
        if not self.installation:
            self.check_explanations(after)
        if exit_status or kind in ("percent", "finalize", "retire"):
            if changed:
                self.report_finding("%s must change no code: %s" % (kind, changed))
        elif kind == "rollback" and self.undo_stack:
            expected = self.undo_stack[-1][0]
            wrong = {
                cell: (mark, after.get(cell))
                for cell, mark in (expected or {}).items()
                if after.get(cell) != mark and mark != "UNKNOWN_VERSION"
            }
            if wrong and not self.installation:
                self.report_finding("the rollback did not restore (expected, found): %s" % wrong)
        elif command[0] == "deploy" and not self.installation:
            lost = {
                cell: marks
                for cell, marks in changed.items()
                if cell[1] != "logic"
                and set(marks[0].split("_")[1:]) - set(str(marks[1]).split("_"))
                and marks[0] != "UNKNOWN_VERSION"
            }
            if lost and not flags:
                self.report_finding("lost without a flag: %s" % lost)
            branch = self.branches[command[1]]
            missed = {
                cell: mark
                for cell, mark in after.items()
                if cell[1] in ("h", "p", "n")
                and branch["marks"][cell[1]] not in (None, mark)
                and (cell == (branch["version"], "h") if "--ramp" in command else cell[0] <= branch["version"])
            }
            if missed and not flags and kind != "redeploy":
                self.report_finding("the deployed code does not run: %s" % missed)
        if exit_status == 0 and application.get_generation() > generation:
            if command[0] == "deploy":
                self.undo_stack.append((before, self.full, self.ramp))
                branch = self.branches[command[1]]
                if "--ramp" in command:
                    self.ramp = command[1]
                elif not self.full or branch["version"] >= self.branches[self.full]["version"]:
                    self.full = command[1]
                    self.ramp = (
                        self.ramp if self.ramp and self.branches[self.ramp]["version"] > branch["version"] else None
                    )
                if "taken over" in output:
                    was_divergent = self.branches.get(before.get((branch["version"], "logic")), {}).get("is_divergent")
                    self.shadowed = (
                        (command[1], branch["version"]) if branch["is_divergent"] and not was_divergent else None
                    )
            elif kind == "rollback" and self.undo_stack:
                _, self.full, self.ramp = self.undo_stack.pop()
                self.shadowed = None
            elif kind == "finalize":
                self.shadowed = None
            elif kind == "mismatch":
                self.lines.append("REVERSAL")
                return "stop"

    def check_explanations(self, cells):
        """Compares `release explain` of one stream with the marks that ran."""
        version, application = self.generator.choice(sorted(self.application.streams)), self.application
        process = application.cluster.start_command("release", "explain", application.streams[version])
        output = application.replace_release_ids(process.communicate()[0])
        for key, kind in (("h", "handler"), ("down", "downcaster"), ("up", "upcaster"), ("p", "projector/\\S+-marks")):
            labels = re.findall(r" %s/\S+ +\S+ +<(\w+)> +(?:active|withdrawn)" % kind, output)
            if (
                key not in os.environ.get("UNEXPLAINED_KEYS", "").split()
                and cells.get((version, key), "A").islower()
                and [self.branches[label]["marks"][key] for label in labels] != [cells[version, key]]
            ):
                self.report_finding(
                    "explain of version %d names %s for %s, but %s ran" % (version, labels, kind, cells[version, key])
                )

    def run_steps(self, count):
        try:
            for _ in range(count):
                if getattr(self, "is_stopped", False) or self.findings or self.run_step() == "stop":
                    self.is_stopped = True
                    break
        except Exception:
            self.report_finding(traceback.format_exc())
        open("%s/walk-%s.log" % (os.environ.get("WORK_PARENT", "."), self.application.name), "w").write(
            "\n".join(self.lines) + "\n"
        )


def test_walks(installation, directory):
    has_upgrade = os.environ.get("UPGRADE")
    cluster = Cluster(installation, directory, BASE_PORT, 1).create_cluster(
        2, PREVIOUS_INSTALLATION if has_upgrade else installation
    )
    walks = [Walk(cluster, seed) for seed in range(int(sys.argv[2]), int(sys.argv[2]) + int(sys.argv[3]))]
    with concurrent.futures.ThreadPoolExecutor(4) as pool:
        if has_upgrade:
            for walk in walks:
                walk.installation = PREVIOUS_INSTALLATION
            list(pool.map(lambda walk: walk.run_steps(7), walks))
            for stage in ("new build", "finalize-upgrade"):
                cluster.replace_build(0, installation) if stage == "new build" else (
                    cluster.run_checked("cluster", "finalize-upgrade"),
                    time.sleep(15),
                )
                for walk in walks:
                    walk.lines.append(stage)
                    walk.installation = None
                    if (cells := walk.probe_cells()) != walk.cells:
                        walk.report_finding(stage + " changed the code")
        list(pool.map(lambda walk: walk.run_steps(7 if has_upgrade else 14), walks))
    for walk in walks:
        for finding in walk.findings:
            print(walk.application.name, finding)
    print(sum(line.startswith("$") for walk in walks for line in walk.lines), "commands")
    return 0, sum(len(walk.findings) for walk in walks)


run_case(test_walks)
