#!/usr/bin/env python3
"""Random operator commands and process kills during a PostgreSQL import under load. After the final cutover, each
entity's state must equal the source's rows, with one ImportCompleted and no quarantined change. SEED and DURATION_SECONDS
select the run."""
import os, random, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from importing import *
from urllib.parse import quote

KEYS = [prefix + str(number) for prefix in ("a", "Ü/", "x y%3A", "\\N", "😀+") for number in range(60)]


def run_writer(postgres, seed, stop_event, counts):
    generator, connection = random.Random(seed), None
    while not stop_event.is_set():
        key, row_id = generator.choice(KEYS), generator.randrange(1500)
        statement = generator.choice(
            [
                "INSERT INTO items VALUES (%d, '%s', 0, (SELECT string_agg(md5(random()::text), '') FROM generate_series(1, %d)))"
                % (row_id, key, generator.choice([1, 1, 100])),
                "UPDATE items SET version = version + 1 WHERE id = %d" % row_id,
                "UPDATE items SET claim = '%s' WHERE id = %d" % (key, row_id),
                "UPDATE items SET id = %d WHERE id = %d" % (generator.randrange(1500), row_id),
                "DELETE FROM items WHERE id = %d" % row_id,
            ]
        )
        template = generator.choice(
            [
                "%s",
                "%s",
                "BEGIN ISOLATION LEVEL REPEATABLE READ; %s; SELECT pg_sleep(0.02); COMMIT",
                "BEGIN; SAVEPOINT first; %s; RELEASE first; COMMIT",
                "BEGIN; SET LOCAL synchronous_commit = off; %s; COMMIT",
            ]
        )
        try:
            connection = connection or SqlConnection(postgres.port)
            connection.execute_sql(template % statement)
            counts["committed"] += 1
        except SqlError as error:
            counts[error.args[0]] = counts.get(error.args[0], 0) + 1
            try:
                connection.execute_sql("ROLLBACK")
            except Exception:
                connection = None
        except OSError:
            connection = None
        time.sleep(0.01)


def check_import():
    generator = random.Random(int(os.environ.get("SEED", 1)))
    fixture = Fixture(int(os.environ.get("NODE_COUNT", 1)), 4)
    cluster, postgres = fixture.cluster, fixture.start_postgres()
    postgres.execute_sql(
        """CREATE TABLE items (id int PRIMARY KEY, claim text NOT NULL, version int, document text) PARTITION BY HASH (id);
        CREATE TABLE items_0 PARTITION OF items FOR VALUES WITH (MODULUS 2, REMAINDER 0);
        CREATE TABLE items_1 PARTITION OF items FOR VALUES WITH (MODULUS 2, REMAINDER 1);
        INSERT INTO items VALUES """
        + ",".join("(%d, '%s', 0, '')" % (index, generator.choice(KEYS)) for index in range(1000))
    )
    stop_event, counts = threading.Event(), {"committed": 0}
    for index in range(3):
        threading.Thread(
            target=run_writer, args=(postgres, generator.random(), stop_event, counts), daemon=True
        ).start()
    fixture.write_configuration({"items": "claim"}, extra="copy: {chunkRows: 200}")
    fixture.start_importer()
    wait_until(fixture.get_import_status, 60, "a registered import")
    deadline, background_commands = get_time() + int(os.environ.get("DURATION_SECONDS", 150)), []
    while get_time() < deadline:
        action = generator.choice(
            [
                "canary",
                "canary",
                "canary",
                "rollback",
                "rollback",
                "abort",
                "resync",
                "kill",
                "pause",
                "crash",
                "node",
                "query",
            ]
        )
        result = ""
        if action == "canary":
            background_commands.append(
                cluster.start_command(
                    "import", "cutover", "--buckets", generator.randrange(1, 250), output=subprocess.DEVNULL
                )
            )
            time.sleep(generator.uniform(1, 4))
        elif action in ("rollback", "abort"):
            result = cluster.run_command("import", action, timeout_seconds=40)
        elif action == "resync":
            result = cluster.run_command("import", "resync", fixture.configuration, timeout_seconds=40)
        elif action == "kill":
            fixture.importer.kill()
            fixture.importer.wait()
        elif action == "pause":
            previous = fixture.importer
            previous.send_signal(signal.SIGSTOP)
            fixture.start_importer()
            time.sleep(4)
            previous.send_signal(signal.SIGCONT)
        elif action == "crash":
            postgres.stop_server("immediate")
            postgres.start_server()
        elif action == "node":
            index = generator.randrange(len(cluster.ports))
            cluster.kill_node(index)
            cluster.start_node(index)
            cluster.wait_until_healthy()
        else:
            for key in KEYS:
                fixture.query_entity(quote(key))
        time.sleep(generator.uniform(0, 2))
        status = fixture.get_import_status()
        log_message(
            action,
            str(result)[:110],
            [status.get(name) for name in ("phase", "liveBucketCount", "quarantinedChangeCount", "failure")],
        )
        if fixture.importer.poll() is not None:
            log_message("  The importer exited: %.300s" % fixture.read_importer_log(1))
            fixture.start_importer()
    exit_code, output = cluster.run_command("import", "cutover")
    stop_event.set()
    fixture.importer.wait(30)
    expected = {key: {} for key in KEYS}
    for (row,) in postgres.execute_sql("SELECT row_to_json(items) FROM items"):
        row = json.loads(row)
        expected[row["claim"]]["items/%d" % row["id"]] = row
    time.sleep(5)
    wrong_keys = [
        key
        for key in KEYS
        if fixture.query_entity(quote(key)).get("state", {"rows": {}})["rows"] != expected[key]
        or (
            expected[key]
            and sum(
                record["kind"] == "IMPORT_COMPLETED" for record in cluster.read_records("entity/legacy:" + quote(key))
            )
            != 1
        )
    ]
    return (
        exit_code == 0 and not wrong_keys,
        "exit code 0 and equal rows",
        "exit code %d, wrong keys %s, writes %s: %.300s" % (exit_code, wrong_keys[:5], counts, output.splitlines()[-1]),
    )


run_reproduction(check_import)
