#!/usr/bin/env python3
"""Sends ordinary HTTP requests and commands, and prints the normalized answers. Compare two installations' output."""
import os, sys, urllib.parse

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "..", "sources", "lib"))
from reporting import *

SOURCE = """
import io.pinlog.sdk.*; import java.time.*; import java.math.*; import java.util.*;
record Add(long amount) {}
record Total(long amount) {}
@Workflow(type = "counter", version = 1, startsOn = Add.class)
class CounterLogic implements Logic<Total, Add> {
  public Total createInitialState() { return new Total(0); }
  public Total applyEvent(Total total, Add add, Context context) {
    if (total.amount() + add.amount() < 0) throw new IllegalStateException("negative");
    return add.amount() == 0 ? context.completeWorkflow(total) : new Total(total.amount() + add.amount());
  }
}
@Projection(name = "keyed", type = "counter")
class Keyed implements Projector<Add, Total> {
  public void applyEvent(Add add, RecordInfo record, Rows<Total> rows) {
    rows.mergeRow("all", new Total(add.amount()));
    rows.mergeRow(record.streamId().substring(8), new Total(add.amount()));
  }
  public Total mergeRows(Total left, Total right) { return new Total(left.amount() + right.amount()); }
}
@Projection(name = "report", type = "counter", jdbcSecret = "reports")
class Report implements JdbcProjector<Add> {
  public void createTables(SqlBatch sql) {
    sql.addStatement("CREATE TABLE entries (stream text, n bigint, d float8, j jsonb, b bool, m numeric, t timestamptz)");
    sql.addStatement("CREATE FUNCTION twice(n bigint) RETURNS bigint LANGUAGE sql BEGIN ATOMIC SELECT 2 * n; END");
    sql.addStatement("CREATE PROCEDURE check_amount(n bigint) LANGUAGE plpgsql AS $$ BEGIN NULL; END $$ -- comment");
    sql.addStatement("CREATE VIEW fresh AS SELECT stream, watermark FROM entries, pinlog_watermarks;");
    sql.addStatement("DO $$ BEGIN EXECUTE format('GRANT USAGE ON SCHEMA %1$I TO reader;"
        + " GRANT SELECT ON ALL TABLES IN SCHEMA %1$I TO reader', current_schema()); END $$");
  }
  public void applyEvent(Add add, RecordInfo record, SqlBatch sql) {
    sql.addStatement("INSERT INTO entries VALUES (?, twice(?), ?, ?, ?, ?, ?)", record.streamId(), add.amount(), 0.1,
        "[1]", null, new BigDecimal("1.50"), Instant.ofEpochMilli(5));
    sql.addStatement("CALL check_amount(?)", add.amount());
  }
}"""
KEYS = [
    "a",
    "a+b",
    "a b",
    "a/b",
    "a/b+c d",
    "é",
    "😀",
    "a;b",
    "a=b&c",
    "100%",
    "a:b@c",
    "\ufffd",
    "base64url.x",
    "a/signals",
]
VARIABLE_FIELDS = re.compile("(?i)digest|timeMs|epoch|index|release|watermark|lagMs|cursor|partitions")


def normalize_value(value):
    if isinstance(value, dict):
        return {key: "*" if VARIABLE_FIELDS.search(key) else normalize_value(item) for key, item in value.items()}
    return sorted(map(normalize_value, value), key=str) if isinstance(value, list) else value


def print_answer(method, path, body=None, headers="", version="1.1"):
    data = body if isinstance(body, bytes) else b"" if body is None else json.dumps(body).encode()
    with socket.create_connection(("127.0.0.1", BASE_PORT), 30) as connection:
        head = "%s %s HTTP/%s\r\nHost: localhost\r\nContent-Length: %d\r\n" % (method, path, version, len(data))
        connection.sendall((head + headers + "\r\n").encode() + data)
        response = http.client.HTTPResponse(connection, method=method)
        response.begin()
        text = response.read()
    answer = json.loads(text) if text[:1] == b"{" else {}
    print(method, path.split("cursor=")[0], data[:40], "->", response.status, json.dumps(normalize_value(answer)))
    return answer


def create_signal(request_id, amount):
    return {"requestId": request_id, "type": "Add", "schemaVersion": 1, "data": {"amount": amount}}


