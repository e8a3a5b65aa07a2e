#!/usr/bin/env python3
"""After one deletion, a deploy that raises a projection's version is accepted without a warning. Its build can never
start, and deletions and purges wait for that build, although the live rows have applied every record.

MODE=revert then deploys version 1 again in a new release, which does not help. CONTROL=1 keeps the version."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from projecting import *


def reproduce(product_directory):
    fixture = Fixture(product_directory)
    fixture.deploy_release("first", "version = 1")
    for key in "ab":
        fixture.append_payments(key, 3)
    fixture.wait_until_current()
    fixture.cluster.run_checked("stream", "delete", "payment/a", "--yes")
    rollout = fixture.deploy_release("second", "version = %d" % (1 if CONTROL else 2), "int unused = 2;")
    log_message("Notes of the deploy:", rollout["notes"])
    time.sleep(3)
    if os.environ.get("MODE") == "revert":
        fixture.deploy_release("third", "version = 1", "int unused = 3;")
    fixture.wait_until_current()
    deletion = fixture.cluster.run_command("stream", "delete", "payment/b", "--yes")
    purge = fixture.cluster.run_command("cluster", "purge")
    return (
        deletion[0] == 0 and purge[0] == 0,
        "exit code 0 from the deletion and the purge",
        "; ".join("exit code %d: %s" % (code, output.splitlines()[-1]) for code, output in (deletion, purge)),
    )


run_reproduction(reproduce)
