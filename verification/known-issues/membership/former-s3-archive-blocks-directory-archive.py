#!/usr/bin/env python3
"""A cluster that has used an S3 archive cannot get a directory archive unless its nodes have the S3 variables.

The backup of such a cluster is restored for a trial, without S3 credentials. As retention.md recommends, the operator
then sets a policy with another URL. CONTROL=1 gives the restored node the variables.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../leads/lib"))
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../maintenance/lib"))
from wallets import *
from object_store import ObjectStore


def reproduce():
    variables = ObjectStore(BASE_PORT + 10).environment
    original = Cluster(1)
    original.node_environments[0] = variables
    original.start_cluster(1).run_checked("deploy", build_release("first"))
    original.run_checked("retention", "set", "wallet", "--closed-after", "90d", "--archive", "s3://histories/pinlog")
    original.run_checked("backup", "create", WORK_DIRECTORY + "/backup")
    original.stop_cluster()

    restored = Cluster(1, "restored", 1)
    restored.node_environments[0] = variables if IS_CONTROL else {}
    restored.start_cluster(1).run_checked("backup", "restore", WORK_DIRECTORY + "/backup")
    url = "file://" + create_directory("archive")
    exit_code, output = restored.run_logged("retention", "set", "wallet", "--closed-after", "90d", "--archive", url)
    return exit_code == 0, "exit code 0", "exit code %s: %s" % (exit_code, output)


run_reproduction(reproduce)
