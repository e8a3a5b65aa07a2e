#!/usr/bin/env python3
"""An upgraded node makes pinlog_watermarks fail before finalize-upgrade, and it still fails after the return to 0.3.0.

On 0.3.0, a JDBC projection is deployed after one workflow of its type was deleted. Its SQL readers work there.
The node runs 0.4.0 for a few seconds, and returns to 0.3.0. The projection then declares forgetsDeletedStreams, as the error advises.
CONTROL=1 restarts the node on 0.3.0 instead.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from fixture import *

LOGIC_SOURCE = """
record Add(long cents, boolean closes) {}
record Claim(long cents) {}
@Workflow(type = "claim", version = 1, startsOn = Add.class)
class ClaimLogic implements Logic<Claim, Add> {
  public Claim createInitialState() { return new Claim(0); }
  public Claim applyEvent(Claim claim, Add add, Context context) {
    Claim next = new Claim(claim.cents() + add.cents());
    return add.closes() ? context.completeWorkflow(next) : next;
  }
}"""
PROJECTOR_SOURCE = """
@Projection(type = "claim", name = "report", jdbcSecret = "reports", forgetsDeletedStreams = %s)
class Report implements JdbcProjector<Add> {
  public void createTables(SqlBatch sql) { sql.addStatement("CREATE TABLE additions (cents bigint)"); }
  public void applyEvent(Add add, RecordInfo record, SqlBatch sql) { sql.addStatement("INSERT INTO additions VALUES (?)", add.cents()); }
}"""
QUERY = "SELECT sum(cents) FROM report.additions, (SELECT max(lag_ms) AS lag_ms FROM report.pinlog_watermarks) AS progress WHERE lag_ms IS NOT NULL"


def test_view(cluster):
    previous = get_previous_installation()
    postgres = Postgres(cluster.directory, BASE_PORT + 10)
    cluster.extra_environment["PINLOG_SECRET_REPORTS"] = postgres.url
    cluster.start_cluster(1, 1, previous)
    cluster.deploy_source(LOGIC_SOURCE)
    cluster.send_signal("claim/deleted", "Add", cents=1, closes=True)
    cluster.call_checked("/v1/workflows/claim/deleted", method="DELETE")
    cluster.send_signal("claim/open", "Add", cents=100, closes=False)
    cluster.deploy_source(LOGIC_SOURCE + PROJECTOR_SOURCE % "false")
    wait_until(lambda: postgres.run_sql(QUERY) == "100", 30, "the sum 100 on 0.3.0")
    cluster.replace_builds(previous if IS_CONTROL else cluster.installation)
    cluster.send_signal("claim/open", "Add", cents=100, closes=False)
    poll_until(lambda: postgres.run_sql(QUERY) != "100", 20)
    log_message("Before the return:", postgres.run_sql(QUERY))
    cluster.replace_builds(previous)
    cluster.send_signal("claim/open", "Add", cents=100, closes=False)
    poll_until(lambda: postgres.run_sql(QUERY) == "300", 10)
    after_return = postgres.run_sql(QUERY)
    cluster.deploy_source(LOGIC_SOURCE + PROJECTOR_SOURCE % "true")
    poll_until(lambda: postgres.run_sql(QUERY) == "300", 10)
    cluster.run_command("projection", "list")
    found = [after_return[:160], postgres.run_sql(QUERY)[:160]]
    return found == ["300", "300"], "the sum 300 after the return, and after the declaration", found


run_test(test_view)
