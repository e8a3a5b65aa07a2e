"""Starts Pinlog nodes as separate processes on loopback ports, and drives them through the CLI and HTTP.

Exit status of a script that uses run_case: 0 if the product is correct, 1 on the bug, 2 on a set-up failure.
"""

import atexit
import glob
import http.client
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.parse

JAVA_HOME = os.environ.setdefault("JAVA_HOME", "/usr/lib/jvm/temurin-25-jdk-amd64")
BASE_PORT = int(os.environ.get("BASE_PORT", 13000))
IS_CONTROL = os.environ.get("CONTROL") == "1"
START_TIME = time.monotonic()
THREAD_STATE = threading.local()
JAVA_IMPORTS = "import io.pinlog.sdk.*; import java.math.*; import java.time.*; import java.util.*;\n"


def log_message(*parts):
    print("[%6.1f]" % (time.monotonic() - START_TIME), *parts, flush=True)


def wait_until(predicate, timeout_seconds, description):
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        value = predicate()
        if value:
            return value
        time.sleep(0.2)
    raise TimeoutError("Timeout after %s s: expected %s" % (timeout_seconds, description))


def send_request(port, path, body=None, method=None, timeout_seconds=20):
    """Returns (HTTP status, JSON body). Status 0 is a transport error with an unknown outcome."""
    connections = THREAD_STATE.__dict__.setdefault("connections", {})
    connection = connections.pop(port, None) or http.client.HTTPConnection("127.0.0.1", port, timeout=timeout_seconds)
    try:
        data = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
        connection.request(method or ("GET" if body is None else "POST"), path, data)
        response = connection.getresponse()
        text = response.read()
        connections[port] = connection
        return response.status, json.loads(text) if text[:1] in (b"{", b"[") else {"text": text.decode()}
    except (OSError, http.client.HTTPException) as error:
        connection.close()
        return 0, {"code": "TRANSPORT", "message": repr(error), "retryable": True}


def build_jar(installation, output_directory, name, source, resources=None):
    directory = os.path.join(output_directory, "build-" + name)
    os.makedirs(directory + "/classes")
    with open(directory + "/Source.java", "w") as file:
        file.write(JAVA_IMPORTS + source)
    subprocess.run(
        [
            JAVA_HOME + "/bin/javac",
            "-J-XX:TieredStopAtLevel=1",
            "-cp",
            glob.glob(installation + "/lib/pinlog-sdk*.jar")[0],
            "-d",
            directory + "/classes",
            directory + "/Source.java",
        ],
        check=True,
    )
    for path, text in (resources or {}).items():
        os.makedirs(os.path.dirname(directory + "/classes/" + path), exist_ok=True)
        with open(directory + "/classes/" + path, "w") as file:
            file.write(text)
    jar_path = os.path.join(output_directory, name + ".jar")
    subprocess.run(
        [JAVA_HOME + "/bin/jar", "--create", "--file", jar_path, "-C", directory + "/classes", "."], check=True
    )
    return jar_path


