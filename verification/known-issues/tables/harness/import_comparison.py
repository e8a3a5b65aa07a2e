#!/usr/bin/env python3
"""Imports ordinary PostgreSQL schemas and prints each outcome. Compare the output of two installations."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "..", "connectors", "lib"))
from importing import *

PLAIN = "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT g, g FROM generate_series(1, 500) g;"
# name: (DDL, stream keys by table, statements during the import, URL suffix)
CASES = {
    "types": (
        """CREATE TYPE mood AS ENUM ('a', 'b''c', ''); CREATE TYPE pair AS (m mood, n int); CREATE DOMAIN d AS mood[];
        CREATE TYPE empty AS ENUM ();
        CREATE TABLE t (id int PRIMARY KEY, n int, m mood, p pair, a d, e empty, j jsonb, i interval, "we?ird {fn x}" money);
        INSERT INTO t VALUES (1, 1, 'a', ('a', 1), '{a}', NULL, '{"a": 1e400}', '1 day', 3)""",
        {"t": "id"},
        [
            "ALTER TYPE mood ADD VALUE 'z' BEFORE 'a'",
            "UPDATE t SET m = 'z'",
            "VACUUM FULL",
            "ANALYZE",
            "REINDEX TABLE t",
        ],
        "",
    ),
    "parts": (
        """CREATE TABLE t (id int PRIMARY KEY, n int) PARTITION BY HASH (id);
        CREATE TABLE t0 PARTITION OF t FOR VALUES WITH (MODULUS 2, REMAINDER 0);
        CREATE TABLE t1 PARTITION OF t FOR VALUES WITH (MODULUS 2, REMAINDER 1);
        INSERT INTO t SELECT g, g FROM generate_series(1, 500) g; ALTER TABLE t ADD x int DEFAULT 7;
        CREATE TABLE c (id serial, k int REFERENCES t ON DELETE CASCADE); INSERT INTO c (k) VALUES (1), (2)""",
        {"t": "id", "c": "k"},
        ["DELETE FROM t WHERE id = 2", "VACUUM FULL t", "UPDATE t SET id = id + 1000 WHERE id > 400"],
        "",
    ),
    "domaindefault": (
        PLAIN
        + """CREATE DOMAIN owner_id AS int DEFAULT 1;
        CREATE TABLE c (id serial, k owner_id REFERENCES t ON DELETE SET DEFAULT); INSERT INTO c (k) VALUES (1), (2)""",
        {"t": "id", "c": "k"},
        ["DELETE FROM t WHERE id = 2"],
        "",
    ),
    "grants": (
        PLAIN,
        {"t": "id"},
        ["GRANT SELECT (n) ON t TO PUBLIC", "CLUSTER t USING t_pkey", "UPDATE t SET n = 0"],
        "",
    ),
    "setdefault": (
        PLAIN,
        {"t": "id"},
        ["ALTER TABLE t ALTER n SET DEFAULT 4", "VACUUM FULL t", "UPDATE t SET n = 0"],
        "",
    ),
    "simple": (PLAIN, {"t": "id"}, ["UPDATE t SET n = 0"], "?preferQueryMode=simple"),
    "extended": (PLAIN, {"t": "id"}, ["UPDATE t SET n = 0"], "?preferQueryMode=extended"),
    "autosave": (
        PLAIN,
        {"t": "id"},
        ["UPDATE t SET n = 0"],
        "?autosave=always&prepareThreshold=0&stringtype=unspecified",
    ),
    "empty": ("CREATE TABLE t (id uuid PRIMARY KEY, n int)", {"t": "id"}, [], ""),
    "hardened": (PLAIN, {"t": "id"}, ["UPDATE t SET n = 0"], ""),
}

fixture = Fixture()
postgres = fixture.start_postgres("max_replication_slots=30")
postgres.execute_sql("CREATE ROLE importer LOGIN REPLICATION")
for name in os.environ.get("MODE", " ".join(CASES)).split():
    ddl, tables, statements, suffix = CASES[name]
    postgres.execute_sql("CREATE DATABASE %s OWNER importer" % name)
    postgres.execute_sql("SET ROLE importer;" + ddl, name)
    if name == "hardened":
        postgres.execute_sql("REVOKE SELECT ON pg_stat_activity FROM PUBLIC", name)
    url = "jdbc:postgresql://127.0.0.1:%d/%s%s" % (postgres.port, name, suffix)
    fixture.write_configuration(tables, '{type: postgres, url: "%s", user: importer}' % url, name=name)
    importer = fixture.start_importer()
    try:
        wait_until(
            lambda: importer.poll() is not None or fixture.get_import_status(name).get("verificationPercent") == 100,
            40,
            "a verified import",
        )
        if importer.poll() is None:
            for statement in statements:
                postgres.execute_sql(statement, name)
            fixture.cluster.run_command("import", "cutover", name, timeout_seconds=40)
            importer.wait(10)
    except Exception as error:
        print(name, repr(error))
    print(name, importer.poll(), fixture.get_import_status(name).get("verified"), fixture.read_importer_log(2)[-500:])
    print("   ", fixture.cluster.call_api("/v1/workflows/entity/%s:1" % name)[1].get("state"), flush=True)
    importer.kill()
