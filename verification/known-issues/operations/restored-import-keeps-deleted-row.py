#!/usr/bin/env python3
"""A restore abandons an import whose mapping has failed for a row. After the deletion of that row's stream and a purge,
the import's status and a run still have the stream ID and the value that the exception quotes.

CONTROL=1 runs `import abort --abandon` on the import that the restore has already abandoned.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "retention", "lib"))
from cluster import *

KEY, VALUE = "alice.miller@example.com", "DE89370400440532013000"
SOURCE = """
import io.pinlog.sdk.*;
sealed interface Event permits Close {}
record Close() implements Event {}
record Claim(long account) {}

@Workflow(type = "claim", version = 1, startsOn = Close.class)
class ClaimLogic implements ImportLogic<Claim, Event> {
  public Claim createInitialState() { return new Claim(0); }
  public Claim applyRowChange(Claim claim, RowChange change) {
    return new Claim(Long.parseLong(change.after().getField("account").toString()));
  }
  public Claim completeImport(Claim claim, Context context) { return claim; }
  public Claim applyEvent(Claim claim, Event event, Context context) { return context.completeWorkflow(claim); }
}"""
CONFIGURATION = """name: legacy
streamPrefix: "claim/legacy:"
source: {type: changelog, path: changes.jsonl}
tables: [{name: claims, streamKey: id}]
"""


def get_import_status(cluster):
    return (cluster.call_checked("/v1/imports").get("imports") or [{}])[0]


def reproduce():
    original = Cluster().start_cluster()
    original.run_checked("deploy", build_jar("claims", SOURCE))
    source = {"db": "legacy", "schema": "public", "table": "claims", "txId": 1, "lsn": 1, "ts_ms": 1}
    change = {"before": None, "after": {"id": KEY, "account": VALUE}, "op": "r", "ts_ms": 1, "source": source}
    for name, text in (("changes.jsonl", json.dumps(change) + "\n"), ("import.yaml", CONFIGURATION)):
        with open(os.path.join(WORK_DIRECTORY, name), "w") as file:
            file.write(text)
    importer = original.start_command("import", "start", WORK_DIRECTORY + "/import.yaml", output=subprocess.DEVNULL)
    wait_until(lambda: get_import_status(original).get("mappingFailure"), 120, "a mapping failure")
    original.run_checked("backup", "create", WORK_DIRECTORY + "/backup")
    importer.kill()
    original.stop_cluster()

    restored = Cluster(name="restored", port_offset=1).start_cluster()
    restored.run_checked("backup", "restore", WORK_DIRECTORY + "/backup")
    assert get_import_status(restored)["phase"] == "ABANDONED", "Expected the phase ABANDONED"
    if IS_CONTROL:
        restored.run_checked("import", "abort", "--abandon")
    restored.call_checked("/v1/retention/claim", {"closedAfterMs": 86400000, "noticePeriodMs": 1000}, "PUT")
    log_message(restored.run_checked("workflow", "delete", "claim/legacy:" + KEY, "--yes"))
    wait_until(lambda: KEY not in json.dumps(restored.call_checked("/v1/changes")), 90, "the notice period's end")
    log_message(restored.run_checked("cluster", "purge").splitlines()[-1])
    failure = get_import_status(restored)["mappingFailure"]
    files = sorted({path for text in (KEY, VALUE) for path in restored.list_files_containing(text)})
    return (
        not files and VALUE not in json.dumps(failure),
        "no file and no response has %s or %s" % (KEY, VALUE),
        "files: %s; mappingFailure: %s" % (files or "none", failure),
    )


run_reproduction(reproduce)
