#!/usr/bin/env python3
"""A JDBC projection changes its type and is rolled back while its database is down. A policy then deletes workflows
that the tables have applied, but the status says that the rows may be incomplete. The cluster is at feature level 2,
so PREVIOUS_INSTALLATION must be 0.2.0.

CONTROL=1 omits the deploy and the rollback.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from fixture import *

SOURCE = """
record Pay(long cents) {}
record Order(long cents) {}
@Workflow(type = "order", version = 1, startsOn = Pay.class)
class OrderLogic implements Logic<Order, Pay> {
  public Order applyEvent(Order order, Pay pay, Context context) { return context.completeWorkflow(new Order(pay.cents())); }
}
@Projection(type = "%s", name = "revenue", version = %d, jdbcSecret = "reports")
class Revenue implements JdbcProjector<Pay> {
  public void createTables(SqlBatch sql) { sql.addStatement("CREATE TABLE payments (cents bigint)"); }
  public void applyEvent(Pay pay, RecordInfo record, SqlBatch sql) { sql.addStatement("INSERT INTO payments VALUES (?)", pay.cents()); }
}"""


def run_test(installation, directory):
    database = Postgres(directory, BASE_PORT + 9)
    cluster = Cluster(
        installation, directory + "/cluster", BASE_PORT, 1, {"PINLOG_SECRET_REPORTS": database.url}
    ).create_cluster(1, get_previous_installation())
    cluster.stop_node(0)
    cluster.start_nodes()
    cluster.wait_until_healthy()
    second = build_jar(installation, directory, "second", SOURCE % ("invoice", 2))
    cluster.run_checked("deploy", build_jar(installation, directory, "first", SOURCE % ("order", 1)))
    cluster.send_checked("order/first", "r1", "Pay", {"cents": 100})
    cluster.call_checked("/v1/projections/revenue/applied/order/first?timeoutMs=20000")
    database.stop_server()
    cluster.call_checked("/v1/retention/order", {"closedAfterMs": 1000}, "PUT")
    for index in range(9):
        cluster.send_checked("order/%d" % index, "r1", "Pay", {"cents": 100})
    log_message(
        wait_until(
            lambda: cluster.call_checked("/v1/retention/order").get("problem"),
            30,
            "a policy that waits for the projection",
        )
    )
    if not IS_CONTROL:
        cluster.run_checked("deploy", second)
        poll_until(lambda: not cluster.list_heads(), 10)
        log_message("%d workflows remain" % len(cluster.list_heads()))
        cluster.run_checked("rollback", "order")
    database.start_server()

    def is_settled():
        partition = cluster.call_checked("/v1/projections/revenue")["partitions"][0]
        return partition["version"] == 1 and not (partition["rebuilding"] or partition["lagMs"])

    wait_until(lambda: not cluster.list_heads(), 120, "the expiry of all workflows")
    time.sleep(3)
    wait_until(is_settled, 60, "version 1 without lag")
    row_count = int(database.run_sql("SELECT count(*) FROM revenue.payments"))
    assert row_count == 10, "Expected 10 payments, found %d" % row_count
    error = cluster.call_checked("/v1/projections/revenue")["partitions"][0]["error"]
    return not error, "no error", error


run_case(run_test)
