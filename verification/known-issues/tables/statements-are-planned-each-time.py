#!/usr/bin/env python3
"""PostgreSQL plans every statement of a JDBC projector again. A projector whose statement joins two lookup tables is
therefore much slower than with prepareThreshold=5 in the URL, which was the default of release 0.2.0.

CONTROL=1 sets that threshold for both measurements."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "consumers", "lib"))
from failover import *

RECORD_COUNT = 50000
REPORT_SOURCE = """
@Projection(name = "report", type = "payment", jdbcSecret = "reports")
class Report implements JdbcProjector<Add> {
  public void createTables(SqlBatch sql) {
    sql.addStatement("CREATE TABLE regions (id bigint PRIMARY KEY, rate int)");
    sql.addStatement("CREATE TABLE accounts (id bigint PRIMARY KEY, region bigint REFERENCES regions)");
    sql.addStatement("CREATE TABLE totals (account bigint PRIMARY KEY, amount bigint)");
    sql.addStatement("INSERT INTO regions SELECT id, 1 FROM generate_series(0, 99) AS id");
    sql.addStatement("INSERT INTO accounts SELECT id, id % 100 FROM generate_series(0, 4999) AS id");
  }
  public void applyEvent(Add add, RecordInfo record, SqlBatch sql) {
    sql.addStatement("INSERT INTO totals SELECT accounts.id, ? * rate FROM accounts JOIN regions ON regions.id = region"
        + " WHERE accounts.id = ? ON CONFLICT (account) DO UPDATE SET amount = totals.amount + excluded.amount",
        add.amount(), record.position() % 5000);
  }
}"""


def measure_rebuild_seconds(cluster, url):
    """Returns the shortest of three rebuilds."""
    cluster.kill_node(0)
    cluster.environment["PINLOG_SECRET_REPORTS"] = url
    cluster.start_node(0)
    cluster.wait_until_healthy()
    durations = []
    for _ in range(3):
        start_time = get_time()
        cluster.run_checked("projection", "rebuild", "report")
        durations.append(get_time() - start_time)
    return min(durations)


def check_throughput(product_directory):
    fixture = Fixture(product_directory)
    cluster = fixture.cluster
    fixture.deploy_release("first", LOGIC_SOURCE + REPORT_SOURCE)
    append_history(cluster, "payment/1", RECORD_COUNT)
    cluster.run_checked("projection", "wait", "report", "payment/1", RECORD_COUNT - 1, "--timeout", 100)
    default_url = cluster.environment["PINLOG_SECRET_REPORTS"]
    prepared_url = default_url + "&prepareThreshold=5"
    default_seconds = measure_rebuild_seconds(cluster, prepared_url if CONTROL else default_url)
    prepared_seconds = measure_rebuild_seconds(cluster, prepared_url)
    return (
        default_seconds < 1.5 * prepared_seconds,
        "less than 1.5 times %.1f s" % prepared_seconds,
        "%.1f s" % default_seconds,
    )


run_reproduction(check_throughput)
