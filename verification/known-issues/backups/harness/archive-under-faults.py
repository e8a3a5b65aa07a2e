#!/usr/bin/env python3
"""Archives workflows under kills and pauses, across upgrades from PREVIOUS_INSTALLATION (0.2.0), patches and backups.

Every acknowledged workflow must be readable from the cluster or the archive, and from the restore of each backup
that began later. No workflow that a request deleted may be readable, or have a file in the archive.
"""
import hashlib, itertools, os, random, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../lib"))
from patching import *

PREVIOUS_DIRECTORY = os.environ["PREVIOUS_INSTALLATION"]
BACKUP_DIRECTORY = WORK_DIRECTORY + "/backup"
LIBRARY = 'static String formatStatement() { return "closed"; } static final int BUILD_NUMBER = %d;'
closed_ids, deleted_ids, violations, backups = [], [], [], []
numbers, stop_event = itertools.count(), threading.Event()


def write_workflows(cluster):
    while not stop_event.wait(0.1):
        number = next(numbers)
        stream_id = "wallet/%d" % number
        try:
            close_new_wallet(cluster, stream_id)
            if number % 4:
                closed_ids.append(stream_id)
                continue
            time.sleep(random.uniform(0.8, 1.6))
            cluster.call_checked("/v1/workflows/" + stream_id, method="DELETE")
            deleted_ids.append(stream_id)
        except AssertionError as error:
            violations.append(str(error))


def run_step(cluster, *arguments, has_fault=False):
    """Runs a command of the current build, optionally during a kill or a pause."""
    node_launcher, cluster.launcher = cluster.launcher, PRODUCT_DIRECTORY + "/bin/pinlog"
    process = cluster.start_command(*arguments)
    cluster.launcher = node_launcher
    if has_fault:
        time.sleep(random.uniform(1, 3))
        inject_fault(cluster)
    output = process.communicate(timeout=200)[0]
    log_message(arguments[:2], process.returncode, output[-300:].strip())
    if process.returncode:
        violations.append((arguments, output[-300:]))
    return process.returncode == 0


def inject_fault(cluster):
    index = random.randrange(3)
    if random.random() < 0.6:
        cluster.signal_node(index, signal.SIGSTOP)
        time.sleep(6)
        cluster.signal_node(index, signal.SIGCONT)
    else:
        cluster.kill_node(index)
        time.sleep(2)
        cluster.start_node(index)
    cluster.wait_until_healthy()


def create_backup(cluster):
    expected = list(closed_ids), list(deleted_ids)
    if run_step(cluster, "backup", "create", BACKUP_DIRECTORY, has_fault=True):
        backups.append(expected)


def check_streams(cluster, expected_closed_ids, expected_deleted_ids):
    archived_ids = []
    for stream_id in expected_closed_ids + expected_deleted_ids:
        status, page = cluster.call_api("/v1/streams/" + stream_id)
        if status == 410:
            status, page = cluster.call_api("/v1/streams/%s?archived" % stream_id)
            archived_ids += [stream_id] * (status == 200)
        found = status, [record["type"] for record in page.get("records", [])]
        if found != ((410, []) if stream_id in expected_deleted_ids else (200, ["Open", "Credit", "Close"])):
            violations.append((cluster.directory, stream_id, status, page))
    for stream_id in random.sample(archived_ids, min(3, len(archived_ids))):
        run_step(cluster, "replay", stream_id, "--archived")
    log_message("Checked", len(expected_closed_ids), len(expected_deleted_ids), len(archived_ids), violations[:3])


def reproduce():
    libraries = [build_library("library%d" % number, LIBRARY % number) for number in (1, 2)]
    source = create_source(STATEMENT="Rates.formatStatement()", CLASSES=TOTALS % 1)
    cluster = Cluster(3, product_directory=PREVIOUS_DIRECTORY).start_cluster(4)
    cluster.run_checked("deploy", build_nested_release("wallet", source, LIBRARY % 0, PREVIOUS_DIRECTORY))
    archive_directory = create_directory("archive")
    cluster.run_checked(
        "retention", "set", "wallet", "--closed-after", "1s", "--archive", "file://" + archive_directory
    )
    threads = [threading.Thread(target=write_workflows, args=[cluster], daemon=True) for _ in range(5)]
    for thread in threads:
        thread.start()
    create_backup(cluster)
    restart_on_build(cluster, PRODUCT_DIRECTORY)
    run_step(cluster, *list_patch_arguments("wallet", libraries[0]), has_fault=True)
    create_backup(cluster)
    restart_on_build(cluster, PREVIOUS_DIRECTORY)
    check_streams(cluster, closed_ids[-200:], [])
    create_backup(cluster)
    restart_on_build(cluster, PRODUCT_DIRECTORY)
    run_step(cluster, "cluster", "finalize-upgrade")
    run_step(cluster, *list_patch_arguments("wallet", libraries[1]), has_fault=True)
    create_backup(cluster)
    run_step(cluster, "finalize", "wallet", has_fault=True)
    run_step(cluster, "rollback", "wallet", has_fault=True)
    run_step(cluster, "cluster", "purge")
    create_backup(cluster)
    stop_event.set()
    for thread in threads:
        thread.join()
    run_step(cluster, "cluster", "scrub")
    check_streams(cluster, closed_ids, deleted_ids)
    total = cluster.read_rows("totals")["all"]["cents"]
    if total != 100 * len(closed_ids + deleted_ids):
        violations.append(("total", total, len(closed_ids + deleted_ids)))
    hashes = {name.split(".")[0] for _, _, names in os.walk(archive_directory) for name in names}
    violations.extend(
        ("archived copy", stream_id)
        for stream_id in deleted_ids
        if hashlib.sha256(stream_id.encode()).hexdigest() in hashes
    )
    cluster.stop_cluster()
    for number, expected in enumerate(backups, 1):
        restored = Cluster(1, "restored%d" % number, 5 + number).start_cluster(8)
        restored.run_checked("backup", "restore", BACKUP_DIRECTORY, "--number", number)
        for _ in range(2):
            run_step(restored, "backup", "create", restored.directory + "/backup")
        check_streams(restored, *expected)
        restored.stop_cluster()
    return not violations, "no violation", violations[:10]


run_reproduction(reproduce)
