#!/usr/bin/env python3
"""While PostgreSQL is down, a deploy sets forgetsDeletedStreams, an unapplied workflow is deleted, and the deploy is rolled
back. The tables lack that workflow, and the projection's error is empty. The cluster is at feature level 2, so
PREVIOUS_INSTALLATION must be 0.2.0.

CONTROL=1 runs at the newest feature level."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../leads/lib"))
from fixture import *

LOGIC = """
record Pay() {}
record Order(boolean paid) {}
@Workflow(type = "order", version = 1, startsOn = Pay.class)
class OrderLogic implements Logic<Order, Pay> {
  public Order applyEvent(Order order, Pay pay, Context context) { return context.completeWorkflow(new Order(true)); }
}"""
PROJECTOR = """
@Projection(type = "order", name = "paid", version = 1, jdbcSecret = "reports", forgetsDeletedStreams = %s)
class PaidOrders implements JdbcProjector<Pay> {
  public void createTables(SqlBatch sql) { sql.addStatement("CREATE TABLE orders (id text)"); }
  public void applyEvent(Pay pay, RecordInfo record, SqlBatch sql) {
    sql.addStatement("INSERT INTO orders VALUES (?)", record.streamId());
  }
}"""


def run_test(installation, directory):
    database = Postgres(directory, BASE_PORT + 9)
    environment = {"PINLOG_SECRET_REPORTS": database.url}
    cluster = Cluster(installation, directory + "/cluster", BASE_PORT, 1, environment)
    cluster.create_cluster(1, None if IS_CONTROL else get_previous_installation())
    cluster.stop_node(0)
    cluster.start_nodes()
    cluster.wait_until_healthy()
    list_ids = lambda: database.run_sql("SELECT id FROM paid.orders ORDER BY id").split()
    cluster.run_checked("deploy", build_jar(installation, directory, "retaining", LOGIC + PROJECTOR % "false"))
    cluster.send_checked("order/a", "pay", "Pay", {})
    wait_until(lambda: "order/a" in list_ids(), 90, "the row of order/a")
    database.stop_server()
    cluster.send_checked("order/b", "pay", "Pay", {})
    cluster.run_checked("deploy", build_jar(installation, directory, "forgetting", LOGIC + PROJECTOR % "true"))
    cluster.run_checked("workflow", "delete", "order/b", "--yes")
    cluster.call_checked("/v1/applications/order/rollback", {})
    cluster.send_checked("order/c", "pay", "Pay", {})
    time.sleep(3)
    database.start_server()
    wait_until(lambda: "order/c" in list_ids(), 90, "the row of order/c")
    error = poll_until(lambda: cluster.call_checked("/v1/projections/paid")["partitions"][0].get("error"), 10)
    is_correct = "order/b" in list_ids() or "incomplete" in (error or "")
    return is_correct, "the row of order/b, or an error that reports incomplete rows", (list_ids(), error)


run_case(run_test)
