#!/usr/bin/env python3
"""A JDBC projection stores a string parameter's unpaired surrogate as `?`, so it merges the rows of different keys
without an error. Keyed rows refuse such a key.

CONTROL=1 uses complete surrogate pairs."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "sources", "lib"))
from reporting import *

SOURCE = (
    LOGIC_SOURCE
    + """
record Paid(String payee) {}
@Projection(name = "report", type = "payment", version = 1, jdbcSecret = "reports")
class Report implements JdbcProjector<Paid> {
  public void createTables(SqlBatch sql) { sql.addStatement("CREATE TABLE totals (payee text PRIMARY KEY, count int)"); }
  public void applyEvent(Paid paid, RecordInfo record, SqlBatch sql) {
    sql.addStatement(
        "INSERT INTO totals VALUES (?, 1) ON CONFLICT (payee) DO UPDATE SET count = totals.count + 1", paid.payee());
  }
}"""
)
PAYEES = ["a\U0001f600", "a\U00020000", "a?"] if CONTROL else ["a\ud83d", "a\ud840", "a?"]


def check_rows(product_directory):
    fixture = Fixture(product_directory)
    fixture.deploy_release("first", SOURCE)
    path = "/v1/streams/payment/1"
    epoch = require_success(fixture.cluster.call_api(path + "/handoff", {"owner": "writer"}))["epoch"]
    records = [
        {"requestId": "r%d" % index, "type": "Paid", "schemaVersion": 1, "data": {"payee": payee}}
        for index, payee in enumerate(PAYEES)
    ]
    body = {"epoch": epoch, "expectedPosition": 0, "records": records}
    require_success(fixture.cluster.call_api(path + "/records", body))
    fixture.wait_for_record("payment/1", 15)
    rows, error = fixture.postgres.execute_sql("TABLE report.totals"), fixture.read_partitions()[0]["error"]
    return len(rows) == 3 or bool(error), "3 rows, or an error", "%s; error %r" % (rows, error)


run_reproduction(check_rows)
