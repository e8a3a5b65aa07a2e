#!/usr/bin/env python3
"""An expiry that is refused still erases the workflow's quarantined legacy change, after `retention remove` has returned.

It needs a partition that is smaller than an import bucket, so the script splits one to 32 slots. The policy is removed while
its upload is slow. The workflow stays, but `import verify` has lost the change. With CONTROL=1 no policy is set.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from fixture import *
import hashlib
from object_store import ObjectStore

SOURCE = """
record Touch() {}
record Claim(String status) {}
@Workflow(type = "claim", version = 1, startsOn = Touch.class)
class ClaimLogic implements ImportLogic<Claim, Touch> {
  public Claim createInitialState() { return new Claim(""); }
  public Claim applyRowChange(Claim claim, RowChange change) { return new Claim(change.after().getField("status").toString()); }
  public Claim completeImport(Claim claim, Context context) { return claim; }
  public Claim applyEvent(Claim claim, Touch touch, Context context) { return claim; }
}"""


def compute_slot(row_id):
    return int.from_bytes(hashlib.sha256(b"claim/legacy:%d" % row_id).digest()[:2], "big") >> 2


def run_test(installation, directory):
    database, archive = Postgres(directory, BASE_PORT + 9), ObjectStore(BASE_PORT + 8)
    cluster = Cluster(installation, directory + "/cluster", BASE_PORT, 3, archive.environment).create_cluster(4)
    cluster.run_checked("deploy", build_jar(installation, directory, "claim", SOURCE))
    # The stream is in the upper half of one of the first 128 buckets.
    row_id = next(row_id for row_id in range(1, 41) if compute_slot(row_id) < 8192 and compute_slot(row_id) % 64 >= 32)
    stream_id, slot = "claim/legacy:%d" % row_id, compute_slot(row_id)
    database.run_sql(
        "CREATE TABLE claims (id int PRIMARY KEY, status text); INSERT INTO claims SELECT generate_series(1, 40), 'OPEN'"
    )
    with open(directory + "/import.yaml", "w") as file:
        file.write(
            'name: legacy\nstreamPrefix: "claim/legacy:"\nfeed: {spoolDirectory: spool}\ntables: [{name: claims, streamKey: id}]\n'
            'source: {type: postgres, url: "jdbc:postgresql://127.0.0.1:%d/postgres", user: importer}\n' % database.port
        )
    cluster.start_command("import", "start", directory + "/import.yaml", stdout=subprocess.DEVNULL)
    wait_until(
        lambda: (cluster.call_api("/v1/imports").get("imports") or [{}])[0].get("verificationPercent") == 100,
        200,
        "a verified copy",
    )
    cluster.run_checked("import", "cutover", "--buckets", 128, output_limit=150)
    database.run_sql(
        "UPDATE pinlog_legacy.fence SET closed = false; UPDATE claims SET status = 'PAID-LATE' WHERE id = %d" % row_id
    )
    wait_until(lambda: cluster.call_checked("/v1/workflows/" + stream_id).get("parking"), 60, "the quarantine")
    cluster.run_command("import", "cutover", output_limit=250)
    cluster.run_checked("workflow", "unpark", stream_id, output_limit=50)
    cluster.run_checked("workflow", "cancel", stream_id)
    while True:
        group = next(
            group
            for group in (status["group"] for status in cluster.call_checked("/v1/cluster")["groups"])
            if group.get("slots") and group["slots"].get("start", 0) <= slot < group["slots"].get("end", 0)
        )
        if group["slots"]["end"] - group["slots"].get("start", 0) == 32:
            break
        cluster.run_checked("cluster", "split", group["groupId"], output_limit=100)
    assert (
        "PAID-LATE" in cluster.run_command("import", "verify")[1]
    ), "Expected import verify to print the quarantined change"
    if not IS_CONTROL:
        upload_started, upload_released = threading.Event(), threading.Event()
        archive.before_upload = lambda path: "/streams/" in path and (upload_started.set() or upload_released.wait())
        cluster.call_checked(
            "/v1/retention/claim", {"closedAfterMs": 1000, "archiveUrl": "s3://histories/pinlog"}, "PUT"
        )
        assert upload_started.wait(60), "Expected an upload within 60 s"
        cluster.call_checked("/v1/retention/claim", method="DELETE")
        upload_released.set()
    time.sleep(8)
    found = (
        "code" not in cluster.call_api("/v1/workflows/" + stream_id),
        "PAID-LATE" in cluster.run_command("import", "verify")[1],
    )
    template = "the workflow exists: %s; import verify prints its quarantined change: %s"
    return found == (True, True), template % (True, True), template % found


run_case(run_test)