class Cluster:
    def __init__(self, installation, directory, base_port, node_count=3, environment=None, advertise_offset=0):
        self.installation = installation
        self.directory = directory
        self.ports = [base_port + index for index in range(node_count)]
        self.processes = {}
        self.node_options = []
        self.addresses = ",".join("127.0.0.1:%d" % (port + advertise_offset) for port in self.ports)
        self.environment = dict(
            os.environ,
            PINLOG_ADDRESS=self.addresses,
            PINLOG_JAVA_OPTIONS="-Xmx512m -XX:TieredStopAtLevel=1",
            PINLOG_WORKER_JAVA_OPTIONS="-XX:TieredStopAtLevel=1",
            **(environment or {}),
        )
        os.makedirs(directory, exist_ok=True)
        atexit.register(self.kill_nodes)

    def get_data_directory(self, index):
        return "%s/node%d" % (self.directory, index)

    def start_node(self, index, installation=None):
        with open("%s/node%d.log" % (self.directory, index), "ab") as log_file:
            self.processes[index] = subprocess.Popen(
                [
                    (installation or self.installation) + "/bin/pinlog",
                    "node",
                    "--data-dir",
                    self.get_data_directory(index),
                    "--listen",
                    "127.0.0.1:%d" % self.ports[index],
                    "--join",
                    ",".join(self.addresses.split(",")[:3]),
                    "--advertise",
                    self.addresses.split(",")[index],
                    "--worker-heap",
                    "384m",
                    *self.node_options,
                ],
                env=self.environment,
                stdout=log_file,
                stderr=log_file,
                stdin=subprocess.DEVNULL,
            )

    def start_nodes(self, installation=None):
        for index in range(len(self.ports)):
            self.start_node(index, installation)
        wait_until(lambda: all(send_request(port, "/health/live")[0] == 200 for port in self.ports), 120, "live nodes")

    def create_cluster(self, partition_count, installation=None):
        self.start_nodes(installation)
        self.run_checked(
            "cluster", "init", "--nodes", len(self.ports), "--partitions", partition_count, installation=installation
        )
        self.wait_until_healthy()
        return self

    def list_node_pids(self, index):
        pids = [self.processes[index].pid]
        for pid in pids:
            for path in glob.glob("/proc/%d/task/*/children" % pid):
                try:
                    with open(path) as file:
                        pids += [int(child) for child in file.read().split()]
                except OSError:
                    pass
        return pids

    def signal_node(self, index, signal_number):
        for pid in self.list_node_pids(index):
            try:
                os.kill(pid, signal_number)
            except ProcessLookupError:
                pass

    def kill_node(self, index):
        if index in self.processes:
            if self.processes[index].poll() is None:
                self.signal_node(index, signal.SIGKILL)
            self.processes.pop(index).wait()

    def kill_nodes(self):
        for index in list(self.processes):
            self.kill_node(index)

    def start_command(self, *arguments, installation=None, **options):
        process = subprocess.Popen(
            [(installation or self.installation) + "/bin/pinlog", *map(str, arguments)],
            text=True,
            env=self.environment,
            stdin=subprocess.DEVNULL,
            **{"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, **options},
        )
        atexit.register(process.kill)
        return process

    def run_command(self, *arguments, installation=None, timeout_seconds=150, output_limit=500):
        """Returns the exit status and the combined output."""
        process = self.start_command(*arguments, installation=installation)
        try:
            output = process.communicate(timeout=timeout_seconds)[0]
        except subprocess.TimeoutExpired:
            process.kill()
            output = process.communicate()[0] + "\nTimeout after %d s" % timeout_seconds
        summary = " ".join(
            os.path.basename(str(item)) if str(item).startswith("/") else str(item) for item in arguments
        )
        log_message("$ pinlog %s -> %d: %s" % (summary, process.returncode, " ".join(output.split())[-output_limit:]))
        return process.returncode, output.strip()

    def run_checked(self, *arguments, **options):
        exit_status, output = self.run_command(*arguments, **options)
        if exit_status != 0:
            raise RuntimeError("pinlog %s: expected exit status 0, found %d: %s" % (arguments, exit_status, output))
        return output

    def call_api(self, path, body=None, method=None, timeout_seconds=60):
        """Repeats retryable errors on the running nodes. Returns the JSON body."""
        deadline = time.monotonic() + timeout_seconds
        while True:
            for index in list(self.processes):
                status, response = send_request(self.ports[index], path, body, method)
                if status == 200 or not response.get("retryable") or time.monotonic() > deadline:
                    return response
            time.sleep(0.1)

    def call_checked(self, path, body=None, method=None):
        response = self.call_api(path, body, method)
        if "code" in response:
            raise RuntimeError("%s: expected success, found %s" % (path, response))
        return response

    def wait_until_healthy(self, timeout_seconds=150):
        wait_until(lambda: self.call_api("/v1/cluster").get("healthy"), timeout_seconds, "a healthy cluster")

    def send_checked(self, stream_id, request_id, event_type, data):
        return self.call_checked(
            "/v1/workflows/%s/signals" % stream_id,
            {"requestId": request_id, "type": event_type, "schemaVersion": 1, "data": data},
        )


def exit_process(exit_status):
    """Cleans up, and does not wait for the threads of a client's loop."""
    atexit._run_exitfuncs()
    sys.stdout.flush()
    os._exit(exit_status)


def run_case(test_function):
    """test_function(installation, work_directory) returns (is_correct, expected, found)."""
    signal.signal(signal.SIGTERM, lambda *_: exit_process(2))
    work_directory = tempfile.mkdtemp(prefix="pl-")
    os.chmod(work_directory, 0o755)
    if not os.environ.get("KEEP_WORK_DIRECTORY"):
        atexit.register(shutil.rmtree, work_directory, True)
    try:
        is_correct, expected, found = test_function(os.path.abspath(sys.argv[1]), work_directory)
    except Exception:
        traceback.print_exc()
        exit_process(2)
    print("expected:", expected)
    print("found:   ", found)
    exit_process(0 if is_correct else 1)
