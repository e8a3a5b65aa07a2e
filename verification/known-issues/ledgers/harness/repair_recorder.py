#!/usr/bin/env python3
"""Records concurrent repair requests under faults, and checks the record with repair_checker.py.

Usage: repair_recorder.py INSTALLATION SECONDS [SEED [FAULT,...]]. Settings: BASE_PORT (20 ports), NODE_COUNT, REPLICA_COUNT.
Faults that run only if named: none, kill_all, empty_disk, lost, lost_in_outage, and drain, which needs a spare node.
"""
import collections, itertools, mmap, os, pickle, random, socketserver, sys

sys.dont_write_bytecode = True
HARNESS_DIRECTORY = os.path.dirname(os.path.abspath(__file__))
SHARED_DIRECTORY = os.path.join(HARNESS_DIRECTORY, "../../records/harness")
sys.path.insert(0, SHARED_DIRECTORY)
from cluster import *
from repair_checker import check_file

product_directory, duration_seconds = os.path.abspath(sys.argv[1]), int(sys.argv[2])
seed = int(sys.argv[3]) if len(sys.argv) > 3 else random.randrange(10**6)
DEFAULT_FAULTS = "kill,terminate,kill_worker,pause,pause_store,pause_worker,cut,cut_in,cut_out,client_in,client_out"
faults = (sys.argv[4] if len(sys.argv) > 4 else DEFAULT_FAULTS).split(",")
base_port, node_count = int(os.environ.get("BASE_PORT", 12100)), int(os.environ.get("NODE_COUNT", 3))
replica_count = int(os.environ.get("REPLICA_COUNT", 3))
directory, fault_random, load_stopped = create_work_directory("repairs"), random.Random(seed), threading.Event()
calls, effect_runs, snapshots, problems, id_counter = [], [], {}, [], itertools.count()
recent_requests, recent_tasks = collections.deque(maxlen=200), collections.deque(maxlen=100)
threading.excepthook = lambda failure: problems.append("A client thread failed: %r" % failure.exc_value)
create_id = lambda prefix: "%s%d" % (prefix, next(id_counter))
wallets = [create_id("wallet/") for _ in range(10)]


class SinkHandler(socketserver.StreamRequestHandler):
    def handle(self):
        fields = self.rfile.readline().decode().split()
        if len(fields) == 4:
            effect_runs.append(fields)
            self.wfile.write(b"1")


class SinkServer(socketserver.ThreadingTCPServer):
    allow_reuse_address, daemon_threads, request_queue_size = True, True, 512


def start_thread(target, *arguments):
    thread = threading.Thread(target=target, args=arguments, daemon=True)
    thread.start()
    return thread


def record_request(stream_id, operation, body=None):
    """Repeats a request until its response is final, and records each attempt."""
    path = "/v1/workflows/" + stream_id + ("" if operation in ("query", "delete") else "/" + operation)
    method, deadline = {"query": "GET", "delete": "DELETE"}.get(operation, "POST"), get_time() + 150
    while True:
        call = dict(stream=stream_id, operation=operation, body=body, start=get_time() - START_TIME)
        status, response = send_request(random.choice(cluster.ports), path, body, random.choice([1.5, 4, 20]), method)
        calls.append(dict(call, end=get_time() - START_TIME, status=status, response=response))
        if not response.get("retryable"):
            return status, response
        if get_time() > deadline:
            raise TimeoutError("No final response after 150 s: %s" % calls[-1])
        time.sleep(0.05)


def send_write(stream_id, operation, **fields):
    """Sends some requests twice at once, and some under the ID of an earlier request."""
    body = dict(fields, requestId=create_id("r"))
    earlier_ids = [
        request[2]["requestId"]
        for request in list(recent_requests)
        if request[0] == stream_id and request[1] != operation
    ]
    if earlier_ids and operation != "signals" and random.random() < 0.05:
        body["requestId"] = random.choice(earlier_ids)
    duplicates = [start_thread(record_request, stream_id, operation, body) for _ in range(random.random() < 0.25)]
    result = record_request(stream_id, operation, body)
    [thread.join() for thread in duplicates]
    if result[0] == 200:
        recent_requests.append((stream_id, operation, body))
    return result


