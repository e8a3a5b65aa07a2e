#!/usr/bin/env python3
"""A rebuild never ends, and shows no error, if the last record of an archived stream writes more than 1 MiB of rows.

The row is within the limit of 4 MiB, and the live build has stored it. CONTROL=1 writes a row of 0.9 MiB.
"""

import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from fixture import *

SOURCE = """
record Submit(String text) {}
record Report(long length) {}
@Workflow(type = "report", version = 1, startsOn = Submit.class)
class ReportLogic implements Logic<Report, Submit> {
  public Report createInitialState() { return new Report(0); }
  public Report applyEvent(Report report, Submit submit, Context context) { return context.completeWorkflow(new Report(submit.text().length())); }
}
@Projection(type = "report", name = "texts", version = 1, ignoresStateChanges = true)
class Texts implements Projector<Submit, String> {
  public void applyEvent(Submit submit, RecordInfo record, Rows<String> rows) { rows.putRow(record.streamId(), submit.text()); }
  public String mergeRows(String left, String right) { return left; }
}
"""


def test_rebuild(cluster):
    cluster.start_cluster()
    cluster.deploy_source(SOURCE)
    os.mkdir(cluster.directory + "/archive")
    cluster.call_checked(
        "/v1/retention/report", {"closedAfterMs": 1000, "archiveUrl": "file://%s/archive" % cluster.directory}, "PUT"
    )
    cluster.send_signal("report/1", "Submit", text="x" * (900_000 if IS_CONTROL else 1_100_000))
    wait_until(
        lambda: cluster.call_api("/v1/streams/report/1?limit=1").get("code") == "STREAM_DELETED",
        30,
        "the expiry of report/1",
    )
    exit_status, _ = cluster.run_command("projection", "rebuild", "texts", timeout_seconds=30)
    builds = [partition["builds"][1:] for partition in cluster.call_checked("/v1/projections/texts")["partitions"]]
    return (
        exit_status == 0,
        "a finished rebuild within 30 s",
        "exit status %d; pending builds: %s" % (exit_status, builds),
    )


run_test(test_rebuild)
