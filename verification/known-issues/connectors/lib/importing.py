"""PostgreSQL control, a generic imported workflow, and the shared set-up of the import reproductions."""

import hashlib
import socket
import struct
import traceback
from cluster import *

POSTGRES_BIN = os.environ.get("POSTGRES_BIN", "/usr/lib/postgresql/15/bin") + "/"
BASE_PORT = int(os.environ.get("BASE_PORT", 21000))
IS_CONTROL = os.environ.get("CONTROL") == "1"


class SqlError(Exception):
    """args[0] is the SQLSTATE."""


class SqlConnection:
    """A simple-query client for a server with trust authentication. NULL is returned as None."""

    def __init__(self, port, database="postgres", timeout_seconds=120):
        self.socket = socket.create_connection(("127.0.0.1", port), timeout_seconds)
        self.reader = self.socket.makefile("rb")
        body = struct.pack("!i", 196608) + b"user\0postgres\0database\0" + database.encode() + b"\0\0"
        self.socket.sendall(struct.pack("!i", len(body) + 4) + body)
        self.read_rows()

    def read_rows(self):
        rows, error = [], None
        while True:
            header = self.reader.read(5)
            if len(header) < 5:
                raise ConnectionError("Expected a message header, got EOF after %s" % error)
            body = self.reader.read(struct.unpack("!i", header[1:])[0] - 4)
            if header[:1] == b"E":
                fields = {field[:1]: field[1:].decode() for field in body.split(b"\0")}
                error = SqlError(fields[b"C"], fields[b"M"])
            elif header[:1] == b"D":
                row, offset = [], 2
                while offset < len(body):
                    length = struct.unpack_from("!i", body, offset)[0]
                    row.append(None if length < 0 else body[offset + 4 : offset + 4 + length].decode())
                    offset += 4 + max(0, length)
                rows.append(row)
            elif header[:1] == b"Z":
                if error:
                    raise error
                return rows

    def execute_sql(self, sql):
        self.socket.sendall(b"Q" + struct.pack("!i", len(sql.encode()) + 5) + sql.encode() + b"\0")
        return self.read_rows()

    def close(self):
        self.reader.close()
        self.socket.close()


class Postgres:
    """A server with the default settings of initdb, except for wal_level, the listen address and settings."""

    def __init__(self, directory, port, settings=(), primary=None, standby_name=None, has_slot=False):
        """With primary, the server is a streaming standby of that one, with the application_name standby_name."""
        self.directory, self.port, self.settings = directory, port, settings
        self.user = "postgres" if os.getuid() == 0 else None
        os.makedirs(directory)
        if self.user:
            shutil.chown(directory, self.user)
        if primary:
            exit_code = self.run_program(
                "pg_basebackup",
                "-R",
                "-c",
                "fast",
                "--no-sync",
                *(["-C", "-S", standby_name] if has_slot else []),
                "-d",
                "host=127.0.0.1 port=%d user=postgres" % primary.port,
            )
            assert exit_code == 0, "pg_basebackup: expected exit code 0, got %d" % exit_code
            self.settings = (*settings, "cluster_name=" + standby_name)
        else:
            self.run_program("initdb", "-U", "postgres", "-A", "trust", "-E", "UTF8", "--locale=C", "--no-sync")
        atexit.register(self.stop_server, "immediate")
        self.start_server()

    def run_program(self, name, *arguments):
        return subprocess.run(
            [POSTGRES_BIN + name, "-D", self.directory + "/data", *arguments],
            user=self.user,
            cwd=self.directory,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        ).returncode

    def start_server(self):
        options = "-p %d -c wal_level=logical -c listen_addresses=127.0.0.1 -c unix_socket_directories=" % self.port
        options += "".join(" -c " + setting for setting in self.settings)
        exit_code = self.run_program("pg_ctl", "-w", "-l", self.directory + "/server.log", "-o", options, "start")
        assert exit_code == 0, "pg_ctl start: expected exit code 0, got %d" % exit_code

    def stop_server(self, mode):
        if os.path.exists(self.directory + "/data/postmaster.pid"):
            self.run_program("pg_ctl", "-w", "-m", mode, "stop")

    def execute_sql(self, sql, database="postgres"):
        connection = SqlConnection(self.port, database)
        try:
            return connection.execute_sql(sql)
        finally:
            connection.close()


# The state mirrors the row's revision, and a negative one completes the workflow at its cutover.
# Add raises it, and is rejected unless expectedRevision is -1 or the current one.
ENTITY_SOURCE = """
import io.pinlog.sdk.*; import java.util.*;
record Add(long expectedRevision, boolean isProbe) {}
record Added(long revision) {}
record Entity(long revision, long rowCount, long completionCount) {}
@Workflow(type = "entity", version = LOGIC_VERSION, startsOn = Add.class)
class EntityLogic implements ImportLogic<Entity, Add> {
  public Entity createInitialState() { return new Entity(0, 0, 0); }
  public Entity applyRowChange(Entity entity, RowChange change) {
    long rowCount = entity.rowCount() + (change.before().isNull() ? 0 : -1) + (change.after().isNull() ? 0 : 1);
    if (change.after().isNull()) return new Entity(0, rowCount, entity.completionCount());
    if (change.after().findField("status").equals(Optional.of(JsonValue.of("REJECTED_STATUS"))))
      throw new IllegalArgumentException("Expected a known status, found REJECTED_STATUS");
    return new Entity(Long.parseLong("" + change.after().getField("revision")), rowCount, entity.completionCount());
  }
  public Entity completeImport(Entity entity, Context context) {
    context.emitEvent(new Added(entity.revision()));
    if (entity.revision() < 0) return context.completeWorkflow(entity);
    return new Entity(entity.revision(), entity.rowCount(), entity.completionCount() + 1);
  }
  public Entity applyEvent(Entity entity, Add add, Context context) {
    if (add.isProbe() || (add.expectedRevision() >= 0 && add.expectedRevision() != entity.revision()))
      throw context.rejectSignal("" + entity.revision());
    context.emitEvent(new Added(entity.revision() + 1));
    return new Entity(entity.revision() + 1, entity.rowCount(), entity.completionCount());
  }
}"""


def compute_bucket(key, prefix="entity/legacy:"):
    return hashlib.sha256((prefix + str(key)).encode()).digest()[0]


def run_reproduction(function):
    """function returns (is_correct, expected, found). Any exception is a set-up failure."""
    try:
        is_correct, expected, found = function()
    except Exception:
        traceback.print_exc()
        print("SET-UP FAILURE")
        sys.exit(2)
    print("Expected:", expected)
    print("Found:   ", found)
    sys.exit(0 if is_correct else 1)
