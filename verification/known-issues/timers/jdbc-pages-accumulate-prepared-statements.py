#!/usr/bin/env python3
"""A JDBC projector updates a table with 12 monthly partitions. Every page of 400 records prepares the statement again
under another text, and the PostgreSQL backend keeps the plans of the earlier pages, which never run again.

CONTROL=1 appends 100 records at a time, which stays below the driver's threshold for a server-side statement."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "sources", "lib"))
from reporting import *

PAGE_COUNT, PAGE_RECORD_COUNT, MAX_BACKEND_MIB = 250, 100 if CONTROL else 400, 64
SOURCE = (
    LOGIC_SOURCE
    + """
@Projection(name = "report", type = "payment", version = 1, jdbcSecret = "reports")
class Report implements JdbcProjector<Add> {
  public void createTables(SqlBatch sql) {
    sql.addStatement("CREATE TABLE totals (stream text, month int, amount bigint, PRIMARY KEY (stream, month))"
        + " PARTITION BY LIST (month)");
    for (int month = 1; month <= 12; month++) {
      sql.addStatement("CREATE TABLE totals_" + month + " PARTITION OF totals FOR VALUES IN (" + month + ")");
    }
  }
  public void applyEvent(Add add, RecordInfo record, SqlBatch sql) {
    if (record.position() == 0) {
      sql.addStatement("INSERT INTO totals VALUES (?, 1, 0)", record.streamId());
    }
    sql.addStatement("UPDATE totals SET amount = amount + ? WHERE stream = ?", add.amount(), record.streamId());
  }
}"""
)


def read_backend_mib(postgres):
    """Returns the largest private resident memory of a client backend."""
    sizes_kib = []
    for (pid,) in postgres.execute_sql(
        "SELECT pid FROM pg_stat_activity WHERE backend_type = 'client backend' AND pid <> pg_backend_pid()"
    ):
        with open("/proc/%s/status" % pid) as file:
            sizes_kib.append(int(re.search(r"RssAnon:\s+(\d+)", file.read())[1]))
    return max(sizes_kib) // 1024


def check_backend_memory(product_directory):
    fixture = Fixture(product_directory)
    cluster = fixture.cluster
    fixture.deploy_release("first", SOURCE)
    records = [
        {"requestId": "r%d" % index, "type": "Add", "schemaVersion": 1, "data": {"amount": 1}}
        for index in range(PAGE_RECORD_COUNT)
    ]
    for number in range(PAGE_COUNT):
        path = "/v1/streams/payment/%d" % number
        epoch = require_success(cluster.call_api(path + "/handoff", {"owner": "writer"}))["epoch"]
        body = {"epoch": epoch, "expectedPosition": 0, "records": records}
        require_success(cluster.call_api(path + "/records", body))
        require_success(cluster.call_api("/v1/projections/report/applied/payment/%d" % number))
        if number % 50 == 0:
            log_message("page", number, "backend MiB:", read_backend_mib(fixture.postgres))
    backend_mib = read_backend_mib(fixture.postgres)
    return backend_mib <= MAX_BACKEND_MIB, "a backend of at most %d MiB" % MAX_BACKEND_MIB, "%d MiB" % backend_mib


run_reproduction(check_backend_memory)
