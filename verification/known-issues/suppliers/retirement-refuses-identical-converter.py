#!/usr/bin/env python3
"""`release retire` reports other code for an identical upcaster, if a static field that it never reads differs.

CONTROL=1 gives the field the same value in both versions.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from accounts import *

STATEMENT = "if (BLOCKED_AMOUNTS.contains(pay.cents())) return total;"
FIELD = "static final List<Long> BLOCKED_AMOUNTS = List.of(%dL);"


def reproduce():
    first_jar = build_upcasting_release("first", 1, UPCASTER % 100 + FIELD % 1, STATEMENT)
    second_members = UPCASTER % 100 + FIELD % (1 if IS_CONTROL else 2)
    second_jar = build_upcasting_release("second", 2, second_members, STATEMENT)
    cluster = Cluster(1).start_cluster(1)
    for jar in (first_jar, second_jar, build_upcasting_release("third", 3)):
        cluster.run_checked("deploy", jar)
    exit_code, output = cluster.run_command("release", "retire", compute_release_hash(second_jar))
    return exit_code == 0, "the retirement of version 2", output


run_reproduction(reproduce)
