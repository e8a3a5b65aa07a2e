#!/usr/bin/env python3
"""An S3 server stalls an upload, and the operator gives the policy another archive. `workflow delete` succeeds while
that server is unavailable, and schedules no later search of it, so the upload stays.

CONTROL=1 ends the outage before the deletion. The upload is still stored after it.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../retention/lib"))
from wallets import *
import http.server, urllib.parse

OBJECTS = {}
UPLOAD_RECEIVED, UPLOAD_RELEASED, UPLOAD_STORED, OUTAGE_ENDED = (threading.Event() for _ in range(4))


class ObjectStoreHandler(http.server.BaseHTTPRequestHandler):
    """An in-memory bucket whose outage begins with the first upload of a history, which it stores late."""

    def handle_request(self):
        url = urllib.parse.urlparse(self.path)
        key, status, body = urllib.parse.unquote(url.path)[len("/histories/") :], 200, b""
        content = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if UPLOAD_RECEIVED.is_set() and not OUTAGE_ENDED.is_set():
            status = 503
        elif self.command == "PUT" and key.endswith(".gz"):
            UPLOAD_RECEIVED.set()
            threading.Thread(target=store_upload, args=(key, content), daemon=True).start()
            status = 504
        elif self.command == "PUT":
            OBJECTS[key] = content
        elif self.command == "DELETE":
            OBJECTS.pop(key, None)
        elif url.query:
            prefix = urllib.parse.parse_qs(url.query)["prefix"][0]
            entry = "<Version><Key>%s</Key><VersionId>null</VersionId></Version>"
            entries = "".join(entry % name for name in list(OBJECTS) if name.startswith(prefix))
            body = ("<ListVersionsResult><IsTruncated>false</IsTruncated>%s</ListVersionsResult>" % entries).encode()
        else:
            status, body = (200, OBJECTS[key]) if key in OBJECTS else (404, b"")
        self.send_response_only(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    do_PUT = do_GET = do_DELETE = handle_request


def store_upload(key, content):
    UPLOAD_RELEASED.wait()
    OBJECTS[key] = content
    UPLOAD_STORED.set()


def list_copies():
    return [key for key in list(OBJECTS) if key.endswith(".gz")]


def reproduce():
    server = http.server.ThreadingHTTPServer(("127.0.0.1", BASE_PORT + 5), ObjectStoreHandler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    os.environ.update(
        PINLOG_S3_ENDPOINT="http://127.0.0.1:%d" % server.server_port,
        PINLOG_S3_ACCESS_KEY_ID="test-key",
        PINLOG_S3_SECRET_ACCESS_KEY="test-secret",
    )
    cluster = start_application()
    set_policy = ("retention", "set", "wallet", "--closed-after", "1s", "--archive")
    cluster.run_checked(*set_policy, "s3://histories/pinlog")
    close_new_wallet(cluster, "wallet/a")
    wait_until(UPLOAD_RECEIVED.is_set, 90, "an upload")
    cluster.run_checked(*set_policy, "file://" + create_directory("archive"))
    wait_until(lambda: cluster.is_deleted("wallet/a"), 90, "an expiry")
    if IS_CONTROL:
        OUTAGE_ENDED.set()
    log_message(cluster.run_checked("workflow", "delete", "wallet/a", "--yes"))
    OUTAGE_ENDED.set()
    UPLOAD_RELEASED.set()
    wait_until(UPLOAD_STORED.is_set, 10, "a stored upload")
    return poll_until(lambda: not list_copies(), 75), "no archived copy", list_copies()


run_reproduction(reproduce)
