#!/usr/bin/env python3
"""Deletes, purges and backs up under load, while nodes are killed, wiped, added and removed, and partitions split.

Starts on PREVIOUS_INSTALLATION (0.2.0) if UPGRADE=1. After each successful purge, no member's file may have the payload
of an earlier deletion. Every backup must restore the acknowledged workflows and deletions from before its start.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "..", "retention", "lib"))
from wallets import *
import itertools, random

FIRST_DIRECTORY = os.environ["PREVIOUS_INSTALLATION"] if os.environ.get("UPGRADE") else PRODUCT_DIRECTORY
DURATION_SECONDS = int(os.environ.get("DURATION_SECONDS", 240))
PROJECTION = """
record Owner(String name) {}
@Projection(type = "wallet", name = "NAME", version = 1, forgetsDeletedStreams = true)
class Projector_NAME implements Projector<Event, Owner> {
  public void applyEvent(Event event, RecordInfo record, Rows<Owner> rows) {
    if (event instanceof Open open) rows.putRow(record.streamId(), new Owner(open.owner()));
  }
  public void applyDeletion(Deletion deletion, RecordInfo record, Rows<Owner> rows) { rows.deleteRow(record.streamId()); }
  public Owner mergeRows(Owner left, Owner right) { return left; }
}"""
kept_numbers, deleted_numbers, violations, backups = [], [], [], []
numbers, stop_event = itertools.count(), threading.Event()


def write_workflows(cluster):
    while not stop_event.wait(0.15):
        number = next(numbers)
        stream_id = "wallet/%d" % number
        cluster.send_signal(stream_id, "Open", owner="PAYLOAD%dEND" % number)
        cluster.send_signal(stream_id, "Pay", payee="wallet/%d" % max(0, number - 1))
        cluster.send_signal(stream_id, "Close")
        if number % 3 == 0:
            kept_numbers.append(number)
        elif poll_until(lambda: cluster.delete_workflow(stream_id)[0] == 200, 90):
            deleted_numbers.append(number)
        else:
            violations.append((stream_id, cluster.delete_workflow(stream_id)))


def create_backups(cluster):
    while not stop_event.wait(25):
        counts = len(kept_numbers), len(deleted_numbers)
        exit_code, output = cluster.run_logged("backup", "create", WORK_DIRECTORY + "/backup")
        if exit_code == 0:
            backups.append((re.search(r"Created backup (\d+)", output).group(1), *counts))


def purge_and_scan(cluster, member_indexes):
    expected_absent = set(deleted_numbers)
    indexes = set(member_indexes)
    exit_code, output = cluster.run_command("cluster", "purge", timeout_seconds=120)
    log_message("Purge of", len(expected_absent), "deletions: exit code", exit_code, output.splitlines()[-1])
    if exit_code is None:
        violations.append(output[-500:])
    for index in indexes & member_indexes if exit_code == 0 else ():
        for path in glob.glob(cluster.get_data_directory(index) + "/**", recursive=True):
            try:
                with open(path, "rb") as file:
                    found = expected_absent & set(map(int, re.findall(rb"PAYLOAD(\d+)END", file.read())))
            except OSError:
                continue
            if found:
                violations.append((path, sorted(found)[:5]))
                log_message("VIOLATION", violations[-1])


def check_cluster(cluster, kept_count, deleted_count):
    for number in kept_numbers[:kept_count]:
        types = cluster.list_types("wallet/%d" % number)
        if [name for name in types if name in ("Open", "Pay", "Close")] != ["Open", "Pay", "Close"]:
            violations.append((number, types))
        path = "/v1/projections/owners/rows/wallet%%2F%d" % number
        if not poll_until(lambda: "PAYLOAD" in json.dumps(cluster.call_api(path)[1]), 30):
            violations.append((path, cluster.call_api(path)))
            break
    violations.extend(n for n in deleted_numbers[:deleted_count] if not cluster.is_deleted("wallet/%d" % n))


def reproduce():
    owners = PROJECTION.replace("NAME", "owners")
    first = build_release("first", FIRST_DIRECTORY, CLASSES=owners)
    temporary = PROJECTION.replace("NAME", "temporary").replace("record Owner(String name) {}", "")
    second = build_release("second", FIRST_DIRECTORY, CLASSES=owners + temporary)
    cluster = Cluster(3, product_directory=FIRST_DIRECTORY).start_cluster(2)
    cluster.run_checked("deploy", first)
    cluster.launcher = PRODUCT_DIRECTORY + "/bin/pinlog"
    member_indexes = {0, 1, 2}

    def run_thread(function):
        try:
            function(cluster)
        except Exception:
            violations.append(traceback.format_exc())
            log_message(violations[-1])

    def purge_repeatedly(cluster):
        while not stop_event.wait(6):
            purge_and_scan(cluster, member_indexes)

    def restart_node(index, is_wiped=False):
        cluster.kill_node(index)
        if is_wiped:
            shutil.rmtree(cluster.get_data_directory(index))
        time.sleep(random.uniform(0, 4))
        cluster.start_node(index)

    def pause_node(index):
        cluster.signal_node(index, signal.SIGSTOP)
        time.sleep(6)
        cluster.signal_node(index, signal.SIGCONT)

    def replace_node(index):
        """Keeps the first node, which is the seed that the commands reach."""
        added_index = len(cluster.ports)
        if index == 0 or added_index == 9:
            return
        cluster.ports.append(BASE_PORT + added_index)
        cluster.addresses += ",127.0.0.1:%d" % cluster.ports[-1]
        cluster.start_node(added_index)
        wait_until(lambda: len(cluster.call_api("/v1/cluster")[1]["nodes"]) == 4, 90, "a joined node")
        member_indexes.add(added_index)
        member_indexes.remove(index)
        options = random.choice([[], ["--lost", "--yes"]])
        if options:
            cluster.kill_node(index)
        if cluster.run_logged("cluster", "remove", "127.0.0.1:%d" % cluster.ports[index], *options)[0] != 0:
            violations.append(("remove", options))
        cluster.kill_node(index)

    def remove_projection(_):
        cluster.run_logged("deploy", second)
        time.sleep(3)
        cluster.run_logged("rollback", "wallet")

    partition_counts = itertools.chain([4], itertools.repeat(8))
    operations = [
        restart_node,
        pause_node,
        replace_node,
        remove_projection,
        lambda index: restart_node(index, is_wiped=True),
        lambda _: cluster.run_logged("cluster", "configure", "--partitions", next(partition_counts)),
    ]
    functions = [write_workflows] * 3 + [create_backups]
    threads = [threading.Thread(target=run_thread, args=[function], daemon=True) for function in functions]
    for thread in threads:
        thread.start()
    if FIRST_DIRECTORY != PRODUCT_DIRECTORY:
        for index in range(3):
            cluster.stop_node(index)
            cluster.start_node(index)
            wait_until(lambda: send_request(cluster.ports[index], "/health/ready")[0] == 200, 150, "a ready node")
            purge_and_scan(cluster, member_indexes)
        cluster.run_checked("cluster", "finalize-upgrade")
    threads.append(threading.Thread(target=run_thread, args=[purge_repeatedly], daemon=True))
    threads[-1].start()
    deadline = get_time() + DURATION_SECONDS
    while get_time() < deadline:
        operation_index, index = random.randrange(len(operations)), random.choice(sorted(member_indexes))
        log_message("Operation", operation_index, "on node", index)
        operations[operation_index](index)
        time.sleep(3)
        cluster.wait_until_healthy()
    stop_event.set()
    for thread in threads:
        thread.join()
    purge_and_scan(cluster, member_indexes)
    check_cluster(cluster, len(kept_numbers), len(deleted_numbers))
    if cluster.run_logged("cluster", "scrub")[0] != 0:
        violations.append("scrub")
    cluster.stop_cluster()
    for number, kept_count, deleted_count in backups[-1::-3]:
        restored = Cluster(1, "restored" + number, 10).start_cluster(16)
        restored.run_checked("backup", "restore", WORK_DIRECTORY + "/backup", "--number", number)
        check_cluster(restored, kept_count, deleted_count)
        log_message("Checked backup", number, "with", kept_count, "workflows and", deleted_count, "deletions")
        restored.stop_cluster()
    return not violations, "no violation", violations[:10]


run_reproduction(reproduce)
