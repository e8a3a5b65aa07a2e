#!/usr/bin/env python3
"""Below feature level 3, a projection skips an input that only the projector withdrawn by `rollback --park` reads.
Needs PREVIOUS_RELEASE.

CONTROL=1 runs at feature level 3.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../sources/lib"))
from reporting import *

SOURCE = KEYED_SOURCE % 'type = "counter"' + "record Fee(long amount) {}"


def check_total(product_directory):
    fixture = Fixture(product_directory) if CONTROL else Fixture.start_below_third_level(product_directory)
    cluster = fixture.cluster
    fixture.deploy_release("first", SOURCE.replace("Projector<Add", "Projector<Fee").replace("(Add add", "(Fee add"))
    jar = fixture.build_release("second", SOURCE)
    cluster.run_checked("deploy", jar)
    cluster.run_checked("rollback", fixture.get_application(), "--park")
    signal = {"requestId": "r1", "type": "Add", "schemaVersion": 1, "data": {"amount": 1}}
    require_success(cluster.call_api("/v1/workflows/counter/1/signals", signal))
    fixture.wait_for_record("counter/1", 5)
    cluster.run_checked("deploy", jar)
    assert fixture.wait_for_record("counter/1")[0] == 0
    rows = require_success(cluster.call_api("/v1/projections/report/rows"))["rows"]
    return len(rows) == 1, "one row", rows


run_reproduction(check_total)
