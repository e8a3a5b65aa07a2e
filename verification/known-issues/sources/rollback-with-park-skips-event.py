#!/usr/bin/env python3
"""Below feature level 3, a projection skips an event that only the projector withdrawn by `rollback --park` reads.
Needs PREVIOUS_INSTALLATION.

CONTROL=1 runs at feature level 3.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../sources/lib"))
from reporting import *

SOURCE = (KEYED_SOURCE % 'type = "counter"' + "record Fee(long amount) {}").replace(
    "return context", "context.emitEvent(new Fee(10)); return context"
)
FEE_SOURCE = SOURCE.replace("Projector<Add", "Projector<Fee").replace("(Add add", "(Fee add")


def check_total(product_directory):
    fixture = Fixture(product_directory) if CONTROL else Fixture.start_below_third_level(product_directory)
    cluster = fixture.cluster
    fixture.deploy_release("first", SOURCE)
    fixture.deploy_release("second", FEE_SOURCE.replace("return context", "add.amount(); return context"), "--takeover")
    signal = {"requestId": "r1", "type": "Add", "schemaVersion": 1, "data": {"amount": 1}}
    require_success(cluster.call_api("/v1/workflows/counter/1/signals", signal))
    assert fixture.wait_for_record("counter/1")[0] == 0
    cluster.run_checked("rollback", fixture.get_application(), "--park")
    cluster.start_command("projection", "rebuild", "report")
    time.sleep(8)
    total = require_success(cluster.call_api("/v1/projections/report/rows"))["rows"][0]["value"]["amount"]
    return total == 10, "the total 10", total


run_reproduction(check_total)
