#!/usr/bin/env python3
"""The command refuses valid UTF-8 that contains U+FFFD, also in an event's JSON, and prints no error for --json.
Release 0.2.0 accepts it. CONTROL=1 uses another character."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "clients", "lib"))
from cluster import *
from reproduction import *
from urllib.parse import quote

NAME = "M\u00fcller" if CONTROL else "M\ufffdller"


def check_commands(product_directory):
    cluster = Cluster(product_directory, create_work_directory("consumers"), BASE_PORT, 1).start_cluster(1)
    for key in ("a", quote(NAME)):
        path = "/v1/streams/ledger/" + key
        epoch = require_success(cluster.call_api(path + "/handoff", {"owner": "writer"}))["epoch"]
        record = {"requestId": "r1", "type": "Named", "schemaVersion": 1, "data": NAME}
        body = {"epoch": epoch, "expectedPosition": 0, "records": [record]}
        require_success(cluster.call_api(path + "/records", body))
        if key == "a":
            options = ["--epoch", epoch, "--type", "Named", "--data", '"%s"' % NAME, "--json"]
            append_result = cluster.run_command("stream", "append", "ledger/a", *options)
    results = [append_result, cluster.run_command("stream", "delete", "ledger/" + NAME, "--yes", "--json")]
    return all(exit_code == 0 for exit_code, _ in results), "exit code 0 of the append and the deletion", results


run_reproduction(check_commands)
