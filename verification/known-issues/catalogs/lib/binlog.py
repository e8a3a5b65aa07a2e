"""A change log import from a MySQL server and Debezium. MYSQL_HOME is MySQL's installation prefix. Run
scripts/test-debezium once before, which downloads the connector."""
import os, sys

LIBRARY_DIRECTORY = os.path.dirname(os.path.abspath(__file__))
sys.path.insert(0, os.path.join(LIBRARY_DIRECTORY, "..", "..", "connectors", "lib"))
from importing import *

MYSQL_HOME = os.environ.get("MYSQL_HOME", "/usr")
DEBEZIUM_DIRECTORY = os.path.join(LIBRARY_DIRECTORY, "..", "..", "..", "benchmarks", "debezium")
MYSQL_PORT = BASE_PORT + 5
CONNECTOR_SETTINGS = """
connector.class=io.debezium.connector.mysql.MySqlConnector
name=test
topic.prefix=legacy
database.server.id=2
database.hostname=127.0.0.1
database.port=%d
database.user=debezium
database.password=debezium
schema.history.internal=io.debezium.relational.history.MemorySchemaHistory
offset.storage=org.apache.kafka.connect.storage.MemoryOffsetBackingStore
"""


def find_mysql_program(name):
    path = shutil.which(name, path="{0}/bin:{0}/sbin".format(MYSQL_HOME))
    assert path, (
        "%s is not in bin or sbin of MYSQL_HOME=%s. Install MySQL, for example with `micromamba create -p PREFIX"
        " -c conda-forge mysql-server=8.4 mysql-client=8.4`, and set MYSQL_HOME=PREFIX" % (name, MYSQL_HOME)
    )
    return path


def start_process(command, **options):
    process = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, text=True, **options)
    atexit.register(lambda: (process.kill(), process.wait()))
    return process


class BinlogFixture(Fixture):
    def start_mysql(self, *options):
        socket_option = "--socket=%s/socket" % self.directory
        self.client = [
            find_mysql_program("mysql"),
            "--no-defaults",
            "-NBr",
            "--default-character-set=utf8mb4",
            "-u",
            "root",
            socket_option,
        ]
        server = [find_mysql_program("mysqld"), "--no-defaults", "--user=root", "--datadir=%s/mysql" % self.directory]
        server += options
        subprocess.run(server + ["--initialize-insecure"], stderr=subprocess.DEVNULL, check=True)
        start_process(server + ["--mysqlx=OFF", "--bind-address=127.0.0.1", "--port=%d" % MYSQL_PORT, socket_option])
        create_database = self.client + ["-e", "CREATE DATABASE freight"]
        wait_until(lambda: subprocess.run(create_database, stderr=subprocess.DEVNULL).returncode == 0, 120, "MySQL")
        self.execute_sql("CREATE USER debezium IDENTIFIED BY 'debezium'; GRANT ALL ON *.* TO debezium")

    def execute_sql(self, sql):
        return subprocess.run(
            self.client + ["freight"], input=sql, text=True, stdout=subprocess.PIPE, check=True
        ).stdout

    def start_connector(self):
        self.log_path = self.directory + "/changes.jsonl"
        open(self.log_path, "w").close()
        class_path, writer = DEBEZIUM_DIRECTORY + "/target/dependency/*", DEBEZIUM_DIRECTORY + "/DebeziumWriter.java"
        assert glob.glob(class_path), (
            "The Debezium connector is missing. Run"
            " `scripts/mvn --file verification/benchmarks/debezium dependency:copy-dependencies`"
        )
        connector = start_process(
            [JAVA_HOME + "/bin/java", "-Xmx512m", "-cp", class_path, writer, self.log_path], stdin=subprocess.PIPE
        )
        connector.stdin.write(CONNECTOR_SETTINGS % MYSQL_PORT)
        connector.stdin.close()
        return connector

    def wait_for_changes(self, operation, change_count):
        def read_changes():
            with open(self.log_path) as file:
                events = [json.loads(line)["payload"] for line in file if line.endswith("}\n")]
            changes = [event for event in events if event.get("op") == operation]
            return changes if len(changes) == change_count else None

        return wait_until(read_changes, 120, "%d changes with op %s" % (change_count, operation))
