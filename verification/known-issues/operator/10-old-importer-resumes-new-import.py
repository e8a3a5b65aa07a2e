#!/usr/bin/env python3
"""An importer of 0.1.0 resumes an import of feature level 2, and stores wrong values and a duplicate.

Usage: SCRIPT INSTALLATION PREVIOUS_INSTALLATION (the unpacked release 0.1.0, also as an environment variable).
The new importer starts a change log import. Another host, which still has 0.1.0, takes it over while the log
gains a row and a redelivered line. The new importer then completes it. CONTROL=1 gives that host the new build.
"""
import base64, os, sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from fixture import *

COLUMNS = [
    {"field": "id", "type": "int32"},
    {"field": "amount", "type": "bytes", "name": "org.apache.kafka.connect.data.Decimal", "parameters": {"scale": "2"}},
]


def format_insert(row_id):
    """Returns a line of Debezium's MySQL connector for a row with the amount 12.50."""
    return (
        json.dumps(
            {
                "schema": {
                    "type": "struct",
                    "fields": [{"field": name, "type": "struct", "fields": COLUMNS} for name in ("before", "after")],
                },
                "payload": {
                    "op": "c",
                    "before": None,
                    "after": {"id": row_id, "amount": base64.b64encode((1250).to_bytes(2, "big")).decode()},
                    "source": {
                        "db": "legacy",
                        "table": "items",
                        "file": "binlog.000001",
                        "pos": 100 * row_id,
                        "row": 0,
                        "gtid": "3e11fa47-71ca-11e1-9e33-c80aa9429562:%d" % row_id,
                    },
                },
            }
        )
        + "\n"
    )


def run_test(installation, directory):
    previous = get_previous_installation()
    cluster = Cluster(installation, directory + "/cluster", BASE_PORT, 1).create_cluster(2)
    cluster.run_checked("deploy", build_jar(installation, directory, "entity", IMPORT_SOURCE))
    config = directory + "/import.yaml"
    with open(config, "w") as file:
        file.write(
            'name: items\nstreamPrefix: "entity/row:"\nsource: {type: changelog, path: changes.jsonl}\ntables: [{name: items, streamKey: id}]\n'
        )

    def append_text(text):
        with open(directory + "/changes.jsonl", "a") as file:
            file.write(text)

    def run_importer(importer_installation, stream_count):
        importer = cluster.start_command("import", "start", config, installation=importer_installation)
        wait_until(
            lambda: importer.poll() is not None or len(cluster.list_heads()) == stream_count,
            90,
            "%d streams" % stream_count,
        )
        time.sleep(4)
        importer.terminate()
        log_message("importer:", importer.communicate()[0].strip().splitlines()[-1])

    append_text(format_insert(1))
    run_importer(installation, 1)
    append_text(format_insert(1) + format_insert(2))
    run_importer(installation if IS_CONTROL else previous, 2)
    append_text('{"pinlog":"fence"}\n')
    cluster.run_checked("import", "start", config, "--cutover", output_limit=150)
    amounts = [
        [row["amount"] for row in cluster.call_checked("/v1/workflows/entity/row:%d" % row_id)["state"]["rows"]]
        for row_id in (1, 2)
    ]
    template = "amounts in the workflows of rows 1 and 2: %s"
    return template % [["12.50"], ["12.50"]], template % amounts


run_case(run_test)
