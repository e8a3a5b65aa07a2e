"""Records client calls under faults. Usage: recorder.py PRODUCT_DIRECTORY BASE_PORT NODE_COUNT REPLICA_COUNT SECONDS SEED [FAULT,...]"""
import collections, itertools, mmap, pickle, random, socketserver, struct, traceback
from cluster import *
from application import create_source
from postgres import Postgres, SqlError

product_directory, base_port, node_count, replica_count, duration_seconds, seed = sys.argv[1], *map(int, sys.argv[2:7])
harness_directory, directory = os.path.dirname(os.path.abspath(__file__)), create_work_directory("run%d" % seed)
fault_random, events, id_counter = random.Random(seed), [], itertools.count()
load_stopped, readers_stopped, marker = threading.Event(), threading.Event(), [0]
jobs, logs, snapshots = collections.deque(maxlen=24), collections.deque(maxlen=6), {}
HAS_JDBC = os.environ.get("JDBC") == "1"
PROJECTIONS = ["account-counts", "job-counts"] + ["account-report", "job-report"] * HAS_JDBC
create_id = lambda prefix: "%s%d" % (prefix, next(id_counter))


class SinkHandler(socketserver.StreamRequestHandler):
    def handle(self):
        fields = self.rfile.readline().decode().split()
        if len(fields) == 4:
            events.append(
                dict(
                    kind="effect",
                    stream=fields[0],
                    id=fields[1],
                    key=fields[2],
                    attempt=int(fields[3]),
                    start=get_time(),
                    end=get_time(),
                )
            )
            self.wfile.write(b"1")


def record_call(kind, stream_id, path, body=None, timeout_seconds=None, method=None, **fields):
    event = dict(
        kind=kind,
        stream=stream_id,
        body=None if isinstance(body, bytes) else body,
        start=get_time(),
        port=random.choice(cluster.ports),
        **fields
    )
    status, response = send_request(
        event["port"], path, body, timeout_seconds or random.choice([1.5, 1.5, 4, 20]), method
    )
    event.update(end=get_time(), status=status, response=response)
    if isinstance(response.get("state"), dict):
        response["state"].pop("padding", None)
    if kind == "changes" and status == 200:
        event["response"] = dict(
            caughtUp=response["caughtUp"],
            watermarks=[
                (mark["slots"]["start"], mark["slots"]["end"], mark["logIndex"]) for mark in response["watermarks"]
            ],
            changes=[
                (
                    change["streamId"],
                    change["position"],
                    "DELETED" if change["kind"] == "DELETED" else (change["digest"] or "")[:12],
                    change["logIndex"],
                )
                for change in response["changes"]
            ],
        )
    events.append(event)
    if status != 200 and response.get("retryable"):
        time.sleep(0.03)
    return status, response


def retry_call(*arguments, **fields):
    deadline = get_time() + 150
    while True:
        status, response = record_call(*arguments, **fields)
        if status == 200 or not response.get("retryable") or get_time() > deadline:
            return status, response


def choose_account():
    return (
        "account/%d" % int(40 * random.random() ** 2.5)
        if random.random() < 0.75
        else "account/x%d" % random.randrange(12)
    )


def choose_job():
    return random.choice(list(jobs) or ["job/none"])


def create_operation(**overrides):
    request_id = create_id("r")
    targets = [random.choice([choose_account] * 3 + [choose_job])() for _ in range(random.choice([0, 0, 0, 1, 1, 2]))]
    return dict(
        requestId=request_id,
        type="Operation",
        schemaVersion=1,
        data=dict(
            dict(
                id=request_id,
                guard=random.choice([-1, -1, 0, 1]),
                timer=random.choice(["a", "b", "c", request_id]),
                timerMs=random.choice([0, 0, 0, 0, -1, 50, 700, 700, 3000]),
                effect=random.choice([""] * 10 + ["ok", "ok", "retry", "slow", "fail"]),
                targets=targets * random.choice([1, 1, 2]),
                complete=False,
                marker=marker[0],
            ),
            **overrides
        ),
    )


def send_signal(stream_id, body):
    return retry_call("signal", stream_id, "/v1/workflows/%s/signals" % stream_id, body)


