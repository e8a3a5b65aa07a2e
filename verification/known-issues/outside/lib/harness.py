"""Starts Pinlog nodes, PostgreSQL and MinIO on loopback ports. Exit codes: 0 correct, 1 bug, 2 set-up failure."""
import atexit, datetime, glob, hashlib, hmac, http.client, http.server, json, os, re, shutil, signal
import socket, subprocess, sys, tempfile, threading, time, traceback, urllib.parse

START_TIME = time.monotonic()
POSTGRES_BIN = os.environ.get("POSTGRES_BIN", "/usr/lib/postgresql/15/bin")
# With CONTROL=1, a script omits its trigger, and must exit with 0.
IS_CONTROL = os.environ.get("CONTROL") == "1"
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


def log_message(*parts):
    print("[%6.1f]" % (time.monotonic() - START_TIME), *parts, flush=True)


def get_base_port(default_port):
    return int(os.environ.get("BASE_PORT", default_port))


def poll_until(predicate, timeout_seconds, interval_seconds=0.2):
    """Returns the first true value of predicate, or None after timeout_seconds."""
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        value = predicate()
        if value:
            return value
        time.sleep(interval_seconds)
    return None


def wait_until(predicate, timeout_seconds, description):
    value = poll_until(predicate, timeout_seconds)
    if not value:
        raise TimeoutError("Timeout after %s s: expected %s" % (timeout_seconds, description))
    return value


def run_scenario(scenario):
    """scenario(install_directory, work_directory) returns (expected, found)."""
    try:
        install_directory = os.path.abspath(sys.argv[1])
        if not os.path.exists(install_directory + "/bin/pinlog"):
            install_directory = os.path.dirname(glob.glob(install_directory + "/*/bin")[0])
        work_directory = tempfile.mkdtemp(prefix="outside-")
        os.chmod(work_directory, 0o755)
        if not os.environ.get("KEEP_FILES"):
            atexit.register(shutil.rmtree, work_directory, True)
        expected, found = scenario(install_directory, work_directory)
    except Exception:
        traceback.print_exc()
        print("SET-UP FAILURE")
        sys.exit(2)
    print("expected:", expected)
    print("found:   ", found)
    sys.exit(0 if expected == found else 1)


def send_request(port, method, path, body=None, timeout_seconds=30):
    """Returns (HTTP status, JSON body). Status 0 is a transport error."""
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout_seconds)
    try:
        connection.request(method, path, None if body is None else json.dumps(body).encode())
        response = connection.getresponse()
        text = response.read()
        return response.status, json.loads(text) if text[:1] == b"{" else {"text": text.decode()}
    except (OSError, http.client.HTTPException) as error:
        return 0, {"code": "TRANSPORT", "message": repr(error), "retryable": True}
    finally:
        connection.close()


def build_release(install_directory, work_directory, name, source, resources=None):
    """Compiles source against the SDK. resources maps further entry names to their bytes."""
    directory = "%s/build-%s" % (work_directory, name)
    os.makedirs(directory + "/classes")
    with open(directory + "/Source.java", "w") as file:
        file.write(source)
    for entry_name, content in (resources or {}).items():
        with open(directory + "/classes/" + entry_name, "wb") as file:
            file.write(content)
    java_bin = os.environ["JAVA_HOME"] + "/bin/"
    class_path = ":".join(
        glob.glob(install_directory + "/lib/*sdk*.jar") + glob.glob(install_directory + "/lib/jspecify*")
    )
    subprocess.run(
        [
            java_bin + "javac",
            "-J-XX:TieredStopAtLevel=1",
            "-proc:none",
            "-cp",
            class_path,
            "-d",
            directory + "/classes",
            directory + "/Source.java",
        ],
        check=True,
    )
    jar_path = "%s/%s.jar" % (work_directory, name)
    subprocess.run([java_bin + "jar", "--create", "--file", jar_path, "-C", directory + "/classes", "."], check=True)
    return jar_path


