#!/usr/bin/env python3
"""Runs abort, rollback and cutover at random against a change log import that keeps receiving updates, then cuts over
and checks that each stream has each update once. NODE_INSTALLATION runs the node of another release. ENDING=abandon
abandons and resynchronizes the import first, and ENDING=resync only resynchronizes it.
ENDING=continue cuts over again, without a rollback, if an abort has left live buckets.
SKIP_VERIFICATION=1 is needed for a node of 0.1.0."""
import os, random, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from change_log import *

KEY_COUNT = 200


def read_status(cluster):
    """The HTTP API of 0.1.0 lacks some fields."""
    exit_code, output = cluster.run_command("import", "status", "legacy", "--json")
    return json.loads(output) if exit_code == 0 else {}


def check_import():
    candidate = os.path.abspath(sys.argv[1])
    sys.argv[1] = os.environ.get("NODE_INSTALLATION", candidate)
    fixture = ChangeLogFixture()
    cluster = fixture.cluster
    cluster.launcher = candidate + "/bin/pinlog"
    fixture.get_import_status = lambda: read_status(cluster)
    fixture.load_snapshot(
        "CREATE TABLE claims (id int PRIMARY KEY, total int NOT NULL);"
        "INSERT INTO claims SELECT generate_series(1, %d), 0" % KEY_COUNT,
        "id",
    )
    if os.environ.get("SKIP_VERIFICATION"):
        with open(fixture.configuration, "a") as file:
            file.write("verification: {enabled: false}\n")
        fixture.wait_until_verified = lambda _: wait_until(fixture.get_import_status, 40, "an import")
    totals, positions = dict.fromkeys(range(1, KEY_COUNT + 1), 0), iter(range(2, 10**9))

    def write_updates():
        for key in random.sample(list(totals), 100):
            before, after = {"id": key, "total": totals[key]}, {"id": key, "total": totals[key] + 1}
            totals[key] += 1
            append_change(fixture.log_path, "claims", "u", before, after, next(positions))
        fixture.postgres.execute_sql(
            ";".join("UPDATE claims SET total = %d WHERE id = %d" % (total, key) for key, total in totals.items())
        )

    def compute_marker():
        if os.environ.get("SKIP_VERIFICATION"):
            return json.dumps({"pinlog": "fence", "cutoverId": read_status(cluster).get("cutoverId")})
        sql = cluster.run_checked("import", "marker-sql", fixture.configuration, "--dialect", "postgres")
        return fixture.postgres.execute_sql(sql)[-1][0]

    def write_marker(marker=None):
        with open(fixture.log_path, "a") as file:
            file.write((marker or compute_marker()) + "\n")

    def request_marker():
        command = cluster.start_command("import", "cutover")
        wait_until(lambda: fixture.importer.poll() is not None or fixture.is_waiting_for_marker(), 60, "a request")
        assert fixture.importer.poll() is None, fixture.read_importer_log(5)
        return command

    fixture.start_importer()
    fixture.wait_until_verified(40)
    for _ in range(int(os.environ.get("ROUND_COUNT", 6))):
        write_updates()
        command = request_marker()
        marker = compute_marker()
        action = cluster.start_command("import", random.choice(["abort", "rollback"]))
        time.sleep(random.uniform(0.2, 1.3))
        write_marker(marker)
        log_message(action.args[2], action.communicate()[0].strip()[-200:])
        if os.environ.get("ENDING") == "continue" and fixture.get_import_status()["liveBucketCount"]:
            cluster.start_command("import", "cutover")
            time.sleep(5)
            log_message(fixture.get_import_status())
            if fixture.is_waiting_for_marker():
                write_marker()
            break
        exit_code, output = cluster.run_command("import", "rollback")
        status = fixture.get_import_status()
        log_message(exit_code, output[-200:], status["phase"], status["liveBucketCount"], fixture.importer.poll())
        command.kill()
        if status["phase"] == "COMPLETED":
            break
        assert exit_code == 0 and fixture.importer.poll() is None, fixture.read_importer_log(5)
    else:
        write_updates()
        ending = os.environ.get("ENDING")
        if ending == "abandon":
            log_message(cluster.run_checked("import", "abort", "--abandon"))
            log_message(fixture.importer.wait(60), fixture.read_importer_log(1))
        if ending in ("abandon", "resync"):
            log_message(cluster.run_checked("import", "resync", fixture.configuration))
            fixture.importer.wait(60)
            fixture.start_importer()
            fixture.wait_until_verified(40)
        request_marker()
        write_marker()
    exit_code = fixture.importer.wait(90)
    log_message(fixture.read_importer_log(2))
    wrong_keys = [
        key
        for key, total in totals.items()
        if fixture.query_entity(key).get("state", {}).get("rows") != {"claims/%d" % key: {"id": key, "total": total}}
    ]
    status = fixture.get_import_status()
    return (
        exit_code == 0 and not wrong_keys and (status["verified"] or "SKIP_VERIFICATION" in os.environ),
        "current rows",
        (exit_code, wrong_keys, status),
    )


run_reproduction(check_import)
