#!/usr/bin/env python3
"""One stream key has very many rows, as a placeholder such as claim 0 does. One log entry publishes its whole baseline, so
every replica runs out of memory, and again at each restart. CONTROL=1 spreads the same rows over 5,000 keys.
ENTITY_MIB sets the size of the rows, and NODE_COUNT the nodes, which have heaps of 1 GiB."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from importing import *

ENTITY_MIB = int(os.environ.get("ENTITY_MIB", 1010))
ROW_BYTES = 16384


def check_large_entity():
    fixture = Fixture(int(os.environ.get("NODE_COUNT", 3)), 2, COUNT_SOURCE, java_options="-Xmx1g")
    cluster, postgres = fixture.cluster, fixture.start_postgres()
    postgres.execute_sql(
        """CREATE TABLE documents (id int PRIMARY KEY, claim_id int NOT NULL, content text);
        INSERT INTO documents SELECT id, %s, repeat('x', %d) FROM generate_series(1, %d) id"""
        % ("id % 5000" if IS_CONTROL else "0", ROW_BYTES, (ENTITY_MIB << 20) // ROW_BYTES)
    )
    assert cluster.send_signal("entity/running", "r1", "Touch", {"close": False})[0] == 200
    fixture.write_configuration({"documents": "claim_id"})
    node_options = cluster.environment["PINLOG_JAVA_OPTIONS"]
    cluster.environment["PINLOG_JAVA_OPTIONS"] += " -Xmx4g"
    fixture.start_importer()
    cluster.environment["PINLOG_JAVA_OPTIONS"] = node_options

    def count_exited_nodes():
        return sum(process.poll() is not None for process in cluster.processes.values())

    def is_copied():
        imports = send_request(cluster.ports[0], "/v1/imports", timeout_seconds=2)[1].get("imports")
        return imports and imports[0]["copyPercent"] == 100

    def wait_for_exits(timeout_seconds):
        deadline = get_time() + timeout_seconds
        while get_time() < deadline and count_exited_nodes() < len(cluster.ports):
            time.sleep(0.2)
        return count_exited_nodes()

    wait_until(
        lambda: count_exited_nodes() or fixture.importer.poll() is not None or is_copied(),
        240,
        "the end of the copy",
        1,
    )
    first_count = wait_for_exits(15)
    expected = "the entity is imported or refused, and every node keeps running"
    if not first_count:
        assert "OutOfMemory" not in fixture.read_importer_log(), fixture.read_importer_log()
        return True, expected, "every node runs: %.200s" % fixture.read_importer_log(1)
    fixture.importer.kill()
    cluster.stop_cluster()
    for index in range(len(cluster.ports)):
        cluster.start_node(index)
    second_count = wait_for_exits(60)
    errors = [
        line.strip()
        for path in glob.glob(cluster.directory + "/node*.log")
        for line in open(path)
        if "OutOfMemory" in line
    ]
    return (
        False,
        expected,
        "%d of %d nodes exited, and %d after a restart without the importer; queries of another workflow get HTTP %s: %.200s"
        % (
            first_count,
            len(cluster.ports),
            second_count,
            [send_request(port, "/v1/workflows/entity/running")[0] for port in cluster.ports],
            errors[:1],
        ),
    )


run_reproduction(check_large_entity)
