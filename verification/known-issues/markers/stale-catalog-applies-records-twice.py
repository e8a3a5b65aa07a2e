#!/usr/bin/env python3
"""A JDBC projection moves to another database user. That fails with `schema "report" already exists`, so the operator
drops the schema, and the new user builds the tables again in a catalog of its own. The first user's catalog keeps its
checkpoint. Once the projection's user can use that catalog, it applies the records after that checkpoint again.

MODE=grant (default) grants the first role to the second one. MODE=return restores the first secret, a superuser.
CONTROL=1 only restarts the node."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "sources", "lib"))
from reporting import *

MODE = os.environ.get("MODE", "grant")
FIRST_USER = "postgres" if MODE == "return" else "billing"


def check_rows(product_directory):
    fixture = Fixture(product_directory)
    cluster, postgres = fixture.cluster, fixture.postgres

    def restart_with_user(user):
        url = "jdbc:postgresql://127.0.0.1:%d/postgres?user=%s" % (postgres.port, user)
        cluster.environment.update(PINLOG_SECRET_REPORTS=url)
        cluster.kill_node(0)
        cluster.start_node(0)
        cluster.wait_until_healthy()

    def apply_record(stream_id):
        fixture.append_record(stream_id)
        exit_code, output = fixture.wait_for_record(stream_id)
        assert exit_code == 0, output

    postgres.execute_sql(
        "CREATE ROLE billing LOGIN; CREATE ROLE reporting LOGIN; GRANT CREATE ON DATABASE postgres TO billing, reporting"
    )
    restart_with_user(FIRST_USER)
    fixture.deploy_release("first", JDBC_SOURCE % 'type = "payment", version = 1, jdbcSecret = "reports"')
    apply_record("payment/1")
    restart_with_user("reporting")
    log_message(wait_until(lambda: fixture.read_partitions()[0]["error"], 30, "an error"))
    postgres.execute_sql("DROP SCHEMA report CASCADE")
    apply_record("payment/2")
    apply_record("payment/3")
    assert fixture.list_streams() == ["payment/1", "payment/2", "payment/3"], fixture.list_streams()
    if MODE == "grant" and not CONTROL:
        postgres.execute_sql("GRANT billing TO reporting")
    restart_with_user(FIRST_USER if MODE == "return" and not CONTROL else "reporting")
    fixture.append_record("payment/4")
    fixture.wait_for_record("payment/4")
    stream_ids, status = fixture.list_streams(), fixture.read_partitions()[0]
    return len(stream_ids) == len(set(stream_ids)), "each record at most once", "%s; %s" % (stream_ids, status)


run_reproduction(check_rows)
