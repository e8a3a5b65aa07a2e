"""A private PostgreSQL server, and a release with a JDBC projection of documents."""

import atexit
import glob
import os
import shutil
import subprocess

from fixture import compile_release

RELEASE_SOURCE = """
import io.pinlog.sdk.*;
record Save(String text) {}
record Document(long revision) {}
@Workflow(type = "document", version = 1, startsOn = Save.class)
class DocumentLogic implements Logic<Document, Save> {
  public Document createInitialState() { return new Document(0); }
  public Document applyEvent(Document document, Save save, Context context) { return new Document(document.revision() + 1); }
}
@Projection(type = "document", name = "report", jdbcSecret = "reports", ignoresStateChanges = true)
final class Report implements JdbcProjector<Save> {
  public void createTables(SqlBatch sql) { sql.addStatement("CREATE TABLE revisions (id text, body text)"); }
  public void applyEvent(Save save, RecordInfo record, SqlBatch sql) {
    for (int index = 0; index < %d; index++) sql.addStatement("%s", record.streamId(), save.text());
  }
}
"""


def build_release(installation, directory, insert_sql, statement_count):
    """The projector adds insert_sql statement_count times for each document."""
    return compile_release(installation, directory, RELEASE_SOURCE % (statement_count, insert_sql))


def save_document(cluster, request_id, text):
    cluster.call_checked(
        "/v1/workflows/document/1/signals",
        {"requestId": request_id, "type": "Save", "schemaVersion": 1, "data": {"text": text}},
    )


def read_errors(cluster):
    return [partition["error"] for partition in cluster.call_checked("/v1/projections/report")["partitions"]]


class Postgres:
    def __init__(self, work_directory, port):
        self.binary_directory = os.environ.get("POSTGRES_BIN") or sorted(glob.glob("/usr/lib/postgresql/*/bin"))[-1]
        self.port = port
        self.data_directory = work_directory + "/postgres"
        os.mkdir(self.data_directory)
        # PostgreSQL does not run as root.
        self.user = "postgres" if os.getuid() == 0 else None
        if self.user:
            shutil.chown(self.data_directory, self.user)
        self.run_program("initdb", "-U", "reporter", "-A", "trust", "-E", "UTF8", "--locale=C", "--no-sync")
        self.start_server()
        atexit.register(self.stop_server)

    def start_server(self):
        options = "-p %d -c listen_addresses=127.0.0.1 -c unix_socket_directories=" % self.port
        self.run_program("pg_ctl", "-w", "-l", "server.log", "-o", options, "start")

    def stop_server(self):
        if os.path.exists(self.data_directory + "/postmaster.pid"):
            self.run_program("pg_ctl", "-w", "-m", "fast", "stop")

    def run_program(self, name, *arguments):
        subprocess.run(
            [self.binary_directory + "/" + name, "-D", self.data_directory, *arguments],
            user=self.user,
            cwd=self.data_directory,
            check=True,
            stdout=subprocess.DEVNULL,
        )

    def run_sql(self, sql):
        """Returns the output or the error."""
        return subprocess.run(
            [
                self.binary_directory + "/psql",
                "-XAt",
                "-h",
                "127.0.0.1",
                "-p",
                str(self.port),
                "-U",
                "reporter",
                "postgres",
            ],
            input=sql,
            text=True,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
        ).stdout.strip()

    def count_revisions(self):
        return self.run_sql("SELECT count(*) FROM report.revisions")
