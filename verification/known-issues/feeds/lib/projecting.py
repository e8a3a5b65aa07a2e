"""A single-node cluster with a projection over the plain stream type payment."""
import os, sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "..", "clients", "lib"))
from cluster import *
from reproduction import *

SOURCE = """
import io.pinlog.sdk.*;
record Add(long amount) {}
record Total(long amount, String note) {}
@Workflow(type = "counter", version = 1, startsOn = Add.class)
class CounterLogic implements Logic<Total, Add> {
  public Total createInitialState() { return new Total(0, ""); }
  public Total applyEvent(Total total, Add add, Context context) { return new Total(total.amount() + add.amount(), ""); }
}
@Projection(type = "payment", name = "revenue", %s)
class Revenue implements Projector<Add, Total> {
  public void applyEvent(Add add, RecordInfo record, Rows<Total> rows) {
    rows.mergeRow("all", new Total(add.amount(), ""));
    %s
  }
  public Total mergeRows(Total left, Total right) { return new Total(left.amount() + right.amount(), ""); }
}"""


class Fixture:
    def __init__(self, product_directory, partition_count=1):
        self.product_directory, self.directory = product_directory, create_work_directory("feeds")
        self.cluster = Cluster(product_directory, self.directory, BASE_PORT, node_count=1).start_cluster(
            partition_count
        )
        self.epochs, self.positions = {}, {}

    def deploy_release(self, name, attributes, statement=""):
        jar_path = build_jar(self.product_directory, self.directory, name, SOURCE % (attributes, statement))
        with open(jar_path, "rb") as file:
            return require_success(self.cluster.call_api("/v1/deployments", file.read()))

    def append_payments(self, key, record_count):
        path = "/v1/streams/payment/" + key
        if key not in self.epochs:
            self.epochs[key] = require_success(self.cluster.call_api(path + "/handoff", {"owner": "writer"}))["epoch"]
        start = self.positions.get(key, 0)
        records = [
            {"requestId": "r%d" % index, "type": "Add", "schemaVersion": 1, "data": {"amount": 1}}
            for index in range(start, start + record_count)
        ]
        body = {"epoch": self.epochs[key], "expectedPosition": start, "records": records}
        require_success(self.cluster.call_api(path + "/records", body))
        self.positions[key] = start + record_count

    def read_status(self):
        """Returns the first partition's status, with the row "all" as total."""
        view = require_success(self.cluster.call_api("/v1/projections/revenue/rows/all"))
        return dict(view["partitions"][0], total=view["rows"][0]["value"]["amount"] if view["rows"] else 0)

    def wait_until_current(self):
        wait_until(lambda: self.read_status()["total"] == sum(self.positions.values()), 120, "current rows")
