#!/usr/bin/env python3
"""A legacy row fails the mapping, so the importer is stopped and the import abandoned. After the deletion of its stream,
the notice period and a purge, `import status` and a run still have its ID and the value that the exception quotes.

CONTROL=1 imports the same value with a mapping that accepts it.
"""
import os, sys

sys.dont_write_bytecode = True
DIRECTORY = os.path.dirname(os.path.abspath(__file__))
sys.path[:0] = [DIRECTORY + "/lib", DIRECTORY + "/../retention/lib"]
from importing import *

KEY, VALUE = "alice.miller@example.com", "DE89370400440532013000"


def reproduce():
    signature = "public Claim applyRowChange(Claim claim, RowChange change) {"
    parsing = "" if IS_CONTROL else 'Long.parseLong(change.after().getField("account").toString());'
    jar = build_jar("claims", SOURCE.replace(signature, signature + parsing))
    cluster = Cluster().start_cluster()
    cluster.run_checked("deploy", jar)
    cluster.call_checked("/v1/retention/claim", {"closedAfterMs": 86400000, "noticePeriodMs": 1000}, "PUT")
    append_change("r", None, {"id": KEY, "status": "OPEN", "account": VALUE})
    importer = start_importer(cluster)
    if IS_CONTROL:
        wait_until_verified(cluster, importer)
    else:
        wait_until(lambda: get_import_status(cluster).get("mappingFailure"), 120, "a mapping failure")
    importer.terminate()
    importer.wait()
    cluster.run_checked("import", "abort", "--abandon")
    log_message(cluster.run_checked("workflow", "delete", "claim/legacy:" + KEY, "--yes"))
    wait_until(lambda: KEY not in json.dumps(cluster.call_checked("/v1/changes")), 90, "the notice period's end", 1)
    log_message(cluster.run_checked("cluster", "purge").splitlines()[-1])
    status = get_import_status(cluster)
    files = sorted({path for text in (KEY, VALUE) for path in cluster.list_files_containing(text)})
    return (
        not files and VALUE not in json.dumps(status),
        "no file and no response has %s or %s" % (KEY, VALUE),
        "files: %s; mappingFailure: %s; failure: %s" % (files or "none", status["mappingFailure"], status["failure"]),
    )


run_reproduction(reproduce)
