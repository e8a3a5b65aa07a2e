#!/usr/bin/env python3
"""A keyed projection once read the type payment, and has long switched to refund. A later version is refused, because a
refund was deleted. From then on a new payment cannot be deleted, although no build reads that type.

CONTROL=1 omits the refused version."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from reporting import *


def check_deletion(product_directory):
    fixture = Fixture(product_directory)
    cluster = fixture.cluster
    fixture.append_record("payment/1")
    fixture.append_record("refund/1")
    fixture.deploy_release("first", KEYED_SOURCE % 'type = "payment", version = 1')
    fixture.deploy_release("second", KEYED_SOURCE % 'type = "refund", version = 2')
    wait_until(lambda: fixture.read_partitions()[0]["version"] == 2, 60, "the switch")
    cluster.run_checked("stream", "delete", "refund/1", "--yes")
    if not CONTROL:
        fixture.deploy_release("third", KEYED_SOURCE % 'type = "refund", version = 3')
        wait_until(lambda: fixture.read_partitions()[0]["error"], 60, "a refused build")
    time.sleep(3)
    fixture.append_record("payment/2")
    exit_code, output = cluster.run_command("stream", "delete", "payment/2", "--yes")
    return exit_code == 0, "payment/2 is deleted", "exit code %d: %s" % (exit_code, output)


run_reproduction(check_deletion)
