#!/usr/bin/env python3
"""A policy deletes up to a page of workflows that a running rebuild has not applied yet.

The policy archives slowly (each upload takes 20 ms). A rebuild starts, and the workflows that exist once the status says
`rebuilding` are counted. Its total must include them all. With CONTROL=1 the rebuild starts before the policy is set.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from fixture import *
import concurrent.futures
from object_store import ObjectStore

SOURCE = """
record Step(boolean last) {}
record Order(boolean paid) {}
record Total(long count) {}
@Workflow(type = "order", version = 1, startsOn = Step.class)
class OrderLogic implements Logic<Order, Step> {
  public Order applyEvent(Order order, Step step, Context context) { return step.last() ? context.completeWorkflow(new Order(true)) : new Order(false); }
}
@Projection(type = "order", name = "paid", version = 1, jdbcSecret = "reports")
class PaidOrders implements JdbcProjector<Step> {
  public void createTables(SqlBatch sql) { sql.addStatement("CREATE TABLE orders (id text)"); }
  public void applyEvent(Step step, RecordInfo record, SqlBatch sql) {
    // The earlier records of open workflows stand in for a long history.
    if (step.last()) sql.addStatement("INSERT INTO orders VALUES (?)", record.streamId());
    else sql.addStatement("DO 'BEGIN PERFORM pg_sleep(0.005); END'");
  }
}"""


def run_test(installation, directory):
    database, archive = Postgres(directory, BASE_PORT + 9), ObjectStore(BASE_PORT + 8)
    cluster = Cluster(
        installation,
        directory + "/cluster",
        BASE_PORT,
        1,
        {"PINLOG_SECRET_REPORTS": database.url, **archive.environment},
    ).create_cluster(1)
    cluster.run_checked("deploy", build_jar(installation, directory, "order", SOURCE))
    with concurrent.futures.ThreadPoolExecutor(16) as pool:
        list(
            pool.map(
                lambda index: cluster.send_checked(
                    "order/open-%d" % (index % 16), "r%d" % index, "Step", {"last": False}
                ),
                range(2100),
            )
        )
        list(
            pool.map(
                lambda index: cluster.send_checked("order/paid-%d" % index, "r1", "Step", {"last": True}), range(1500)
            )
        )

    def get_partition():
        return cluster.call_checked("/v1/projections/paid")["partitions"][0]

    def list_paid_ids():
        return {head["streamId"] for head in cluster.list_heads() if "paid" in head["streamId"]}

    def set_policy():
        cluster.call_checked(
            "/v1/retention/order", {"closedAfterMs": 1000, "archiveUrl": "s3://histories/pinlog"}, "PUT"
        )

    wait_until(lambda: not get_partition()["lagMs"], 100, "no lag")
    archive.before_upload = lambda path: time.sleep(0.02)
    if not IS_CONTROL:
        set_policy()
        wait_until(lambda: len(list_paid_ids()) < 1500, 60, "the first expiry")
    cluster.start_command("projection", "rebuild", "paid")
    wait_until(lambda: get_partition()["rebuilding"], 60, "a running rebuild")
    existing_ids = list_paid_ids()
    if IS_CONTROL:
        set_policy()
    wait_until(lambda: not (get_partition()["rebuilding"] or get_partition()["lagMs"]), 150, "the end of the rebuild")
    missing_ids = existing_ids - set(database.run_sql("SELECT id FROM paid.orders").split())
    template = "the rebuilt table lacks %%d of the %d workflows that existed after the rebuild had started" % len(
        existing_ids
    )
    return not missing_ids, template % 0, template % len(missing_ids)


run_case(run_test)