fixture = Fixture(os.path.abspath(sys.argv[1]), 1, 4)
fixture.postgres.execute_sql("CREATE ROLE reader")
fixture.deploy_release("first", SOURCE)
for key in KEYS:
    encoded = urllib.parse.quote(key, "/:+")
    for request_id, amount in (("r1", 5), ("r1", 5), ("r2", -7), ("r2", -7), ("r3", 5), ("r2", -7)):
        print_answer("POST", "/v1/workflows/counter/%s/signals" % encoded, create_signal(request_id, amount))
    for path in ("workflows/counter/", "streams/counter/", "projections/keyed/applied/counter/"):
        print_answer("GET", "/v1/" + path + encoded)
    print_answer("GET", "/v1/projections/report/applied/counter/" + encoded)
    print_answer("GET", "/v1/projections/keyed/rows/" + encoded)
    for text in sorted({encoded, urllib.parse.quote_plus(key), urllib.parse.quote(key, ""), key.replace(" ", "%20")}):
        print_answer("GET", "/v1/workflows?prefix=counter/" + text)
        print_answer("GET", "/v1/workflows?prefix=counter%2F" + text)
        print_answer("GET", "/v1/projections/keyed/rows?limit=1&after=" + text)
for query in (
    "type=counter&limit=2",
    "status=OPEN",
    "failing",
    "logicVersion=1",
    "prefix=",
    "type=",
    "cursor=",
    "&",
    "",
):
    print_answer("GET", "/v1/workflows?" + query)
for query in ("", "types=counter", "types=none", "upcast&types=counter", "types=&waitMs=10&cursor="):
    print_answer("GET", "/v1/changes?cursor=%s" % print_answer("GET", "/v1/changes?" + query).get("cursor"))
for body in (b"{}", b"null", b'""', b" ", b"\r\n", b"[]"):
    print_answer("GET", "/v1/workflows/counter/a", body)
print_answer("HEAD", "/v1/workflows/counter/a")
print_answer("GET", "/v1/workflows/counter/a", version="1.0")
print_answer("POST", "/v1/workflows/counter/a/signals", create_signal("r9", 0), "Connection: close\r\n")
print_answer("POST", "/v1/workflows/counter/a+b/cancel", {"requestId": "c"})
for operation, body in (
    ("unpark", None),
    ("reset", {"requestId": "x", "toPosition": 0, "dryRun": True}),
    ("reset", {"requestId": "x", "undoSignal": "r2"}),
    ("reset", {"requestId": "x", "undoSignal": "r2"}),
    ("reset", {"requestId": "x", "undoSignal": "r2", "reason": "retry"}),
    ("retry-task", {"taskId": 5}),
    ("cancel-task", {"requestId": "y", "taskId": 5}),
    ("fail-delivery", {"deliveryId": 5}),
):
    print_answer("POST", "/v1/workflows/counter/a/b/" + operation, body)
for _ in range(2):
    epoch = print_answer("POST", "/v1/streams/l/a/handoff", {"owner": "o", "expectedEpoch": 0, "requestId": "h"})[
        "epoch"
    ]
for position, data in enumerate([b" 1.10 ", b'"\\\\udx"', b'"\\ud83d"', b'{"\\uD83D":1}', b'{"a":1,\n"a":2}', b"null"]):
    body = b'{"records":[{"data":%s,"requestId":"r%d","type":"T","schemaVersion":1}],"epoch":%d,"expectedPosition":%d}'
    next_position = len(fixture.cluster.read_records("l/a"))
    print_answer("POST", "/v1/streams/l/a/records", body % (data, position, epoch, next_position))
print_answer("GET", "/v1/streams/l/a")
for path in ("streams/l/a", "workflows/counter/a", "workflows/counter/a+b", "workflows/counter/a/b", "streams/l/x"):
    for method in ("DELETE", "DELETE", "GET"):
        print_answer(method, "/v1/" + path)
for method, path, body in (
    ("POST", "retention/counter/preview", {"closedAfterMs": 1000000}),
    ("PUT", "retention/counter", {"closedAfterMs": 1000000}),
    ("DELETE", "retention/counter", None),
    ("POST", "cluster/purge", None),
    ("GET", "changes", None),
    ("GET", "version-counts", None),
    ("GET", "deliveries", None),
    ("GET", "projections/keyed/rows", None),
):
    print_answer(method, "/v1/" + path, body)
print(fixture.postgres.execute_sql("SET ROLE reader; SELECT * FROM report.entries ORDER BY 1, 2"))
print(fixture.postgres.execute_sql("SET ROLE reader; SELECT count(*) FROM report.fresh"))
print([partition["error"] for partition in fixture.read_partitions()])