def send_signals():
    sent = collections.deque(maxlen=300)
    while not load_stopped.wait(0.07):
        stream_id, body = choose_account(), create_operation()
        if "x" in stream_id and random.random() < 0.2:
            body = dict(body, type="Mistake", data=dict(id=body["requestId"]))
        if send_signal(stream_id, body)[0] == 200:
            sent.append((stream_id, body))
        if sent and random.random() < 0.1:
            send_signal(*random.choice(sent))
        if random.random() < 0.4:
            record_call("query", stream_id, "/v1/workflows/" + stream_id)


def read_history(stream_id, suffix=""):
    records, position = [], 0
    while position is not None:
        status, page = cluster.call_api("/v1/streams/%s?from=%d%s" % (stream_id, position, suffix))
        if status != 200:
            return None if status != 404 else []
        records, position = records + page["records"], page["next"]
    return records


def delete_stream(stream_id, collection):
    for _ in range(8):
        snapshots[stream_id] = (
            read_history(stream_id) or read_history(stream_id, "&archived") or snapshots.get(stream_id, [])
        )
        if retry_call("delete", stream_id, "/v1/%s/%s" % (collection, stream_id), method="DELETE")[0] != 409:
            return
        time.sleep(0.3)


def run_jobs():
    while not load_stopped.wait(0.05):
        stream_id = create_id("job/")
        path = "/v1/workflows/" + stream_id
        jobs.append(stream_id)
        for index in range(random.randint(1, 4)):
            send_signal(stream_id, create_operation(**({} if index else dict(guard=-1))))
        for _ in range(3):
            time.sleep(random.uniform(0, 0.2))
            if random.random() < 0.3:
                retry_call("cancel", stream_id, path + "/cancel", dict(requestId=create_id("c")))
            else:
                send_signal(stream_id, create_operation(guard=-1, complete=True))
            if random.random() < 0.7:
                break
            time.sleep(random.choice([0, 0.2, random.uniform(0.8, 2)]))
            retry_call("reset", stream_id, path + "/reset", dict(requestId=create_id("x"), undoClose=True))
        if random.random() < 0.5:
            delete_stream(stream_id, "workflows")
            send_signal(stream_id, create_operation(guard=-1))


def repair_workflows():
    while not load_stopped.wait(0.35):
        stream_id = "account/x%d" % random.randrange(12)
        path = "/v1/workflows/" + stream_id
        status, workflow = retry_call("query", stream_id, path)
        if status != 200:
            continue
        if random.random() < 0.5:
            target = random.choice(
                [dict(toPosition=max(0, workflow["position"] - random.randrange(25)))] * 2
                + [dict(undoSignal="Mistake")] * 3
                + [dict(undoMigration=True)]
            )
            retry_call(
                "reset", stream_id, path + "/reset", dict(target, requestId=create_id("x"), exact=random.random() < 0.1)
            )
        elif workflow["tasks"]:
            task = random.choice(workflow["tasks"])
            retry_call(
                "cancel_task", stream_id, path + "/cancel-task", dict(requestId=create_id("k"), taskId=task["taskId"])
            )


def read_streams():
    while not load_stopped.wait(0.04):
        stream_id = random.choice(
            [
                choose_account(),
                choose_job(),
                "ledger/%d" % random.randrange(6),
                random.choice(list(logs) or ["ledger/0"]),
            ]
        )
        record_call(
            "read", stream_id, "/v1/streams/%s?limit=3&from=%d" % (stream_id, random.choice([0, random.randrange(200)]))
        )
        if stream_id[0] in "aj":
            record_call("query", stream_id, "/v1/workflows/" + stream_id)


