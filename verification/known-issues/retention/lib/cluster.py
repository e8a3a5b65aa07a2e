"""Starts local Pinlog nodes on loopback ports and drives them through the CLI and HTTP."""
import atexit, glob, http.client, json, os, re, shutil, signal, subprocess, sys, tempfile, threading, time, traceback

JAVA_HOME = os.environ["JAVA_HOME"]
BASE_PORT = int(os.environ.get("BASE_PORT", 26000))
IS_CONTROL = os.environ.get("CONTROL") == "1"
PRODUCT_DIRECTORY = os.path.abspath(sys.argv[1])
LIBRARY_DIRECTORY = os.path.dirname(os.path.abspath(__file__))
START_TIME = time.monotonic()
THREAD_STATE = threading.local()
signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))

WORK_DIRECTORY = tempfile.mkdtemp(prefix="p-")
os.chmod(WORK_DIRECTORY, 0o755)
if not os.environ.get("KEEP_WORK_DIRECTORY"):
    atexit.register(shutil.rmtree, WORK_DIRECTORY, True)


def get_time():
    return time.monotonic() - START_TIME


def log_message(*parts):
    print("[%6.1f]" % get_time(), *parts, flush=True)


def poll_until(predicate, timeout_seconds, interval_seconds=0.2):
    """Returns the first true value of predicate, or None after timeout_seconds."""
    deadline = get_time() + timeout_seconds
    while get_time() < deadline:
        value = predicate()
        if value:
            return value
        time.sleep(interval_seconds)
    return None


def wait_until(predicate, timeout_seconds, description, interval_seconds=0.2):
    value = poll_until(predicate, timeout_seconds, interval_seconds)
    if not value:
        raise TimeoutError("Timeout after %s s: expected %s" % (timeout_seconds, description))
    return value


def create_directory(name):
    os.makedirs(os.path.join(WORK_DIRECTORY, name), exist_ok=True)
    return os.path.join(WORK_DIRECTORY, name)


def send_request(port, path, body=None, timeout_seconds=30, method=None):
    """Returns (HTTP status, JSON body). Status 0 means a transport error with an unknown outcome."""
    connections = THREAD_STATE.__dict__.setdefault("connections", {})
    connection = connections.pop(port, None) or http.client.HTTPConnection("127.0.0.1", port)
    try:
        connection.timeout = timeout_seconds
        if connection.sock:
            connection.sock.settimeout(timeout_seconds)
        data = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
        connection.request(method or ("GET" if body is None else "POST"), path, data)
        response = connection.getresponse()
        text = response.read()
        connections[port] = connection
        return response.status, json.loads(text) if text[:1] in (b"{", b"[") else {"text": text.decode()}
    except (OSError, http.client.HTTPException) as error:
        connection.close()
        return 0, {"code": "TRANSPORT", "message": repr(error), "retryable": True}


def build_jar(name, source, product_directory=PRODUCT_DIRECTORY):
    """Compiles source against the SDK of product_directory, and returns the JAR's path."""
    directory = create_directory("build-" + name)
    with open(directory + "/Source.java", "w") as file:
        file.write(source)
    class_path = ":".join(glob.glob(product_directory + "/lib/*sdk*.jar"))
    subprocess.run(
        [
            JAVA_HOME + "/bin/javac",
            "-J-XX:TieredStopAtLevel=1",
            "-cp",
            class_path,
            "-d",
            directory + "/classes",
            directory + "/Source.java",
        ],
        check=True,
    )
    jar_path = os.path.join(WORK_DIRECTORY, name + ".jar")
    subprocess.run(
        [JAVA_HOME + "/bin/jar", "--create", "--file", jar_path, "-C", directory + "/classes", "."], check=True
    )
    return jar_path


def create_clock_environment(offset):
    """Returns the variables that shift one process's wall clock by a libfaketime offset, such as "+1h"."""
    libraries = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    if not libraries:
        raise RuntimeError("Expected libfaketimeMT.so.1, found none; install faketime")
    return {
        "LD_PRELOAD": libraries[0],
        "FAKETIME": offset,
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "FAKETIME_FORCE_MONOTONIC_FIX": "0",
    }


