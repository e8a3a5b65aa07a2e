#!/usr/bin/env python3
"""`workflow delete` runs while the expiry's PUT of that workflow is in flight, and the read-back then gets 503 SlowDown.

The proxy delays the PUT, and refuses the next three GETs of that object. CONTROL=1 omits the 503 responses.
"""
import gzip, os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from harness import *

SLOW_DOWN = 503, b"<Error><Code>SlowDown</Code><Message>Please reduce your request rate.</Message></Error>"


def run_test(install_directory, work_directory):
    base_port = get_base_port(22080)
    minio = Minio(work_directory + "/minio", base_port + 5)
    put_received, put_released, refusal_count = threading.Event(), threading.Event(), [0]

    def intercept_request(handler):
        if handler.path.endswith(".gz") and handler.command == "PUT":
            put_received.set()
            put_released.wait()
        elif handler.path.endswith(".gz") and handler.command == "GET" and not IS_CONTROL and refusal_count[0] < 3:
            refusal_count[0] += 1
            return SLOW_DOWN

    S3Proxy(base_port + 7, minio.port, intercept_request)
    cluster = Cluster(
        install_directory, work_directory + "/cluster", base_port, environment=create_s3_environment(base_port + 7)
    ).start_cluster(2)
    cluster.run_checked("deploy", build_release(install_directory, work_directory, "note", NOTE_SOURCE))
    cluster.run_checked("retention", "set", "note", "--closed-after", "1s", "--archive", "s3://histories/pinlog")
    cluster.send_signal("note/1", "r1", "Write", {"text": "personal data", "last": True})
    wait_until(put_received.is_set, 30, "the PUT of note/1")
    exit_code, output = cluster.run_command("workflow", "delete", "note/1", "--yes")
    log_message("delete:", exit_code, output)
    put_released.set()
    if exit_code != 0:
        wait_until(
            lambda: cluster.run_command("workflow", "delete", "note/1", "--yes")[0] == 0, 60, "a successful deletion"
        )
    log_message("purge:", cluster.run_checked("cluster", "purge").splitlines()[-1])
    time.sleep(3)
    # The policy scans its index again every minute.
    poll_until(lambda: not minio.list_versions("note/1"), 70, 1)
    versions = minio.list_versions("note/1")
    for key, _ in versions:
        log_message(
            key,
            "contains the payload:",
            b"personal data" in gzip.decompress(minio.call_s3("GET", "/histories/" + key)[1]),
        )
    log_message(cluster.call_api("GET", "/v1/retention/note")[1])
    return {"objects of note/1 after its deletion": 0}, {"objects of note/1 after its deletion": len(versions)}


run_scenario(run_test)
