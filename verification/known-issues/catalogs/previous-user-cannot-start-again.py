#!/usr/bin/env python3
"""A JDBC projection moves to another database user and back. Each time, the operator drops the live schema, after which
the documentation says that it starts again. The first user's catalog still has a live build, so it never does, and
neither form of `projection rebuild` helps.

MODE=reader moves to a third user that has pg_read_all_data. CONTROL=1 moves to a third user without it."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "sources", "lib"))
from reporting import *

IS_READER = os.environ.get("MODE") == "reader"


def check_recovery(product_directory):
    fixture = Fixture(product_directory)
    cluster, postgres = fixture.cluster, fixture.postgres

    def restart_with_user(user):
        url = "jdbc:postgresql://127.0.0.1:%d/postgres?user=%s" % (postgres.port, user)
        cluster.environment.update(PINLOG_SECRET_REPORTS=url)
        cluster.kill_node(0)
        cluster.start_node(0)
        cluster.wait_until_healthy()

    def change_user(user, stream_id):
        restart_with_user(user)
        fixture.append_record(stream_id)
        log_message(user, wait_until(lambda: fixture.read_partitions()[0]["error"], 30, "an error"))
        postgres.execute_sql("DROP SCHEMA report CASCADE")
        return fixture.wait_for_record(stream_id, 15)

    for user in ("billing", "reporting", "analytics"):
        postgres.execute_sql("CREATE ROLE %s LOGIN; GRANT CREATE ON DATABASE postgres TO %s" % (user, user))
    restart_with_user("billing")
    fixture.deploy_release("first", JDBC_SOURCE % 'type = "payment", version = 1, jdbcSecret = "reports"')
    fixture.append_record("payment/1")
    assert fixture.wait_for_record("payment/1")[0] == 0
    assert change_user("reporting", "payment/2")[0] == 0
    if IS_READER and not CONTROL:
        postgres.execute_sql("GRANT pg_read_all_data TO analytics")
    exit_code, output = change_user("analytics" if CONTROL or IS_READER else "billing", "payment/3")
    for options in ([], ["--replace-tables"]):
        if exit_code != 0:
            log_message(fixture.read_partitions()[0]["error"])
            log_message(options, cluster.run_command("projection", "rebuild", "report", *options, timeout_seconds=20))
            exit_code, output = fixture.wait_for_record("payment/3", 10)
    return exit_code == 0, "payment/3 is applied", "%s; %s" % (output, fixture.read_partitions()[0])


run_reproduction(check_recovery)