def append_records():
    known_epochs = {}
    while not load_stopped.is_set():
        is_short, owner = random.random() < 0.25, create_id("owner")
        stream_id = create_id("log/") if is_short else "ledger/%d" % random.randrange(6)
        body = (
            dict(owner=owner, requestId=create_id("h"), expectedEpoch=known_epochs[stream_id])
            if stream_id in known_epochs and random.random() < 0.4
            else dict(owner=owner)
        )
        status, grant = (retry_call if "requestId" in body else record_call)(
            "handoff", stream_id, "/v1/streams/%s/handoff" % stream_id, body
        )
        if status != 200:
            continue
        known_epochs[stream_id] = grant["epoch"]
        logs.extend([stream_id] * is_short)
        status, page = retry_call("read", stream_id, "/v1/streams/%s?limit=1" % stream_id)
        position = page["head"]["position"] + 1 if status == 200 else 0
        for _ in range(random.randrange(2, 25)):
            time.sleep(random.choice([0.02] * 30 + [1.2]))
            records = [
                dict(requestId=create_id("a"), type="Entry", schemaVersion=1, data=dict(owner=owner))
                for _ in range(random.randint(1, 3))
            ]
            error_offset = random.choice([0] * 15 + [1])
            status, _ = retry_call(
                "append",
                stream_id,
                "/v1/streams/%s/records" % stream_id,
                dict(epoch=grant["epoch"], expectedPosition=position + error_offset, records=records),
            )
            if status == 200:
                position += len(records)
            elif not error_offset:
                break
        if is_short:
            delete_stream(stream_id, "streams")


def read_changes(types, pause_seconds, page_count=10**9):
    while not readers_stopped.is_set():
        cursor, name = "", create_id("subscriber")
        for _ in range(page_count):
            is_last = readers_stopped.wait(random.uniform(0, pause_seconds))
            status, page = record_call(
                "changes",
                None,
                "/v1/changes?types=%s&cursor=%s" % (types, cursor),
                None,
                6,
                subscriber=name,
                types=types,
            )
            cursor = page["cursor"] if status == 200 else cursor
            if is_last and status == 200 and page["caughtUp"] and not page["changes"]:
                return events.append(
                    dict(kind="subscriber_end", subscriber=name, types=types, start=get_time(), end=get_time())
                )


def read_projections():
    while not load_stopped.wait(0.1):
        stream_id = random.choice([choose_account(), choose_account(), choose_job()])
        name = stream_id.split("/")[0] + "-counts"
        if random.random() < 0.5:
            record_call("projection", None, "/v1/projections/%s/rows?limit=10000" % name, name=name)
            continue
        status, step = record_call("query", stream_id, "/v1/workflows/" + stream_id)
        if status == 200:
            record_call(
                "applied",
                stream_id,
                "/v1/projections/%s/applied/%s?position=%d&timeoutMs=1000" % (name, stream_id, step["position"]),
                name=name,
                position=step["position"],
            )
            record_call("projection", stream_id, "/v1/projections/%s/rows/%s" % (name, stream_id), name=name)


def read_table(name, **fields):
    start_time = get_time()
    try:
        row = postgres.execute_sql(
            "SELECT (SELECT json_agg(ARRAY[group_id, lower(slots), upper(slots), watermark]) FROM {0}.pinlog_watermarks), (SELECT json_agg(totals) FROM {0}.totals)".format(
                name.replace("-", "_")
            )
        )[0]
    except (SqlError, OSError):
        return
    partitions = [
        dict(
            groupId=part[0],
            slots=dict(start=part[1], end=part[2]),
            watermark=part[3],
            lagMs=1,
            version=0,
            rebuilding=False,
            error="",
        )
        for part in json.loads(row[0])
    ]
    rows = [
        dict(
            key=item["stream_id"],
            value=dict(count=item["row_count"], positionSum=item["position_sum"], resetCount=item["reset_count"]),
        )
        for item in json.loads(row[1] or "[]")
    ]
    events.append(
        dict(
            kind="projection",
            stream=None,
            name=name,
            start=start_time,
            end=get_time(),
            status=200,
            response=dict(partitions=partitions, rows=rows, next="sql"),
            **fields
        )
    )


def read_tables():
    while HAS_JDBC and not load_stopped.wait(0.3):
        stream_id = random.choice([choose_account(), choose_job()])
        name = stream_id.split("/")[0] + "-report"
        status, step = record_call("query", stream_id, "/v1/workflows/" + stream_id)
        if status == 200 and random.random() < 0.5:
            record_call(
                "applied",
                stream_id,
                "/v1/projections/%s/applied/%s?position=%d&timeoutMs=1000" % (name, stream_id, step["position"]),
                name=name,
                position=step["position"],
            )
        read_table(name)


