#!/usr/bin/env python3
"""Two JDBC projections use different database users. Each user's credentials are rotated to a new login role that is a
member of the old role. The first user's projection continues; the second user's stops for good.

CONTROL=1 keeps the second user's role."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "sources", "lib"))
from reporting import *

FIRST_SOURCE = JDBC_SOURCE % 'type = "payment", version = 1, jdbcSecret = "reports"'
SECOND_SOURCE = FIRST_SOURCE + FIRST_SOURCE[len(LOGIC_SOURCE) :].replace("Report", "Audit").replace(
    '"reports"', '"warehouse"'
).replace('"report"', '"audit"')


def check_rows(product_directory):
    fixture = Fixture(product_directory)
    cluster, postgres = fixture.cluster, fixture.postgres

    def restart_with_users(first_user, second_user):
        url = "jdbc:postgresql://127.0.0.1:%d/postgres?user=" % postgres.port
        cluster.environment.update(PINLOG_SECRET_REPORTS=url + first_user, PINLOG_SECRET_WAREHOUSE=url + second_user)
        cluster.kill_node(0)
        cluster.start_node(0)
        cluster.wait_until_healthy()

    def wait_for_record(name, stream_id):
        return cluster.run_command("projection", "wait", name, stream_id, 0, "--timeout", 20)[0]

    for user in ("billing", "auditor"):
        postgres.execute_sql(
            "CREATE ROLE {0} LOGIN; GRANT CREATE ON DATABASE postgres TO {0}; CREATE ROLE {0}_2 LOGIN IN ROLE {0}".format(
                user
            )
        )
    restart_with_users("billing", "auditor")
    fixture.append_record("payment/1")
    fixture.deploy_release("first", FIRST_SOURCE)
    assert wait_for_record("report", "payment/1") == 0
    fixture.deploy_release("second", SECOND_SOURCE)
    assert wait_for_record("audit", "payment/1") == 0
    restart_with_users("billing_2", "auditor" if CONTROL else "auditor_2")
    fixture.append_record("payment/2")
    exit_codes = {name: wait_for_record(name, "payment/2") for name in ("report", "audit")}
    status = require_success(cluster.call_api("/v1/projections/audit"))["partitions"][0]
    return not any(exit_codes.values()), "both projections apply payment/2", "exit codes %s; %s" % (exit_codes, status)


run_reproduction(check_rows)
