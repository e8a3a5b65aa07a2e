#!/usr/bin/env python3
"""`cancel-task` refuses signals while a backup runs. After the restore, their senders have recorded refusals that the
list of refused deliveries lacks.

CONTROL=1 stops the cancellations before the backup.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../leads/lib"))
from fixture import *
from concurrent.futures import ThreadPoolExecutor

SOURCE = """
record Pay() {}
record State() {}
@Workflow(type = "account", version = 1, startsOn = Pay.class)
class AccountLogic implements Logic<State, Pay> {
  public State createInitialState() { return new State(); }
  public State applyEvent(State state, Pay pay, Context context) {
    context.sendSignal("undeployed/a", pay);
    return state;
  }
}"""
THREAD_COUNT = 4


def create_slow_backup(cluster, backup_directory):
    """Pauses the command repeatedly, which extends the time between its state files and its cut."""
    process = cluster.start_command("backup", "create", backup_directory)

    def has_file(name):
        return bool(glob.glob("%s/**/*%s*" % (backup_directory, name), recursive=True))

    while process.poll() is None and not has_file("metadata"):
        if has_file("state"):
            process.send_signal(signal.SIGSTOP)
            time.sleep(0.1)
            process.send_signal(signal.SIGCONT)
        time.sleep(0.01)
    output = process.communicate(timeout=120)[0]
    assert process.returncode == 0, output


def run_test(installation, directory):
    cluster = Cluster(installation, directory + "/cluster", BASE_PORT, 1).create_cluster(4)
    cluster.run_checked("deploy", build_jar(installation, directory, "account", SOURCE))
    stop_event = threading.Event()

    def cancel_signals(index):
        while not stop_event.is_set():
            stream_id = "account/%d" % index
            cluster.send_checked(stream_id, "pay", "Pay", {})
            body = {"requestId": "repair", "taskId": "signal:0:0"}
            cluster.call_checked("/v1/workflows/%s/cancel-task" % stream_id, body)
            index += THREAD_COUNT

    with ThreadPoolExecutor(THREAD_COUNT) as pool:
        futures = [pool.submit(cancel_signals, index) for index in range(THREAD_COUNT)]
        try:
            time.sleep(3)
            if IS_CONTROL:
                stop_event.set()
                pool.shutdown()
            create_slow_backup(cluster, directory + "/backup")
        finally:
            stop_event.set()
    for future in futures:
        future.result()
    cluster.kill_nodes()
    restored = Cluster(installation, directory + "/restored", BASE_PORT + 1, 1).create_cluster(4)
    restored.run_checked("backup", "restore", directory + "/backup")
    recorded_ids = {
        head["streamId"]
        for head in restored.list_heads()
        if any(record["kind"] == "SIGNAL_SENT" for record in restored.read_records(head["streamId"]))
    }
    assert recorded_ids, "Expected a restored sender with a SIGNAL_SENT record"
    refusals = restored.list_pages("/v1/deliveries?refused=true&limit=500", "deliveries")
    missing_ids = sorted(recorded_ids - {refusal["sender"] for refusal in refusals})
    expected = "a refusal for each of %d senders" % len(recorded_ids)
    return not missing_ids, expected, "%d refusals, missing for %s" % (len(refusals), missing_ids)


run_case(run_test)
