#!/usr/bin/env python3
"""Appends and reads a keyed and a JDBC projection during random deploys, rollbacks, rebuilds, kills and pauses.
MODE=splits adds splits, and MODE=deletions adds deletions. SEED and DURATION_SECONDS select the run."""
import hashlib, os, random, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from reporting import *

MODE = os.environ.get("MODE", "splits")
SOURCE = (
    LOGIC_SOURCE
    + """
record Sum(long amount, int versionMask) {}
@Projection(name = "report", type = "payment", version = VERSION)
class Report implements Projector<Add, Sum> {
  static final int BUILD = NUMBER;
  public void applyEvent(Add add, RecordInfo record, Rows<Sum> rows) { rows.mergeRow("all", new Sum(1, 1 << VERSION)); }
  public Sum mergeRows(Sum left, Sum right) {
    return new Sum(left.amount() + right.amount(), left.versionMask() | right.versionMask());
  }
}
@Projection(name = "tables", type = "payment", version = VERSION, jdbcSecret = "reports")
class Tables implements JdbcProjector<Add> {
  public void createTables(SqlBatch sql) { sql.addStatement("CREATE TABLE entries (stream text, version int)"); }
  public void applyEvent(Add add, RecordInfo record, SqlBatch sql) {
    sql.addStatement("INSERT INTO entries VALUES (?, VERSION)", record.streamId());
  }
}"""
)
SQL = """SELECT (SELECT json_agg(json_build_array(lower(slots), upper(slots), watermark)) FROM tables.pinlog_watermarks),
count(*), count(DISTINCT stream), count(DISTINCT version) FROM tables.entries"""


def check_projections(product_directory):
    generator = random.Random(int(os.environ.get("SEED", 1)))
    fixture = Fixture(product_directory, 3, 2)
    cluster, violations, stopped = fixture.cluster, [], threading.Event()
    acknowledged, sent, read_counts = [], [], {"keyed": 0, "jdbc": 0, "failed": 0}
    jars = [
        fixture.build_release(
            "r%d" % number, SOURCE.replace("VERSION", str(1 + number % 3)).replace("NUMBER", str(number))
        )
        for number in range(6)
    ]
    cluster.run_checked("deploy", jars[0])
    application = fixture.get_application()

    def append_streams():
        while not stopped.is_set():
            stream_id = "payment/%d" % len(sent)
            sent.append(stream_id)
            path = "/v1/streams/" + stream_id
            epoch = require_success(cluster.call_api(path + "/handoff", {"owner": "writer"}, 200))["epoch"]
            record = {"requestId": "r", "type": "Add", "schemaVersion": 1, "data": {"amount": 1}}
            body = {"epoch": epoch, "expectedPosition": 0, "records": [record]}
            log_index = require_success(cluster.call_api(path + "/records", body, 200))["logIndex"]
            slot = int.from_bytes(hashlib.sha256(stream_id.encode()).digest()[:2], "big") >> 2
            acknowledged.append((stream_id, slot, log_index))
            time.sleep(0.02)

    previous = {"keyed": (0, []), "jdbc": (0, [])}

    def check_read(kind, total, watermarks, is_mixed, min_total):
        covered_count = sum(
            any(start <= slot < end and index <= watermark for start, end, watermark in watermarks)
            for _, slot, index in list(acknowledged)
        )
        has_fallen = any(
            start < old_end and old_start < end and watermark < old_watermark
            for start, end, watermark in watermarks
            for old_start, old_end, old_watermark in previous[kind][1]
        )
        if is_mixed or has_fallen or not max(covered_count, previous[kind][0], min_total) <= total <= len(sent):
            violations.append((kind, total, watermarks, is_mixed, covered_count, min_total, previous[kind]))
            log_message("VIOLATION", violations[-1])
        previous[kind] = total, watermarks
        read_counts[kind] += 1

    def read_projections():
        while not stopped.is_set():
            acknowledged_count = len(acknowledged)
            status, view = send_request(random.choice(cluster.ports), "/v1/projections/report/rows/all")
            if status == 200:
                row = view["rows"][0]["value"] if view["rows"] else {"amount": 0, "versionMask": 0}
                watermarks = [(p["slots"]["start"], p["slots"]["end"], p["watermark"]) for p in view["partitions"]]
                is_mixed = bool(row["versionMask"] & row["versionMask"] - 1)
                check_read("keyed", row["amount"], watermarks, is_mixed, 0 if view["lagMs"] else acknowledged_count)
            else:
                read_counts["failed"] += 1
            try:
                watermarks, total, stream_count, version_count = fixture.postgres.execute_sql(SQL)[0]
                check_read(
                    "jdbc", int(total), json.loads(watermarks), total != stream_count or int(version_count) > 1, 0
                )
            except (SqlError, OSError):
                pass
            time.sleep(0.03)

    threads = [threading.Thread(target=target, daemon=True) for target in (append_streams, read_projections)]
    for thread in threads:
        thread.start()
    deadline = get_time() + int(os.environ.get("DURATION_SECONDS", 200))
    while get_time() < deadline:
        action = generator.choice(["deploy"] * 3 + ["rollback"] * 2 + ["rebuild", "kill", "pause", "crash", MODE, MODE])
        node_index, result = generator.randrange(3), ""
        if action == "deploy":
            result = cluster.run_command("deploy", generator.choice(jars))
        elif action == "rollback":
            result = cluster.run_command("rollback", application)
        elif action == "rebuild":
            result = cluster.run_command("projection", "rebuild", generator.choice(["report", "tables"]))
        elif action == "kill":
            cluster.kill_node(node_index)
            cluster.start_node(node_index)
            cluster.wait_until_healthy()
        elif action == "pause":
            pids = cluster.get_node_pids(node_index)
            cluster.signal_processes(pids, signal.SIGSTOP)
            time.sleep(3)
            cluster.signal_processes(pids, signal.SIGCONT)
        elif action == "crash":
            fixture.postgres.crash_server()
            fixture.postgres.start_server()
        elif action == "splits" and len(previous["keyed"][1]) < 9:
            result = cluster.run_command("cluster", "split", generator.choice(fixture.read_partitions())["groupId"])
        elif action == "deletions" and acknowledged:
            result = cluster.run_command("stream", "delete", acknowledged[-1][0], "--yes")
        log_message(action, str(result)[:130])
        time.sleep(generator.choice([0, 0, 0.5, 2]))
    stopped.set()
    for thread in threads:
        thread.join()
    time.sleep(20)
    view = cluster.call_api("/v1/projections/report/rows/all")[1]
    totals = [view.get("rows", [{}])[0].get("value", {}).get("amount"), int(fixture.postgres.execute_sql(SQL)[0][1])]
    errors = {
        p["error"]
        for name in ("report", "tables")
        for p in cluster.call_api("/v1/projections/" + name)[1]["partitions"]
    }
    return (
        not violations and totals == [len(sent)] * 2,
        "no violation, and totals of %d" % len(sent),
        "%d violations, totals %s, reads %s, errors %s" % (len(violations), totals, read_counts, errors),
    )


run_reproduction(check_projections)