class Cluster:
    def __init__(self, install_directory, directory, base_port, node_count=1, environment=None, java_options=""):
        self.launcher = install_directory + "/bin/pinlog"
        self.directory = directory
        self.ports = [base_port + index for index in range(node_count)]
        self.addresses = ",".join("127.0.0.1:%d" % port for port in self.ports)
        self.processes = {}
        self.node_environments = {}
        # The unusable pinlog.aot.cache keeps the nodes from writing a JVM cache into the installation.
        common_options = "-XX:TieredStopAtLevel=1 -XX:-UseTransparentHugePages"
        self.environment = dict(
            os.environ,
            PINLOG_ADDRESS=self.addresses,
            PINLOG_WORKER_JAVA_OPTIONS=common_options,
            PINLOG_JAVA_OPTIONS="-Xmx512m -Dpinlog.aot.cache=/dev/null/pinlog.aot %s %s"
            % (common_options, java_options),
            **(environment or {})
        )
        os.makedirs(directory, exist_ok=True)
        atexit.register(self.stop_cluster)

    def start_node(self, index):
        with open("%s/node%d.log" % (self.directory, index), "ab") as log_file:
            self.processes[index] = subprocess.Popen(
                [
                    self.launcher,
                    "node",
                    "--data-dir",
                    "%s/node%d" % (self.directory, index),
                    "--listen",
                    "127.0.0.1:%d" % self.ports[index],
                    "--join",
                    self.addresses,
                    "--worker-heap",
                    "384m",
                ],
                env=dict(self.environment, **self.node_environments.get(index, {})),
                stdout=log_file,
                stderr=log_file,
                stdin=subprocess.DEVNULL,
                start_new_session=True,
            )

    def start_cluster(self, partition_count):
        for index in range(len(self.ports)):
            self.start_node(index)
        wait_until(
            lambda: all(send_request(port, "GET", "/health/live")[0] == 200 for port in self.ports), 90, "live nodes"
        )
        self.run_checked("cluster", "init", "--nodes", len(self.ports), "--partitions", partition_count)
        self.wait_until_healthy()
        return self

    def wait_until_healthy(self):
        wait_until(lambda: self.call_api("GET", "/v1/cluster")[1].get("healthy"), 120, "a healthy cluster")

    def kill_node(self, index):
        """Kills the process group that start_node created: the store, its worker and the handler processes."""
        process = self.processes.pop(index)
        try:
            os.killpg(process.pid, signal.SIGKILL)
        except ProcessLookupError:
            pass
        process.wait()

    def stop_cluster(self):
        for index in list(self.processes):
            self.kill_node(index)

    def run_command(self, *arguments, timeout_seconds=120):
        result = subprocess.run(
            [self.launcher, *map(str, arguments)],
            env=self.environment,
            text=True,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            timeout=timeout_seconds,
        )
        return result.returncode, result.stdout.strip()

    def run_checked(self, *arguments):
        exit_code, output = self.run_command(*arguments)
        if exit_code != 0:
            raise RuntimeError("pinlog %s: expected exit code 0, found %d: %s" % (arguments, exit_code, output))
        return output

    def call_api(self, method, path, body=None, timeout_seconds=40):
        """Repeats the request after retryable errors until timeout_seconds have passed."""
        deadline = time.monotonic() + timeout_seconds
        while True:
            for index in list(self.processes):
                status, response = send_request(self.ports[index], method, path, body)
                if status == 200 or not response.get("retryable") or time.monotonic() > deadline:
                    return status, response
            time.sleep(0.1)

    def send_signal(self, stream_id, request_id, event_type, data):
        status, response = self.call_api(
            "POST",
            "/v1/workflows/%s/signals" % stream_id,
            {"requestId": request_id, "type": event_type, "schemaVersion": 1, "data": data},
        )
        if status != 200:
            raise RuntimeError("Signal to %s: expected status 200, found %d: %s" % (stream_id, status, response))
        return response

    def is_archived(self, stream_id):
        return self.call_api("GET", "/v1/streams/" + stream_id)[1].get("reason") == "ARCHIVED"


