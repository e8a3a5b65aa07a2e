#!/usr/bin/env python3
"""A JDBC projector upserts each of a shipment's 150 lines. It applies every record while it keeps up, but never the
backlog of a database outage, because the statements of a page of 1,024 records exceed one message.

MODE=rebuild has no outage, and rebuilds the projection instead. CONTROL=1 has neither."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "sources", "lib"))
from reporting import *

MODE = "control" if CONTROL else os.environ.get("MODE", "outage")
LINE_COUNT, STREAM_COUNT, RECORDS_PER_STREAM = int(os.environ.get("LINE_COUNT", 150)), 11, 100
SOURCE = (
    LOGIC_SOURCE
    + """
record Scanned(java.util.List<Integer> quantities) {}
@Projection(name = "report", type = "shipment", version = 1, jdbcSecret = "reports")
class Report implements JdbcProjector<Scanned> {
  public void createTables(SqlBatch sql) {
    sql.addStatement("CREATE TABLE shipment_lines (shipment_id text, line_number int, total_quantity bigint,"
        + " scan_count int, first_scanned_at timestamptz, last_scanned_at timestamptz,"
        + " PRIMARY KEY (shipment_id, line_number))");
  }
  public void applyEvent(Scanned scanned, RecordInfo record, SqlBatch sql) {
    for (int line = 0; line < scanned.quantities().size(); line++) {
      sql.addStatement(
          "INSERT INTO shipment_lines (shipment_id, line_number, total_quantity, scan_count, first_scanned_at,"
              + " last_scanned_at) VALUES (?, ?, ?, 1, ?, ?) ON CONFLICT (shipment_id, line_number) DO UPDATE"
              + " SET total_quantity = shipment_lines.total_quantity + excluded.total_quantity,"
              + " scan_count = shipment_lines.scan_count + 1, last_scanned_at = excluded.last_scanned_at",
          record.streamId(), line, scanned.quantities().get(line), record.time(), record.time());
    }
  }
}"""
)


def append_scans(cluster, stream_id):
    path = "/v1/streams/" + stream_id
    epoch = require_success(cluster.call_api(path + "/handoff", {"owner": "writer"}))["epoch"]
    records = [
        {"requestId": "r%d" % index, "type": "Scanned", "schemaVersion": 1, "data": {"quantities": [1] * LINE_COUNT}}
        for index in range(RECORDS_PER_STREAM)
    ]
    require_success(cluster.call_api(path + "/records", {"epoch": epoch, "expectedPosition": 0, "records": records}))


def check_backlog(product_directory):
    os.environ["PINLOG_HANDLER_JAVA_OPTIONS"] = "-Xmx1g"  # The default heap, which the fixture lowers.
    fixture = Fixture(product_directory)

    def is_current():
        status = fixture.read_partitions()[0]
        return status["lagMs"] == 0 and not status["rebuilding"] and not status["error"]

    fixture.deploy_release("first", SOURCE)
    wait_until(is_current, 60, "a current projection")
    if MODE == "outage":
        fixture.postgres.crash_server()
    for number in range(STREAM_COUNT):
        append_scans(fixture.cluster, "shipment/%d" % number)
        if MODE != "outage":
            wait_until(is_current, 120, "a current projection")
    if MODE == "outage":
        fixture.postgres.start_server()
    elif MODE == "rebuild":
        fixture.cluster.run_command("projection", "rebuild", "report")
    expected = "%d scans, and neither lag nor a rebuild" % (LINE_COUNT * STREAM_COUNT * RECORDS_PER_STREAM)
    try:
        wait_until(is_current, 90, "a current projection")
        status = "neither lag nor a rebuild"
    except TimeoutError:
        partition = fixture.read_partitions()[0]
        if not partition["error"]:
            raise
        status = {name: partition[name] for name in ("lagMs", "rebuilding", "error")}
    scan_count = fixture.postgres.execute_sql("SELECT coalesce(sum(scan_count), 0) FROM report.shipment_lines")[0][0]
    found = "%s scans, and %s" % (scan_count, status)
    return found == expected, expected, found


run_reproduction(check_backlog)
