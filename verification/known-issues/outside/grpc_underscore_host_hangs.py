#!/usr/bin/env python3
"""A host name with an underscore passes Pinlog's validation, and a command that connects to it never ends.

jdk.net.hosts.file resolves db_1 and db-1 to 127.0.0.1. An answer or an error within 60 s is correct. CONTROL=1 uses db-1.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from harness import *


def run_test(install_directory, work_directory):
    base_port = get_base_port(22200)
    with open(work_directory + "/hosts", "w") as file:
        file.write("127.0.0.1 localhost db_1 db-1\n")
    cluster = Cluster(
        install_directory,
        work_directory + "/cluster",
        base_port,
        java_options="-Djdk.net.hosts.file=%s/hosts" % work_directory,
    ).start_cluster(2)
    address = "%s:%d" % ("db-1" if IS_CONTROL else "db_1", base_port)
    try:
        exit_code, output = cluster.run_command("cluster", "status", "--address", address, timeout_seconds=60)
        log_message("exit code %d:" % exit_code, output.splitlines()[0])
        outcome = "ended"
    except subprocess.TimeoutExpired as error:
        log_message("output:", (error.output or b"").decode()[:1200])
        outcome = "still running after 60 s"
    return {"cluster status": "ended"}, {"cluster status": outcome}


run_scenario(run_test)
