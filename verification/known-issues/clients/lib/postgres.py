"""Runs a PostgreSQL server, and sends it simple queries."""
import atexit, os, shutil, subprocess
import socket, struct

POSTGRES_BIN = "/usr/lib/postgresql/15/bin/"


class SqlError(Exception):
    """args[0] is the SQLSTATE."""


class SqlConnection:
    """A simple-query client for a server with trust authentication."""

    def __init__(self, port):
        self.socket = socket.create_connection(("127.0.0.1", port), 30)
        self.reader = self.socket.makefile("rb")
        body = struct.pack("!i", 196608) + b"user\0postgres\0\0"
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
                    length = max(0, struct.unpack_from("!i", body, offset)[0])
                    row.append(body[offset + 4 : offset + 4 + length].decode())
                    offset += 4 + length
                rows.append(row)
            elif header[:1] == b"Z":
                if error:
                    raise error
                return rows

    def execute_sql(self, sql):
        self.socket.sendall(b"Q" + struct.pack("!i", len(sql.encode()) + 5) + sql.encode() + b"\0")
        return self.read_rows()


class Postgres:
    """A server with the default settings of initdb, except for wal_level and the listen address."""

    def __init__(self, directory, port):
        self.directory, self.port = directory, port
        self.user = "postgres" if os.getuid() == 0 else None
        os.makedirs(directory)
        if self.user:
            shutil.chown(directory, self.user)
        self.run_program("initdb", "-U", "postgres", "-A", "trust", "-E", "UTF8", "--locale=C", "--no-sync")
        atexit.register(self.crash_server)
        self.start_server()

    def run_program(self, name, *arguments):
        return subprocess.run(
            [POSTGRES_BIN + name, "-D", self.directory + "/data", *arguments],
            user=self.user,
            cwd=self.directory,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        ).returncode

    def start_server(self, extra_options=""):
        options = "-p %d -c wal_level=logical -c listen_addresses=127.0.0.1 -c unix_socket_directories= %s" % (
            self.port,
            extra_options,
        )
        exit_code = self.run_program("pg_ctl", "-w", "-l", self.directory + "/server.log", "-o", options, "start")
        assert exit_code == 0, "pg_ctl start: expected exit code 0, got %d" % exit_code

    def crash_server(self):
        self.run_program("pg_ctl", "-w", "-m", "immediate", "stop")

    def execute_sql(self, sql):
        return SqlConnection(self.port).execute_sql(sql)
