#!/usr/bin/env python3
"""One S3 connection stops reading during the PUT of a 16 MiB release. Every other connection works.

CONTROL=1 reads that request completely and never answers it, which the read timeout of 20 s covers.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from harness import *

TICKET_SOURCE = """
record Close() {}
record Ticket() {}
@Workflow(application = "note", type = "ticket", version = 1, startsOn = Close.class)
class TicketLogic implements Logic<Ticket, Close> {
  public Ticket createInitialState() { return new Ticket(); }
  public Ticket applyEvent(Ticket ticket, Close close, Context context) { return context.completeWorkflow(ticket); }
}
"""
TIMEOUT_SECONDS = int(os.environ.get("TIMEOUT_SECONDS", 150))


def run_test(install_directory, work_directory):
    base_port = get_base_port(22100)
    minio = Minio(work_directory + "/minio", base_port + 5)
    is_stalled = threading.Event()

    def intercept_request(handler):
        if handler.path.endswith(".jar") and handler.command == "PUT" and not is_stalled.is_set():
            is_stalled.set()
            if IS_CONTROL:
                handler.read_body()
            threading.Event().wait()

    S3Proxy(base_port + 7, minio.port, intercept_request)
    cluster = Cluster(
        install_directory, work_directory + "/cluster", base_port, environment=create_s3_environment(base_port + 7)
    ).start_cluster(1)
    cluster.run_checked(
        "deploy",
        build_release(
            install_directory, work_directory, "note", NOTE_SOURCE + TICKET_SOURCE, {"data.bin": os.urandom(16 << 20)}
        ),
    )
    cluster.run_checked("retention", "set", "ticket", "--closed-after", "1s")
    cluster.run_checked("retention", "set", "note", "--closed-after", "1s", "--archive", "s3://histories/pinlog")
    cluster.send_signal("note/1", "r1", "Write", {"text": "", "last": True})
    wait_until(is_stalled.is_set, 30, "the PUT of the release")
    cluster.send_signal("ticket/1", "r1", "Close", {})
    is_ticket_expired = lambda: cluster.call_api("GET", "/v1/streams/ticket/1")[0] == 410
    poll_until(lambda: cluster.is_archived("note/1") and is_ticket_expired(), TIMEOUT_SECONDS, 1)
    log_message("\n" + cluster.run_checked("retention", "list"))
    return (
        {"note/1 archived": True, "ticket/1 (no archive) expired": True},
        {"note/1 archived": cluster.is_archived("note/1"), "ticket/1 (no archive) expired": is_ticket_expired()},
    )


run_scenario(run_test)