def list_streams():
    while not load_stopped.wait(0.5):
        stream_type, heads, cursor = random.choice(["", "account", "job"]), [], ""
        start_time, limit = get_time(), random.choice([3, 7, 50])
        while cursor is not None and not load_stopped.wait(0.1):
            status, page = cluster.call_api(
                "/v1/streams?limit=%d&type=%s%s" % (limit, stream_type, cursor and "&cursor=" + cursor)
            )
            if status != 200:
                break
            heads, cursor = heads + page["streams"], page["cursor"]
        if cursor is None:
            events.append(dict(kind="list", type=stream_type, heads=heads, start=start_time, end=get_time()))


def run_command(*arguments):
    start_time = get_time()
    exit_code, output = cluster.run_command(*arguments, timeout_seconds=150)
    events.append(
        dict(kind="command", arguments=arguments, exit_code=exit_code, output=output, start=start_time, end=get_time())
    )
    log_message("  command", *arguments, "->", exit_code, output[-300:].replace("\n", " | ") if exit_code else "")
    return exit_code


def run_rollout(action, jar=None, query=""):
    request_id = create_id("rollout")
    path, body = (
        ("/v1/deployments?requestId=%s%s" % (request_id, query), open(jars[jar], "rb").read())
        if jar
        else ("/v1/applications/bank/" + action, dict(requestId=request_id))
    )
    status, response = retry_call("rollout", None, path, body, 30, action=action, jar=jar, request_id=request_id)
    log_message(
        "  rollout",
        action,
        jar,
        query,
        "->",
        status,
        response.get("phase"),
        response.get("generation"),
        str(response.get("message") or response.get("failure") or "")[:300],
    )
    return status == 200


def run_rollouts():
    for version in range(1, VERSION_COUNT + 1):

        def run_divergent_takeover():
            if run_rollout("takeover", (version, "d"), "&takeover"):
                marker[0] = version
                time.sleep(3)
                marker[0] = 0
                time.sleep(3)

        deploy_release = lambda build, query: lambda: run_rollout("deploy", (version, build), query)
        steps = (
            [
                deploy_release("a", "&ramp=50"),
                deploy_release("a", ""),
                lambda: run_rollout("rollback"),
                deploy_release("a", ""),
                lambda: run_command(
                    "workflow", "migrate", "account", "--from", "1..%d" % (version - 1), "--to", version
                ),
            ]
            if version > 1
            else []
        )
        steps += [
            deploy_release("b", "&takeover"),
            lambda: run_rollout("rollback"),
            lambda: run_command("projection", "rebuild", random.choice(PROJECTIONS)),
            run_divergent_takeover,
            deploy_release("b", "&takeover"),
            lambda: run_rollout("finalize"),
            lambda: run_rollout("rollback"),
        ]
        for step in steps:
            if load_stopped.wait(random.uniform(0, 4)):
                return
            step()


def split_partitions():
    for _ in range(int(os.environ.get("SPLIT_COUNT", 10))):
        if load_stopped.wait(random.uniform(0, duration_seconds / 7)):
            return
        groups = [group["group"] for group in cluster.get_status().get("groups", [])[1:]]
        if groups:
            run_command("cluster", "split", random.choice(groups)["groupId"])


def start_thread(target, *arguments):
    thread = threading.Thread(target=target, args=arguments, daemon=True)
    thread.start()
    return thread


def map_file(path, size):
    with open(path, "wb+") as file:
        file.write(bytes(size))
        file.flush()
        return mmap.mmap(file.fileno(), size)