def send_command(stream_id, action, argument="", delay_ms=0, is_mistake=False):
    command = dict(id=create_id("c"), action=action, argument=argument, delayMs=delay_ms)
    event_type, data = ("Mistake", dict(command=command)) if is_mistake else ("Command", command)
    return send_write(stream_id, "signals", type=event_type, schemaVersion=1, data=data)


def send_signals():
    while not load_stopped.wait(0.04):
        weights = dict(pay=25, transfer=40, block=5, unblock=8, guard=10, throw=1, close=1)
        action = random.choices(list(weights), weights.values())[0]
        arguments = dict(pay=["ok", "slow", "fail"] * 12 + ["throw"], transfer=wallets).get(action, [""])
        delay_ms = 0 if action in ("guard", "block") else random.choice([0, 0, 0, 1, 300, 1500])
        send_command(random.choice(wallets), action, random.choice(arguments), delay_ms, random.random() < 0.2)
        if recent_requests and random.random() < 0.15:
            record_request(*random.choice(list(recent_requests)))


def repair_tasks():
    while not load_stopped.wait(0.08):
        stream_id = random.choice(wallets)
        tasks = record_request(stream_id, "query")[1].get("tasks")
        if not tasks:
            continue
        recent_tasks.append((stream_id, random.choice(tasks)["taskId"]))
        stream_id, task_id = recent_tasks[-1] if random.random() < 0.7 else random.choice(list(recent_tasks))
        operation = random.choice(["cancel-task"] * 3 + ["fail-delivery"] * 2 + ["retry-task", "unpark"])
        if operation == "cancel-task":
            send_write(stream_id, operation, taskId=task_id)
        elif operation != "fail-delivery":
            record_request(stream_id, operation, dict(taskId=task_id) if operation == "retry-task" else None)
        elif task_id.startswith("signal:"):
            record_request(stream_id, operation, dict(deliveryId=task_id[7:]))


def reset_workflows():
    while not load_stopped.wait(0.2):
        stream_id = random.choice(wallets)
        status, workflow = record_request(stream_id, "query")
        if status != 200:
            continue
        targets = [dict(toPosition=max(0, workflow["position"] - random.randrange(15))), dict(undoSignal="Mistake")] * 2
        targets += [dict(undoSignal="Mistake", sinceTimeMs=int(time.time() * 1000) - 1000)]
        targets += [dict(undoClose=True)] * (8 if workflow["status"] in ("COMPLETED", "CANCELLED") else 0)
        if random.random() < 0.08:
            send_write(stream_id, "cancel")
        else:
            options = dict(exact=random.random() < 0.02, dryRun=random.random() < 0.05)
            send_write(stream_id, "reset", **random.choice(targets), **options)


def read_history(stream_id):
    """Returns None for a deleted stream."""
    try:
        return cluster.read_records(stream_id)
    except KeyError:
        return None


def delete_workflows():
    while not load_stopped.wait(1):
        index = random.randrange(len(wallets))
        stream_id = wallets[index]
        for _ in range(random.choice([0, 10])):
            send_write(stream_id, "cancel")
            snapshots[stream_id] = read_history(stream_id) or snapshots.get(stream_id, [])
            if record_request(stream_id, "delete")[0] != 409:
                break
            time.sleep(0.15)
        wallets[index] = create_id("wallet/")


def split_partitions():
    while not load_stopped.wait(duration_seconds / 8):
        groups = cluster.get_status().get("groups", [])[1:]
        if groups:
            log_message("split", cluster.run_command("cluster", "split", random.choice(groups)["group"]["groupId"])[0])


