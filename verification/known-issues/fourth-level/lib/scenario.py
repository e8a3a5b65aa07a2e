"""Runs the text scenarios that harness/scenarios.py describes."""
import ast, fnmatch, shlex
from marked import *


def parse_value(text):
    try:
        return ast.literal_eval(text)
    except (ValueError, SyntaxError):
        return text


def run_lines(application, lines, failures, installation):
    for line in lines:
        mode = line[0] if line[0] in "!?" else ""
        words = shlex.split(line.lstrip("!?").replace("APP", application.name))
        words = [re.sub(r"STREAM(\d+)", lambda match: application.streams[int(match[1])], word) for word in words]
        words = [application.build_library(word[8:]) if word.startswith("LIBRARY_") else word for word in words]
        exit_status = None
        if words[0] == "jar":
            application.build_release(
                words[1],
                int(words[2]),
                **{key: parse_value(value) for key, value in (word.split("=", 1) for word in words[3:])},
            )
        elif words[0] == "sleep":
            time.sleep(float(words[1]))
        elif words[0] == "show":
            application.probe_all()
        elif words[0] == "print":
            print(application.run_command(*words[1:], installation=installation)[1])
        elif words[0] == "python":
            log_message(application.name, words[1], "=>", eval(words[1], globals(), {"application": application}))
        elif words[0] == "expect-second":
            second = application.__dict__.setdefault(
                "second", Application(application.cluster, application.name + "-b")
            )
            second.cluster = application.cluster
            second.create_stream(int(words[1]))
            if (mark := second.probe_handler(int(words[1]))) != words[2]:
                failures.append("%s: `%s` found %s" % (application.name, line, mark))
                log_message("FAILED", failures[-1])
        elif words[0] == "mismatch":
            exit_status = 0 if application.trigger_mismatch(int(words[1])) else 1
        elif words[0] == "expect-unless-refused" and application.last_exit_status:
            continue
        elif words[0] in ("expect", "expect-unless-refused"):
            version = int(words[1])
            probes = (
                application.probe_logic,
                application.probe_handler,
                application.probe_converter,
                application.probe_projector,
                lambda version: application.probe_handler(version, "audit"),
                lambda version: application.probe_projector(version, "extra"),
                lambda version: application.probe_projector(version, "notes"),
            )
            found = ["*" if pattern == "*" else probe(version) for probe, pattern in zip(probes, words[2:])]
            if not all(
                any(fnmatch.fnmatch(mark, option) for option in pattern.split("|"))
                for mark, pattern in zip(found, words[2:])
            ):
                failures.append("%s: `%s` found %s" % (application.name, line, " ".join(found)))
                log_message("FAILED", failures[-1])
        else:
            if words[0] == "retry":
                if not application.last_exit_status:
                    continue
                words = application.last_words + select_printed_flags(application, words[1:])
            application.last_words = words
            exit_status = (
                application.deploy_release(*words[1:], installation=installation)
                if words[0] == "deploy"
                else application.run_command(*words, installation=installation)
            )[0]
            application.last_exit_status = exit_status
        if exit_status is not None and mode != "?" and bool(exit_status) != (mode == "!"):
            failures.append("%s: `%s` had exit status %d" % (application.name, line, exit_status))
            log_message("FAILED", failures[-1])
            if not mode:
                return False
    return True


def select_printed_flags(application, labels):
    """Returns each printed `--bind KEY=RELEASE` whose release has one of labels."""
    flags = {}
    for key, release in re.findall(r"--bind '?([^\s=']+)=([0-9a-f]{8,})", application.raw_output):
        if application.replace_release_ids(release).strip("<>") in labels:
            flags.setdefault(key, release)
    return [word for key, release in flags.items() for word in ("--bind", key + "=" + release)]


def run_scenarios(installation, directory, text, names=()):
    scenarios = {}
    for block in re.split(r"^== ", text, flags=re.M)[1:]:
        name, *lines = [
            line.strip() for line in block.splitlines() if line.strip() and not line.strip().startswith("#")
        ]
        if not names or name in names:
            scenarios[name] = lines
    has_upgrade = any("upgrade" in lines for lines in scenarios.values())
    cluster = Cluster(installation, directory, BASE_PORT, int(os.environ.get("NODE_COUNT", 1)))
    cluster.create_cluster(2, PREVIOUS_INSTALLATION if has_upgrade else installation)
    applications, failures = {name: Application(cluster, name) for name in scenarios}, []
    if has_upgrade:
        for name, lines in list(scenarios.items()):
            if "upgrade" in lines:
                index = lines.index("upgrade")
                if not run_lines(applications[name], lines[:index], failures, PREVIOUS_INSTALLATION):
                    del scenarios[name]
                    continue
                applications[name].previous_marks = applications[name].probe_all()
                scenarios[name] = lines[index + 1 :]

        def compare_marks(stage):
            for name, application in applications.items():
                if (
                    hasattr(application, "previous_marks")
                    and (marks := application.probe_all()) != application.previous_marks
                ):
                    failures.append("%s: %s changed %s to %s" % (name, stage, application.previous_marks, marks))
                    log_message("FAILED", failures[-1])

        if os.environ.get("RESTORE"):
            cluster.run_checked("backup", "create", directory + "/backup", installation=PREVIOUS_INSTALLATION)
            cluster.kill_nodes()
            cluster = Cluster(installation, directory + "/restored", BASE_PORT, len(cluster.ports)).create_cluster(4)
            cluster.run_checked("backup", "restore", directory + "/backup")
            for application in applications.values():
                application.cluster = cluster
            compare_marks("the restore")
        for index in range(0 if os.environ.get("RESTORE") else len(cluster.ports)):
            cluster.replace_build(index, installation)
            compare_marks("the new build of node %d" % index)
        for name, lines in scenarios.items():
            if "finalize-upgrade" in lines:
                index = lines.index("finalize-upgrade")
                run_lines(applications[name], lines[:index], failures, installation)
                scenarios[name] = lines[index + 1 :]
                del applications[name].previous_marks
        cluster.run_checked("cluster", "finalize-upgrade")
        time.sleep(12)
        compare_marks("finalize-upgrade")
    for name, lines in scenarios.items():
        try:
            run_lines(applications[name], lines, failures, installation)
        except KeyError as error:
            failures.append("%s: no stream or release %s" % (name, error))
    for failure in failures:
        print("FAILURE", failure)
    return 0, len(failures)