class Postgres:
    def __init__(self, directory, port, primary=None):
        """With primary, the server is an asynchronous streaming standby of it."""
        self.directory, self.port = directory, port
        self.user = "postgres" if os.getuid() == 0 else None
        os.makedirs(directory)
        if self.user:
            shutil.chown(directory, self.user)
        if primary:
            self.run_program(
                "pg_basebackup", "-h", "127.0.0.1", "-p", str(primary.port), "-U", "postgres", "-R", "-N", "-c", "fast"
            )
        else:
            self.run_program("initdb", "-U", "postgres", "-A", "trust", "-E", "UTF8", "--locale=C", "--no-sync")
        atexit.register(self.crash_server)
        self.start_server()

    def run_program(self, name, *arguments, check=True):
        subprocess.run(
            [POSTGRES_BIN + "/" + name, "-D", self.directory + "/data", *arguments],
            user=self.user,
            cwd=self.directory,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            check=check,
        )

    def start_server(self):
        options = "-p %d -c listen_addresses=127.0.0.1 -c unix_socket_directories= -c timezone=UTC" % self.port
        self.run_program("pg_ctl", "-w", "-l", self.directory + "/server.log", "-o", options, "start")

    def crash_server(self):
        self.run_program("pg_ctl", "-w", "-m", "immediate", "stop", check=False)

    def execute_sql(self, sql):
        """Returns the output of psql, or None after an error."""
        result = subprocess.run(
            [
                POSTGRES_BIN + "/psql",
                "-X",
                "-q",
                "-At",
                "-h",
                "127.0.0.1",
                "-p",
                str(self.port),
                "-U",
                "postgres",
                "-c",
                sql,
            ],
            text=True,
            capture_output=True,
        )
        return result.stdout.strip() if result.returncode == 0 else None


ACCESS_KEY, SECRET_KEY = "test-access-key", "test-secret-key"


def create_s3_environment(port):
    return {
        "PINLOG_S3_ENDPOINT": "http://127.0.0.1:%d" % port,
        "PINLOG_S3_ACCESS_KEY_ID": ACCESS_KEY,
        "PINLOG_S3_SECRET_ACCESS_KEY": SECRET_KEY,
    }