class Cluster:
    def __init__(
        self,
        node_count=1,
        name="cluster",
        port_offset=0,
        product_directory=PRODUCT_DIRECTORY,
        java_options="-Xmx384m",
        worker_heap="320m",
        advertise_offset=0,
    ):
        self.launcher = product_directory + "/bin/pinlog"
        self.directory = create_directory(name)
        self.ports = [BASE_PORT + port_offset + index for index in range(node_count)]
        self.processes, self.node_environments, self.worker_heap = {}, {}, worker_heap
        self.addresses = ",".join("127.0.0.1:%d" % (port + advertise_offset) for port in self.ports)
        common_options = "-XX:TieredStopAtLevel=1 -XX:-UseTransparentHugePages"
        self.environment = dict(
            os.environ,
            JAVA_HOME=JAVA_HOME,
            PINLOG_ADDRESS=self.addresses,
            PINLOG_WORKER_JAVA_OPTIONS=common_options,
            PINLOG_JAVA_OPTIONS="-Dpinlog.warmUp.maxSeconds=0 %s %s" % (common_options, java_options),
        )
        atexit.register(self.stop_cluster)

    def get_data_directory(self, index):
        return "%s/node%d" % (self.directory, index)

    def start_node(self, index):
        with open("%s/node%d.log" % (self.directory, index), "ab") as log_file:
            self.processes[index] = subprocess.Popen(
                [
                    self.launcher,
                    "node",
                    "--data-dir",
                    self.get_data_directory(index),
                    "--listen",
                    "127.0.0.1:%d" % self.ports[index],
                    "--advertise",
                    self.addresses.split(",")[index],
                    "--join",
                    self.addresses,
                    "--worker-heap",
                    self.worker_heap,
                ],
                env=dict(self.environment, **self.node_environments.get(index, {})),
                stdout=log_file,
                stderr=log_file,
                stdin=subprocess.DEVNULL,
            )

    def start_cluster(self, partition_count=2):
        for index in range(len(self.ports)):
            self.start_node(index)
        wait_until(lambda: all(send_request(port, "/health/live")[0] == 200 for port in self.ports), 120, "live nodes")
        self.run_checked("cluster", "init", "--nodes", len(self.ports), "--partitions", partition_count)
        self.wait_until_healthy()
        return self

    def get_node_pids(self, index):
        pids = [self.processes[index].pid]
        for path in glob.glob("/proc/%d/task/*/children" % pids[0]):
            try:
                with open(path) as file:
                    pids += [int(pid) for pid in file.read().split()]
            except OSError:
                pass
        return pids

    def signal_node(self, index, signal_number):
        for pid in self.get_node_pids(index):
            try:
                os.kill(pid, signal_number)
            except ProcessLookupError:
                pass

    def kill_node(self, index):
        if index in self.processes:
            if self.processes[index].poll() is None:
                self.signal_node(index, signal.SIGKILL)
            self.processes.pop(index).wait()

    def stop_node(self, index):
        """Stops the node with SIGTERM, which transfers its leaderships first."""
        self.processes[index].terminate()
        self.processes[index].wait(60)
        del self.processes[index]

    def replace_build(self, index, product_directory):
        """Restarts the node on another build, which later commands also use."""
        self.kill_node(index)
        self.launcher = product_directory + "/bin/pinlog"
        self.start_node(index)
        self.wait_until_healthy()

    def stop_cluster(self):
        for index in list(self.processes):
            self.kill_node(index)

    def start_command(self, *arguments, output=subprocess.PIPE):
        process = subprocess.Popen(
            [self.launcher, *map(str, arguments)],
            text=True,
            env=self.environment,
            stdout=output,
            stderr=subprocess.STDOUT,
            stdin=subprocess.DEVNULL,
        )
        atexit.register(process.kill)
        return process

    def run_command(self, *arguments, timeout_seconds=180):
        """Returns (exit code, output). The exit code is None after timeout_seconds."""
        process = self.start_command(*arguments)
        try:
            output = process.communicate(timeout=timeout_seconds)[0]
            return process.returncode, output.strip()
        except subprocess.TimeoutExpired:
            process.kill()
            return None, process.communicate()[0].strip()

    def run_logged(self, *arguments, **options):
        exit_code, output = self.run_command(*arguments, **options)
        log_message(
            "pinlog %s: exit code %s: %s"
            % (" ".join(map(str, arguments)), exit_code, " | ".join(output.splitlines()[-4:]))
        )
        return exit_code, output

    def run_checked(self, *arguments):
        exit_code, output = self.run_command(*arguments)
        if exit_code != 0:
            raise RuntimeError("pinlog %s: expected exit code 0, got %s: %s" % (arguments, exit_code, output))
        return output

    def call_api(self, path, body=None, method=None, timeout_seconds=60):
        """Retries retryable errors on the running nodes until timeout_seconds have passed."""
        deadline = get_time() + timeout_seconds
        while True:
            for index in list(self.processes):
                status, response = send_request(self.ports[index], path, body, method=method)
                if status == 200 or not response.get("retryable") or get_time() > deadline:
                    return status, response
            time.sleep(0.1)

    def call_checked(self, path, body=None, method=None):
        status, response = self.call_api(path, body, method)
        assert status == 200, "%s: expected status 200, got %d: %s" % (path, status, response)
        return response

    def wait_until_healthy(self, timeout_seconds=180):
        wait_until(lambda: self.call_api("/v1/cluster")[1].get("healthy"), timeout_seconds, "a healthy cluster")

    def send_signal(self, stream_id, event_type, request_id=None, **data):
        return self.call_checked(
            "/v1/workflows/%s/signals" % stream_id,
            {"requestId": request_id or os.urandom(8).hex(), "type": event_type, "schemaVersion": 1, "data": data},
        )

    def query_workflow(self, stream_id):
        return self.call_api("/v1/workflows/" + stream_id)[1]

    def delete_workflow(self, stream_id):
        return self.call_api("/v1/workflows/" + stream_id, method="DELETE")

    def is_deleted(self, stream_id):
        return self.call_api("/v1/streams/%s?limit=1" % stream_id)[0] == 410

    def read_records(self, stream_id, is_archived=False):
        records, position = [], 0
        while position is not None:
            page = self.call_checked(
                "/v1/streams/%s?from=%d%s" % (stream_id, position, "&archived" if is_archived else "")
            )
            records += page["records"]
            position = page["next"]
        return records

    def list_types(self, stream_id):
        return [record["type"] or record["kind"] for record in self.read_records(stream_id)]

    def read_rows(self, projection):
        """Waits until the projection is current, and returns its rows by key."""

        def read_current_page():
            page = self.call_api("/v1/projections/%s/rows" % projection)[1]
            return (
                page.get("lagMs") == 0 and not any(partition["rebuilding"] for partition in page["partitions"]) and page
            )

        return {
            row["key"]: row["value"]
            for row in wait_until(read_current_page, 90, "a current projection " + projection)["rows"]
        }

    def list_files_containing(self, text):
        paths = []
        for path in glob.glob(self.directory + "/node*/**", recursive=True):
            try:
                with open(path, "rb") as file:
                    if text.encode() in file.read():
                        paths.append(os.path.relpath(path, self.directory))
            except OSError:
                pass
        return paths


def start_upgraded_cluster(node_count, partition_count, previous_directory):
    """Initializes a cluster on an earlier release, and upgrades its nodes without raising the feature level."""
    cluster = Cluster(node_count, product_directory=previous_directory).start_cluster(partition_count)
    for index in range(node_count):
        cluster.replace_build(index, PRODUCT_DIRECTORY)
    return cluster


def run_reproduction(reproduce):
    """reproduce returns (is_correct, expected, found). Any exception is a set-up failure."""
    try:
        is_correct, expected, found = reproduce()
    except Exception:
        traceback.print_exc()
        print("SET-UP FAILURE")
        sys.exit(2)
    print("Expected:", expected)
    print("Found:   ", found)
    sys.exit(0 if is_correct else 1)
