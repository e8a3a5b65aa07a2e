#!/usr/bin/env python3
"""After an upgrade from PREVIOUS_INSTALLATION (0.2.0), a plan misreports the code of projectors.

A branch without the last fix is not reported as older code, and unchanged code is reported as replaced.
CONTROL=1 uses the current build from the start.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from patching import *

FIRST_DIRECTORY = PRODUCT_DIRECTORY if IS_CONTROL else os.environ["PREVIOUS_INSTALLATION"]
FAULTY_PROJECTION = TOTALS % 1
FIXED_PROJECTION = FAULTY_PROJECTION.replace("credit.cents()", "Math.abs(credit.cents())")


def reproduce():
    cluster = Cluster(1, product_directory=FIRST_DIRECTORY).start_cluster(1)
    projections = {"faulty": FAULTY_PROJECTION, "fixed": FIXED_PROJECTION}
    for name, projection in projections.items():
        cluster.run_checked("deploy", build_release(name, FIRST_DIRECTORY, CLASSES=projection))
    restart_on_build(cluster, PRODUCT_DIRECTORY)
    cluster.run_checked("cluster", "finalize-upgrade")
    notes = {}
    for name, projection in projections.items():
        jar = build_release(name + "-branch", FIRST_DIRECTORY, CLASSES=projection + " class Unused {}")
        output = cluster.run_checked("deploy", jar, "--dry-run")
        notes[name] = " ".join(line.strip() for line in output.splitlines() if "Projection" in line)
    is_correct = "already had" in notes["faulty"] and not notes["fixed"]
    return is_correct, "a note of older code for the faulty branch, and none for the fixed one", notes


run_reproduction(reproduce)