class Minio:
    """Runs MINIO_BIN, or minio from PATH (conda-forge package minio-server), on port and port + 1."""

    def __init__(self, directory, port):
        self.port = port
        binary = os.environ.get("MINIO_BIN") or shutil.which("minio")
        if not binary:
            raise RuntimeError("Expected MINIO_BIN or minio on PATH (conda-forge package minio-server), found neither")
        os.makedirs(directory)
        self.process = subprocess.Popen(
            [
                binary,
                "server",
                directory + "/data",
                "--address",
                "127.0.0.1:%d" % port,
                "--console-address",
                "127.0.0.1:%d" % (port + 1),
                "--certs-dir",
                directory + "/certificates",
                "--quiet",
            ],
            env=dict(
                os.environ,
                MINIO_ROOT_USER=ACCESS_KEY,
                MINIO_ROOT_PASSWORD=SECRET_KEY,
                MINIO_BROWSER="off",
                MINIO_UPDATE="off",
                MINIO_CI_CD="1",
                HOME=directory,
            ),
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        atexit.register(lambda: (self.process.kill(), self.process.wait()))
        wait_until(lambda: send_request(port, "GET", "/minio/health/cluster")[0] == 200, 60, "a ready MinIO")
        wait_until(lambda: self.call_s3("PUT", "/histories")[0] == 200, 30, "the bucket histories")

    def call_s3(self, method, path, query=None, body=b""):
        """Sends a request with Signature Version 4, and returns (HTTP status, body)."""
        timestamp = datetime.datetime.now(datetime.timezone.utc).strftime("%Y%m%dT%H%M%SZ")
        query_text = "&".join(
            "%s=%s" % (name, urllib.parse.quote(value, safe="")) for name, value in sorted((query or {}).items())
        )
        body_hash = hashlib.sha256(body).hexdigest()
        headers = {"host": "127.0.0.1:%d" % self.port, "x-amz-content-sha256": body_hash, "x-amz-date": timestamp}
        canonical = "\n".join(
            [
                method,
                path,
                query_text,
                "".join("%s:%s\n" % item for item in headers.items()),
                ";".join(headers),
                body_hash,
            ]
        )
        scope = timestamp[:8] + "/us-east-1/s3/aws4_request"
        key = ("AWS4" + SECRET_KEY).encode()
        for part in scope.split("/") + [
            "\n".join(["AWS4-HMAC-SHA256", timestamp, scope, hashlib.sha256(canonical.encode()).hexdigest()])
        ]:
            key = hmac.new(key, part.encode(), hashlib.sha256).digest()
        headers["Authorization"] = "AWS4-HMAC-SHA256 Credential=%s/%s, SignedHeaders=%s, Signature=%s" % (
            ACCESS_KEY,
            scope,
            ";".join(headers),
            key.hex(),
        )
        connection = http.client.HTTPConnection("127.0.0.1", self.port, timeout=30)
        connection.request(method, path + ("?" + query_text if query_text else ""), body, headers)
        response = connection.getresponse()
        return response.status, response.read()

    def enable_versioning(self):
        status, body = self.call_s3(
            "PUT",
            "/histories",
            {"versioning": ""},
            b"<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>",
        )
        assert status == 200, body

    def list_versions(self, stream_id):
        """Returns (key, version ID) of each object version that holds a part of the stream."""
        text = self.call_s3("GET", "/histories", {"versions": ""})[1].decode()
        stream_hash = hashlib.sha256(stream_id.encode()).hexdigest()
        return [
            (re.search("<Key>(.*?)</Key>", entry)[1], re.search("<VersionId>(.*?)</VersionId>", entry)[1])
            for entry in re.findall("<Version>.*?</Version>", text)
            if stream_hash in entry
        ]


class S3Proxy:
    """An HTTP proxy in front of MinIO. intercept_request(handler) returns a response, or None to forward the request."""

    def __init__(self, port, target_port, intercept_request):
        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"
            body = None

            def log_message(self, *_):
                pass

            def read_body(self):
                if self.body is None:
                    self.body = self.rfile.read(int(self.headers.get("Content-Length", 0)))

            def forward_request(self):
                self.read_body()
                connection = http.client.HTTPConnection("127.0.0.1", target_port, timeout=30)
                connection.request(self.command, self.path, self.body, dict(self.headers))
                response = connection.getresponse()
                return response.status, response.read()

            def handle_request(self):
                self.body = None
                status, content = intercept_request(self) or self.forward_request()
                self.read_body()
                try:
                    self.send_response(status)
                    self.send_header("Content-Length", str(len(content)))
                    self.end_headers()
                    self.wfile.write(content)
                except OSError:
                    self.close_connection = True

            do_GET = do_PUT = do_DELETE = do_POST = do_HEAD = handle_request

        server = http.server.ThreadingHTTPServer(("127.0.0.1", port), Handler)
        server.handle_error = lambda *_: None
        threading.Thread(target=server.serve_forever, daemon=True).start()


NOTE_SOURCE = """
import io.pinlog.sdk.*;
record Write(String text, boolean last) {}
record Note(long count) {}
@Workflow(type = "note", version = 1, startsOn = Write.class)
class NoteLogic implements Logic<Note, Write> {
  public Note createInitialState() { return new Note(0); }
  public Note applyEvent(Note note, Write write, Context context) {
    Note next = new Note(note.count() + 1);
    return write.last() ? context.completeWorkflow(next) : next;
  }
}
"""
