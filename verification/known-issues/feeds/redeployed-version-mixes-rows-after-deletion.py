#!/usr/bin/env python3
"""Deploy a faulty projection version 2, delete one stream, roll back, and deploy the fixed version 2.

The partitions without a deletion switch to the fix. The other keeps the withdrawn rows and projector, and every read
merges both as version 2. CONTROL=1 deletes no stream."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from projecting import *

STREAM_COUNT = 40


def reproduce(product_directory):
    fixture = Fixture(product_directory, partition_count=4)
    cluster = fixture.cluster

    def deploy_version(version, factor):
        statement = 'rows.mergeRow("cents", new Total(add.amount() * %d, ""));' % factor
        fixture.deploy_release("release%d" % factor, "version = %d" % version, statement)

    def read_view():
        return require_success(cluster.call_api("/v1/projections/revenue/rows/cents"))

    def is_settled():
        return all(
            status["version"] == 2 and not status["lagMs"] and (status["error"] or not status["rebuilding"])
            for status in read_view()["partitions"]
        )

    deploy_version(1, 1)
    for index in range(STREAM_COUNT):
        fixture.append_payments("p%d" % index, 1)
    deploy_version(2, 10)
    wait_until(is_settled, 60, "the faulty version 2")
    if not CONTROL:
        cluster.run_checked("stream", "delete", "payment/p0", "--yes")
    require_success(cluster.call_api("/v1/applications/counter/rollback", {}))
    time.sleep(10)
    deploy_version(2, 100)
    time.sleep(15)
    view = read_view()
    total = view["rows"][0]["value"]["amount"]
    statuses = [(status["version"], status["rebuilding"], status["error"][:40]) for status in view["partitions"]]
    return (
        total in (10 * STREAM_COUNT, 100 * STREAM_COUNT),
        "the total of one release: %d (rows kept) or %d (rebuilt)" % (10 * STREAM_COUNT, 100 * STREAM_COUNT),
        "the total %d, with (version, rebuilding, error) %s" % (total, statuses),
    )


run_reproduction(reproduce)