def lose_nodes_in_outage():
    """Kills all nodes during a split, and declares a minority lost, before or after starting their empty disks."""
    cluster.wait_until_healthy()
    status = cluster.get_status()
    lost_indexes = fault_random.sample(range(node_count), replica_count // 2)
    is_replaced_first = fault_random.random() < 0.5
    cluster.start_command("cluster", "split", fault_random.choice(status["groups"][1:])["group"]["groupId"])
    wait_until(lambda: cluster.get_status()["mapVersion"] != status["mapVersion"], 60, "a split request", 0.02)
    time.sleep(fault_random.uniform(0, 0.6))
    cluster.stop_cluster()
    [shutil.rmtree(cluster.get_data_directory(index)) for index in lost_indexes]
    started_indexes = [index for index in range(node_count) if is_replaced_first or index not in lost_indexes]
    [cluster.start_node(index) for index in started_indexes]
    for index in started_indexes:
        wait_until(lambda: send_request(cluster.ports[index], "/health/live")[0] == 200, 90, "a live node")
    addresses = [cluster.get_address(index) for index in lost_indexes]
    node_ids = [node["node"]["nodeId"] for node in status["nodes"] if node["node"]["address"] in addresses]
    phases = [group["group"].get("splitPhase") for group in cluster.get_status().get("groups", [])]
    log_message("  lost", lost_indexes, "replaced first:", is_replaced_first, set(phases))
    cluster.run_checked("cluster", "remove", *node_ids, "--lost", "--yes")
    [cluster.start_node(index) for index in lost_indexes if not is_replaced_first]
    wait_until(lambda: len(cluster.get_status().get("nodes", [])) == node_count, 90, "the joins of the empty nodes")


def inject_fault(kind, index):
    hold_seconds = fault_random.choice([0.6, 1.5, 3, 5, 10])
    log_message("FAULT", kind, "node", index, hold_seconds)
    pids = cluster.get_node_pids(index)
    if kind in ("kill", "terminate", "empty_disk", "lost"):
        if kind == "terminate":
            cluster.signal_processes(pids[:1], signal.SIGTERM)
            cluster.processes[index].wait()
        elif kind != "kill":
            cluster.wait_until_healthy()
        cluster.kill_node(index)
        time.sleep(hold_seconds / 2)
        if kind == "lost":
            cluster.run_checked("cluster", "remove", cluster.get_address(index), "--lost", "--yes")
        if kind in ("empty_disk", "lost"):
            shutil.rmtree(cluster.get_data_directory(index))
        cluster.start_node(index)
    elif kind == "lost_in_outage":
        lose_nodes_in_outage()
    elif kind == "kill_all":
        cluster.stop_cluster()
        [cluster.start_node(other) for other in range(node_count)]
    elif kind == "drain":
        cluster.run_checked("cluster", "drain", cluster.get_address(index))
        cluster.run_checked("cluster", "drain", cluster.get_address(index), "--cancel")
    elif kind == "kill_worker":
        cluster.signal_processes(pids[1:], signal.SIGKILL)
        time.sleep(1)
    elif kind.startswith("pause"):
        pids = dict(pause=pids, pause_store=pids[:1], pause_worker=pids[1:])[kind]
        cluster.signal_processes(pids, signal.SIGSTOP)
        time.sleep(hold_seconds)
        cluster.signal_processes(pids, signal.SIGCONT)
    elif kind != "none":
        for peer in [7] if kind.startswith("client") else set(range(node_count)) - {index}:
            rules[8 * index + peer], rules[8 * peer + index] = not kind.endswith("_in"), not kind.endswith("_out")
        time.sleep(hold_seconds)
        rules[:] = bytes(64)


def start_proxied_cluster():
    """Returns the proxy, which ends with this process, and its matrix of blocked connections."""
    for name, source, options in [("shim.so", "clock_shim.c", "-shared -fPIC -ldl"), ("proxy", "proxy.c", "-lpthread")]:
        paths = ["-o", directory + "/" + name, SHARED_DIRECTORY + "/" + source]
        subprocess.run(["gcc", "-O2", *paths, *options.split()], check=True)
    for name in ("clock", "rules"):
        with open(directory + "/" + name, "wb+") as file:
            file.truncate(64)
            mapping = mmap.mmap(file.fileno(), 64)
    for index in range(node_count):
        cluster.node_environments[index] = dict(
            LD_PRELOAD=directory + "/shim.so", SOURCE_OCTET=str(10 + index), CLOCK_OFFSET_FILE=directory + "/clock"
        )
    arguments = [directory + "/proxy", directory + "/rules", str(base_port), str(node_count)]
    process = subprocess.Popen(arguments, stdin=subprocess.PIPE)
    cluster.start_cluster(2, replica_count)
    return process, mapping


def finish_tasks():
    """Removes every planned obstacle, and returns whether no workflow has a pending task."""
    task_count = 0
    for head in cluster.list_heads():
        stream_id = head["streamId"]
        workflow = record_request(stream_id, "query")[1]
        task_count += len(workflow["tasks"])
        if workflow["status"] == "OPEN" and workflow["state"]["blocked"]:
            send_command(stream_id, "unblock")
        for task in workflow["tasks"]:
            if workflow["status"] == "PARKED" and '"throw"' in json.dumps(task["data"]):
                send_write(stream_id, "cancel-task", taskId=task["taskId"])
    return task_count == 0


start_thread(SinkServer(("127.0.0.1", base_port + 19), SinkHandler).serve_forever)
secrets = {"PINLOG_SECRET_SINK_PORT": str(base_port + 19)}
cluster = Cluster(product_directory, directory + "/cluster", base_port, node_count, secrets, "", 10)
proxy, rules = start_proxied_cluster()
with open(HARNESS_DIRECTORY + "/Wallet.java") as source_file:
    cluster.run_checked("deploy", build_jar(product_directory, directory, "wallet", source_file.read()))
clients = [send_signals] * 6 + [repair_tasks] * 3 + [reset_workflows] * 2 + [delete_workflows, split_partitions]
threads, deadline, schedule = [start_thread(client) for client in clients], get_time() + duration_seconds, []
try:
    while get_time() < deadline:
        time.sleep(fault_random.uniform(2, 5))
        schedule = schedule or fault_random.sample(faults, len(faults))
        inject_fault(schedule.pop(), fault_random.randrange(node_count))
        is_ready = lambda: all(send_request(port, "/health/ready", None, 2)[0] == 200 for port in cluster.ports)
        wait_until(is_ready, 120, "ready nodes")
    load_stopped.set()
    [thread.join() for thread in threads]
    wait_until(finish_tasks, 120, "no pending tasks", 1)
except (TimeoutError, RuntimeError) as error:
    load_stopped.set()
    exit_codes = {index: process.poll() for index, process in cluster.processes.items()}
    problems.append("%s; exit codes %s\n%s" % (error, exit_codes, cluster.run_command("cluster", "status")[1]))
streams = {stream_id: read_history(stream_id) for stream_id in {call["stream"] for call in calls}}
deleted = {stream_id for stream_id, records in streams.items() if records is None}
streams.update({stream_id: snapshots.get(stream_id, []) for stream_id in deleted})
refusals, cursor = [], ""
while cursor is not None:
    page = cluster.call_api("/v1/deliveries?refused&limit=5000" + (cursor and "&cursor=" + cursor))[1]
    refusals, cursor = refusals + page["deliveries"], page["cursor"]
for command in (["replay"], ["cluster", "scrub"]):
    exit_code, output = cluster.run_command(*command)
    problems += [output] * (exit_code != 0)
output_path = tempfile.gettempdir() + "/repairs-%d" % seed
os.makedirs(output_path, exist_ok=True)
[shutil.copy(path, output_path) for path in glob.glob(directory + "/cluster/*.log")]
cluster.stop_cluster()
with open(output_path + ".pickle", "wb") as output_file:
    history = dict(calls=calls, effect_runs=effect_runs, streams=streams, deleted=deleted, refusals=refusals)
    pickle.dump(dict(history, problems=problems), output_file)
log_message("RECORDED", output_path + ".pickle")
sys.exit(check_file(output_path + ".pickle"))