def inject_fault(kind, index, hold_seconds):
    others = [other for other in range(node_count) if other != index]
    if kind in ("kill", "kill_store", "terminate"):
        if kind != "kill":
            cluster.signal_processes(
                [cluster.processes[index].pid], signal.SIGKILL if kind == "kill_store" else signal.SIGTERM
            )
            cluster.processes[index].wait()
        cluster.kill_node(index)
        time.sleep(hold_seconds / 2)
        cluster.start_node(index)
    elif kind in ("empty_disk", "old_disk", "corrupt_disk"):
        cluster.wait_until_healthy()
        cluster.kill_node(index)
        data_directory = cluster.get_data_directory(index)
        copy_directory = data_directory + "-copy"
        if kind == "empty_disk":
            shutil.rmtree(data_directory)
            shutil.rmtree(copy_directory, True)
        elif kind == "corrupt_disk":
            paths = [
                path
                for path in glob.glob(data_directory + "/groups/*/*")
                if os.path.isfile(path) and os.path.getsize(path) > 100
            ]
            for path in fault_random.sample(paths, min(2, len(paths))):
                with open(path, "r+b") as file:
                    file.seek(fault_random.randrange(os.path.getsize(path)))
                    file.write(b"\xa5\x5a")
        else:
            if not os.path.exists(copy_directory):
                subprocess.run(["cp", "-a", data_directory, copy_directory], check=True)
                cluster.start_node(index)
                time.sleep(3)
                cluster.wait_until_healthy()
                time.sleep(hold_seconds)
                cluster.kill_node(index)
            shutil.rmtree(data_directory)
            subprocess.run(["cp", "-a", copy_directory, data_directory], check=True)
        cluster.start_node(index)
        time.sleep(3)
        if kind == "corrupt_disk":
            cluster.wait_until_healthy()
            run_command("cluster", "scrub")
        cluster.wait_until_healthy()
    elif kind == "former_member":
        cluster.wait_until_healthy()
        cluster.kill_node(index)
        data_directory = cluster.get_data_directory(index)
        shutil.rmtree(data_directory + "-copy", True)
        os.rename(data_directory, data_directory + "-former")
        cluster.start_node(index)
        time.sleep(8 + hold_seconds)
        cluster.kill_node(index)
        shutil.rmtree(data_directory)
        os.rename(data_directory + "-former", data_directory)
        cluster.start_node(index)
        time.sleep(3)
        cluster.wait_until_healthy()
    elif kind == "interrupted_drain":
        drain = start_thread(run_command, "cluster", "drain", cluster.get_address(index))
        time.sleep(2 + hold_seconds / 2)
        inject_fault(
            fault_random.choice(["kill", "cut", "power_off"]), fault_random.randrange(node_count), hold_seconds
        )
        drain.join()
        run_command("cluster", "drain", cluster.get_address(index), "--cancel")
    elif kind == "drain":
        run_command("cluster", "drain", cluster.get_address(index))
        run_command("cluster", "drain", cluster.get_address(index), "--cancel")
    elif kind == "purge":
        run_command("cluster", "purge")
    elif kind == "power_off":
        cluster.stop_cluster()
        [cluster.start_node(other) for other in range(node_count)]
    elif kind == "kill_worker":
        cluster.signal_processes(cluster.get_worker_pids(index), signal.SIGKILL)
        time.sleep(1)
    elif kind == "database_crash":
        postgres.crash_server()
        time.sleep(hold_seconds / 2)
        postgres.start_server()
    elif kind == "clock":
        clocks[index][:] = struct.pack("q", fault_random.choice([-20000, -3000, -300, 0, 0, 300, 3000, 20000]))
    elif kind.startswith("pause"):
        pids = cluster.get_node_pids(index)
        pids = {
            "pause": pids,
            "pause_store": pids[:1],
            "pause_worker": pids[1:],
            "pause_all_workers": [pid for other in range(node_count) for pid in cluster.get_worker_pids(other)],
        }[kind]
        cluster.signal_processes(pids, signal.SIGSTOP)
        time.sleep(hold_seconds)
        cluster.signal_processes(pids, signal.SIGCONT)
    else:
        peers = (
            [fault_random.choice(others)]
            if kind.startswith("link")
            else [7]
            if kind.startswith("client")
            else others + fault_random.choice([[], [7]])
        )
        cells = ([] if kind.endswith("_in") else [8 * index + peer for peer in peers]) + (
            [] if kind.endswith("_out") else [8 * peer + index for peer in peers]
        )
        for cell in cells:
            rules[cell] = 2 if kind.endswith("_close") else 1
        time.sleep(hold_seconds)
        for cell in cells:
            rules[cell] = 0


