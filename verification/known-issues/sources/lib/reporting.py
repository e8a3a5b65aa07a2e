"""A cluster and a PostgreSQL server, with a JDBC projection that sums the amounts of one plain stream type."""
import os, re, sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "..", "clients", "lib"))
from cluster import *
from postgres import *
from reproduction import *

LOGIC_SOURCE = """
import io.pinlog.sdk.*;
record Add(long amount) {}
record Total(long amount) {}
@Workflow(type = "counter", version = 1, startsOn = Add.class)
class CounterLogic implements Logic<Total, Add> {
  public Total createInitialState() { return new Total(0); }
  public Total applyEvent(Total total, Add add, Context context) {
    return context.completeWorkflow(new Total(add.amount()));
  }
}"""

JDBC_SOURCE = (
    LOGIC_SOURCE
    + """
@Projection(name = "report", %s)
class Report implements JdbcProjector<Add> {
  public void createTables(SqlBatch sql) { sql.addStatement("CREATE TABLE entries (stream text, amount bigint)"); }
  public void applyEvent(Add add, RecordInfo record, SqlBatch sql) {
    sql.addStatement("INSERT INTO entries VALUES (?, ?)", record.streamId(), add.amount());
  }
}"""
)

KEYED_SOURCE = (
    LOGIC_SOURCE
    + """
@Projection(name = "report", %s)
class Report implements Projector<Add, Total> {
  public void applyEvent(Add add, RecordInfo record, Rows<Total> rows) { rows.mergeRow("all", new Total(add.amount())); }
  public Total mergeRows(Total left, Total right) { return new Total(left.amount() + right.amount()); }
}"""
)


class Fixture:
    def __init__(self, product_directory, node_count=1, partition_count=1):
        self.product_directory, self.directory = product_directory, create_work_directory("sources")
        self.postgres = Postgres(self.directory + "/postgres", BASE_PORT + 5)
        url = "jdbc:postgresql://127.0.0.1:%d/%%s?user=postgres" % self.postgres.port
        environment = {"PINLOG_SECRET_REPORTS": url % "postgres", "PINLOG_SECRET_WAREHOUSE": url % "warehouse"}
        self.cluster = Cluster(product_directory, self.directory, BASE_PORT, node_count, environment)
        self.cluster.start_cluster(partition_count)

    @staticmethod
    def start_below_third_level(product_directory):
        """Upgrades a cluster of PREVIOUS_INSTALLATION without finalizing that."""
        fixture = Fixture(os.environ["PREVIOUS_INSTALLATION"])
        fixture.cluster.kill_node(0)
        fixture.product_directory, fixture.cluster.launcher = product_directory, product_directory + "/bin/pinlog"
        fixture.cluster.start_node(0)
        fixture.cluster.wait_until_healthy()
        return fixture

    def build_release(self, name, source):
        return build_jar(self.product_directory, self.directory, name, source)

    def deploy_release(self, name, source, *arguments):
        return self.cluster.run_checked("deploy", self.build_release(name, source), *arguments)

    def get_application(self):
        applications = require_success(self.cluster.call_api("/v1/applications"))
        return re.search('"application": "([^"]+)"', json.dumps(applications))[1]

    def append_record(self, stream_id):
        path = "/v1/streams/" + stream_id
        epoch = require_success(self.cluster.call_api(path + "/handoff", {"owner": "writer"}))["epoch"]
        record = {"requestId": "r1", "type": "Add", "schemaVersion": 1, "data": {"amount": 1}}
        body = {"epoch": epoch, "expectedPosition": 0, "records": [record]}
        require_success(self.cluster.call_api(path + "/records", body))

    def wait_for_record(self, stream_id, timeout_seconds=30):
        return self.cluster.run_command("projection", "wait", "report", stream_id, 0, "--timeout", timeout_seconds)

    def read_partitions(self):
        return require_success(self.cluster.call_api("/v1/projections/report"))["partitions"]

    def list_streams(self):
        return [row[0] for row in self.postgres.execute_sql("SELECT stream FROM report.entries ORDER BY 1")]
