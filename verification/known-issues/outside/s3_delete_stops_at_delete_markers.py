#!/usr/bin/env python3
"""In a versioned bucket, `workflow delete` stops at a truncated listing page that has only delete markers.

Each part gets a delete marker, as from a lifecycle expiration or `aws s3 rm`. The proxy returns MinIO's own listing
with at most 2 entries per page, which S3 allows. With full pages the history needs more than 1,000 parts.
CONTROL=1 leaves the page size at 1,000.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from harness import *


def run_test(install_directory, work_directory):
    base_port = get_base_port(22120)
    minio = Minio(work_directory + "/minio", base_port + 5)
    minio.enable_versioning()

    def intercept_request(handler):
        query = dict(urllib.parse.parse_qsl(urllib.parse.urlsplit(handler.path).query, keep_blank_values=True))
        if "versions" in query and not IS_CONTROL:
            return minio.call_s3("GET", "/histories", dict(query, **{"max-keys": "2"}))

    S3Proxy(base_port + 7, minio.port, intercept_request)
    cluster = Cluster(
        install_directory, work_directory + "/cluster", base_port, environment=create_s3_environment(base_port + 7)
    ).start_cluster(2)
    cluster.run_checked("deploy", build_release(install_directory, work_directory, "note", NOTE_SOURCE))
    cluster.run_checked("retention", "set", "note", "--closed-after", "1s", "--archive", "s3://histories/pinlog")
    for index in range(8):
        cluster.send_signal("note/1", "r%d" % index, "Write", {"text": "x" * 600_000, "last": index == 7})
    wait_until(lambda: cluster.is_archived("note/1"), 30, "note/1 in the archive")
    versions = minio.list_versions("note/1")
    for key, _ in versions:
        minio.call_s3("DELETE", "/histories/" + key)
    log_message("versions before the deletion:", len(versions))
    for _ in range(2):
        log_message("delete:", cluster.run_checked("workflow", "delete", "note/1", "--yes"))
    return {"versions after the deletion": 0}, {"versions after the deletion": len(minio.list_versions("note/1"))}


run_scenario(run_test)