def record_fault(kind, index):
    hold_seconds, start_time = fault_random.choice([0.55, 0.8, 1.5, 3, 3, 5, 10]), get_time()
    log_message("FAULT", kind, "node", index, hold_seconds)
    inject_fault(kind, index, hold_seconds)
    events.append(dict(kind="fault", fault=kind, node=index, start=start_time, end=get_time()))


VERSION_COUNT = int(os.environ.get("VERSION_COUNT", 4))
FAULTS = (
    sys.argv[7].split(",")
    if len(sys.argv) > 7
    else "kill kill_store terminate kill_worker pause pause_store pause_worker cut cut_in cut_out cut_close link link_out client_in client_out clock clock clock".split()
)
jar_directory = os.environ.get("JAR_DIRECTORY", directory)
jars = {
    (version, build): "%s/v%d%s.jar" % (jar_directory, version, build)
    for version in range(1, VERSION_COUNT + 1)
    for build in "abd"
}
[
    thread.join()
    for thread in [
        start_thread(build_jar, product_directory, jar_directory, "v%d%s" % key, create_source(*key, HAS_JDBC))
        for key, path in jars.items()
        if not os.path.exists(path)
    ]
]
subprocess.run(
    "gcc -shared -fPIC -O2 -o {0}/shim.so {1}/clock_shim.c -ldl && gcc -O2 -o {0}/proxy {1}/proxy.c -lpthread && mkdir {0}/archive".format(
        directory, harness_directory
    ),
    shell=True,
    check=True,
)
(
    socketserver.ThreadingTCPServer.allow_reuse_address,
    socketserver.ThreadingTCPServer.daemon_threads,
    socketserver.ThreadingTCPServer.request_queue_size,
) = (True, True, 512)
start_thread(socketserver.ThreadingTCPServer(("127.0.0.1", base_port + 19), SinkHandler).serve_forever)
postgres = HAS_JDBC and Postgres(directory + "/postgres", base_port + 18)
cluster = Cluster(
    product_directory,
    directory + "/cluster",
    base_port,
    node_count,
    {
        "PINLOG_SECRET_SINK_PORT": str(base_port + 19),
        "PINLOG_SECRET_REPORTS": "jdbc:postgresql://127.0.0.1:%d/postgres?user=postgres" % (base_port + 18),
    },
    os.environ.get("NODE_JAVA_OPTIONS", ""),
    10,
)
rules, clocks = map_file(directory + "/rules", 64), [
    map_file("%s/clock%d" % (directory, index), 8) for index in range(node_count)
]
cluster.node_environments = {
    index: dict(
        LD_PRELOAD=directory + "/shim.so",
        SOURCE_OCTET=str(10 + index),
        CLOCK_OFFSET_FILE="%s/clock%d" % (directory, index),
    )
    for index in range(node_count)
}
proxy = subprocess.Popen(
    [directory + "/proxy", directory + "/rules", str(base_port), str(node_count)], stdin=subprocess.PIPE
)
cluster.start_cluster(4, replica_count)
assert run_rollout("deploy", (1, "a"))
cluster.run_checked("retention", "set", "job", "--closed-after", "1s", "--archive", "file://%s/archive" % directory)
log_message("work directory", directory, "wall clock offset", time.time() - get_time())
java_load = subprocess.Popen(
    [
        JAVA_HOME + "/bin/java",
        "-Xmx400m",
        "-XX:TieredStopAtLevel=1",
        "--enable-native-access=ALL-UNNAMED",
        "--sun-misc-unsafe-memory-access=allow",
        "-cp",
        product_directory + "/lib/*",
        harness_directory + "/JavaLoad.java",
        cluster.addresses,
        directory + "/java.jsonl",
        os.environ.get("JAVA_RATE", "250"),
    ],
    stdin=subprocess.PIPE,
    stdout=subprocess.DEVNULL,
)
writers = [
    start_thread(target)
    for target in [send_signals] * 8
    + [run_jobs] * 4
    + [append_records] * 4
    + [read_streams, read_projections] * 2
    + [read_tables, repair_workflows, list_streams, run_rollouts, split_partitions]
]
readers = [
    start_thread(read_changes, *arguments)
    for arguments in [("", 0.3), ("job,log", 6), ("account,job", 1.5), ("job,ledger,log", 1, 15)]
]
deadline, schedule, problems = get_time() + duration_seconds, [], []
try:
    time.sleep(6)
    while get_time() < deadline:
        time.sleep(fault_random.uniform(0.5, 2.5))
        if FAULTS == ["none"]:
            continue
        schedule = schedule or fault_random.sample(FAULTS, len(FAULTS))
        indexes = fault_random.sample(range(node_count), 2)
        second = (
            [
                start_thread(
                    record_fault,
                    fault_random.choice([kind for kind in FAULTS if kind not in ("power_off", "database_crash")]),
                    indexes[1],
                )
            ]
            if schedule[-1] != "power_off" and fault_random.random() < float(os.environ.get("SECOND_FAULT_RATE", 0))
            else []
        )
        record_fault(schedule.pop(), indexes[0])
        [thread.join() for thread in second]
        wait_until(
            lambda: all(send_request(port, "/health/ready", None, 2)[0] == 200 for port in cluster.ports),
            90,
            "ready nodes",
        )
