"""Fixture of the reproduction scripts: a local cluster, a release builder and assertions.

Usage of each script: SCRIPT INSTALLATION_DIRECTORY. It reads JAVA_HOME, BASE_PORT (default 24000),
NODE_COUNT (default 3) and CONTROL (1 omits the trigger).
Exit status: 0 if the product is correct, 1 on the bug, 2 on a set-up failure.
"""

import decimal
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.error
import urllib.request
import uuid
from pathlib import Path

IS_CONTROL = os.environ.get("CONTROL") == "1"
JAVA_IMPORTS = (
    "import io.pinlog.sdk.*; import java.math.*; import java.time.*; import java.util.*;"
    " import java.util.stream.*;\n"
)
HTTP_OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))
check_results = []


def check_equal(description, expected, actual):
    check_results.append((description, expected, actual))


def wait_until(read_value, is_final, timeout_seconds=15):
    """Returns the first value for which is_final holds, or the last value after the timeout."""
    deadline = time.monotonic() + timeout_seconds
    while True:
        value = read_value()
        if is_final(value) or time.monotonic() > deadline:
            return value
        time.sleep(0.2)


class Cluster:
    def __init__(self, installation_directory, work_directory, base_port):
        self.launcher = installation_directory / "bin/pinlog"
        self.sdk_jar = next((installation_directory / "lib").glob("pinlog-sdk*.jar"))
        self.work_directory = work_directory
        self.data_directory = work_directory / "cluster"
        self.base_port = base_port
        self.address = f"127.0.0.1:{base_port}"
        self.jdk = Path(os.environ["JAVA_HOME"])
        self.environment = {
            "PINLOG_JAVA_OPTIONS": "-Xmx768m",
            **os.environ,
            "PINLOG_ADDRESS": self.address,
            "PINLOG_SECRET_WORK_DIRECTORY": str(work_directory),
        }

    def start_nodes(self):
        self.run_command(
            "cluster",
            "start",
            "--nodes",
            os.environ.get("NODE_COUNT", 3),
            "--partitions",
            2,
            "--base-port",
            self.base_port,
            "--data-dir",
            self.data_directory,
        )

    def stop_nodes(self):
        self.try_command("cluster", "stop", "--data-dir", self.data_directory)

    def restart_nodes(self):
        self.stop_nodes()
        self.start_nodes()

    def try_command(self, *arguments):
        """Returns the exit status and the combined output of the CLI."""
        result = subprocess.run(
            [self.launcher, *map(str, arguments)],
            env=self.environment,
            text=True,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            timeout=240,
        )
        if arguments[0] != "cluster":
            summary = " ".join(str(getattr(argument, "name", argument)) for argument in arguments)
            print(f"$ pinlog {summary} -> {result.returncode}: {' '.join(result.stdout.split())[:900]}", flush=True)
        return result.returncode, result.stdout

    def run_command(self, *arguments):
        exit_status, output = self.try_command(*arguments)
        if exit_status != 0:
            raise RuntimeError(f"pinlog {arguments}: expected exit status 0, found {exit_status}: {output}")
        return output

    def build_release(self, name, source):
        source_directory = self.work_directory / name
        source_directory.mkdir()
        source_file = source_directory / "Release.java"
        source_file.write_text(JAVA_IMPORTS + source)
        class_directory = source_directory / "classes"
        jar = self.work_directory / f"{name}.jar"
        subprocess.run(
            [
                self.jdk / "bin/javac",
                "-J-XX:TieredStopAtLevel=1",
                "-cp",
                self.sdk_jar,
                "-d",
                class_directory,
                source_file,
            ],
            check=True,
        )
        subprocess.run([self.jdk / "bin/jar", "--create", "--file", jar, "-C", class_directory, "."], check=True)
        return jar

    def deploy_source(self, name, source, *options):
        jar = self.build_release(name, source)
        self.run_command("deploy", jar, *options)
        return jar

    def send_request(self, path, body=None):
        """Returns the JSON response. Repeats the request after a retryable error, for up to 30 s."""

        def send_once():
            request = urllib.request.Request(
                f"http://{self.address}{path}", body and body.encode(), {"Content-Type": "application/json"}
            )
            try:
                text = HTTP_OPENER.open(request, timeout=40).read()
            except urllib.error.HTTPError as error:
                text = error.read()
            return json.loads(text, parse_float=decimal.Decimal)

        return wait_until(send_once, lambda response: not response.get("retryable"), 30)

    def try_signal(self, stream_id, event_type, data, schema_version=1, request_id=None):
        body = json.dumps(
            {
                "requestId": request_id or str(uuid.uuid4()),
                "type": event_type,
                "schemaVersion": schema_version,
                "data": data,
            }
        )
        return self.send_request(f"/v1/workflows/{stream_id}/signals", body)

    def send_signal(self, stream_id, event_type, data, schema_version=1, request_id=None):
        response = self.try_signal(stream_id, event_type, data, schema_version, request_id)
        if "code" in response:
            raise RuntimeError(f"signal {event_type} to {stream_id}: expected success, found {response}")
        return response

    def get_workflow(self, stream_id):
        return self.send_request(f"/v1/workflows/{stream_id}")

    def get_state(self, stream_id):
        """Returns the state, or the whole response if the stream is parked or the query fails."""
        workflow = self.get_workflow(stream_id)
        return workflow if "code" in workflow or workflow.get("parking") else workflow["state"]

    def read_records(self, stream_id):
        return self.send_request(f"/v1/streams/{stream_id}?limit=1000")["records"]


def run_case(test_function):
    if len(sys.argv) != 2 or "JAVA_HOME" not in os.environ:
        print(f"usage: JAVA_HOME=JDK {sys.argv[0]} INSTALLATION_DIRECTORY", file=sys.stderr)
        sys.exit(2)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    with tempfile.TemporaryDirectory(prefix="pinlog-") as work_directory:
        cluster = None
        try:
            cluster = Cluster(
                Path(sys.argv[1]).resolve(), Path(work_directory), int(os.environ.get("BASE_PORT", 24000))
            )
            cluster.start_nodes()
            test_function(cluster)
        except Exception:
            traceback.print_exc()
            sys.exit(2)
        finally:
            if cluster:
                cluster.stop_nodes()
    for description, expected, actual in check_results:
        print(f"{'PASS' if expected == actual else 'FAIL'} {description}\n  expected: {expected}\n  found:    {actual}")
    sys.exit(0 if all(expected == actual for _, expected, actual in check_results) else 1)