except Exception:
    traceback.print_exc()
    problems.append(cluster.run_command("cluster", "status")[1])
    log_message("STUCK", problems[-1])
load_stopped.set()
java_load.stdin.close()
for clock in clocks:
    clock[:] = struct.pack("q", 25000 if "clock" in FAULTS else 0)
[thread.join() for thread in writers]
java_load.wait()
previous_heads, heads = None, cluster.list_heads()
while heads != previous_heads:
    time.sleep(5)
    previous_heads, heads = heads, cluster.list_heads()
settle_time = get_time()
for name in PROJECTIONS:
    try:
        wait_until(lambda: cluster.call_api("/v1/projections/" + name)[1].get("lagMs") == 0, 60, "no lag in " + name, 1)
    except TimeoutError:
        problems.append(cluster.call_api("/v1/projections/" + name)[1])
    read_table(name, is_final=True) if "report" in name else retry_call(
        "projection", None, "/v1/projections/%s/rows?limit=10000" % name, name=name, is_final=True
    )
readers_stopped.set()
streams, deleted = {}, {}
for stream_id in {head["streamId"] for head in heads} | {event["stream"] for event in events if event.get("stream")}:
    streams[stream_id] = read_history(stream_id)
    if streams[stream_id] is None:
        archived = read_history(stream_id, "&archived")
        streams[stream_id], deleted[stream_id] = (
            archived or snapshots.get(stream_id, []),
            "archived" if archived else "requested",
        )
[thread.join(60) for thread in readers]
refusals, cursor = [], ""
while cursor is not None:
    page = cluster.call_api("/v1/deliveries?refused&limit=5000" + (cursor and "&cursor=" + cursor))[1]
    refusals, cursor = refusals + page["deliveries"], page["cursor"]
run_command("replay")
run_command("cluster", "scrub")
history = dict(
    events=events + [json.loads(line) for line in open(directory + "/java.jsonl") if line.endswith("}\n")],
    streams=streams,
    deleted=deleted,
    heads=heads,
    refusals=refusals,
    problems=problems,
    start_time=START_TIME,
    settle_time=settle_time,
    wall_offset=time.time() - get_time(),
    generations=cluster.call_api("/v1/applications/bank/generations")[1],
    applications=cluster.call_api("/v1/applications")[1],
    releases={key: __import__("hashlib").sha256(open(path, "rb").read()).hexdigest() for key, path in jars.items()},
)
output_path = tempfile.gettempdir() + "/history-%d" % seed
pickle.dump(history, open(output_path + ".pickle", "wb"))
os.makedirs(output_path, exist_ok=True)
[shutil.copy(path, output_path) for path in glob.glob(directory + "/cluster/*.log")]
cluster.stop_cluster()
log_message("RECORDED", output_path + ".pickle")
sys.exit(subprocess.run([sys.executable, harness_directory + "/checker.py", output_path + ".pickle"]).returncode)
