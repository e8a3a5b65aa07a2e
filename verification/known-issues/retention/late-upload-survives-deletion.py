#!/usr/bin/env python3
"""An S3 server stores an expiry's upload after the node has timed out, and after `workflow delete` has succeeded.
A restart of the node ends the searches that would remove it.

CONTROL=1 stores the upload before the deletion.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from wallets import *
import http.server, urllib.parse

OBJECTS, UPLOAD_RECEIVED, UPLOAD_RELEASED = {}, threading.Event(), threading.Event()


class ObjectStoreHandler(http.server.BaseHTTPRequestHandler):
    """An in-memory bucket that checks no signature."""

    def handle_request(self):
        url = urllib.parse.urlparse(self.path)
        key, status, body = urllib.parse.unquote(url.path)[len("/histories/") :], 200, b""
        if self.command == "PUT":
            content = self.rfile.read(int(self.headers["Content-Length"]))
            if key.endswith(".gz"):
                UPLOAD_RECEIVED.set()
                UPLOAD_RELEASED.wait()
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
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    do_PUT = do_GET = do_DELETE = handle_request


def reproduce():
    server = http.server.ThreadingHTTPServer(("127.0.0.1", BASE_PORT + 5), ObjectStoreHandler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    os.environ.update(
        PINLOG_S3_ENDPOINT="http://127.0.0.1:%d" % server.server_port,
        PINLOG_S3_ACCESS_KEY_ID="test-key",
        PINLOG_S3_SECRET_ACCESS_KEY="test-secret",
    )
    cluster = start_application()
    cluster.run_checked("retention", "set", "wallet", "--closed-after", "1s", "--archive", "s3://histories/pinlog")
    close_new_wallet(cluster, "wallet/a")
    wait_until(UPLOAD_RECEIVED.is_set, 90, "an upload")
    if IS_CONTROL:
        UPLOAD_RELEASED.set()
    wait_until(lambda: cluster.delete_workflow("wallet/a")[0] == 200, 400, "a successful deletion")
    cluster.kill_node(0)
    cluster.start_node(0)
    cluster.wait_until_healthy()
    UPLOAD_RELEASED.set()
    cluster.run_checked("cluster", "purge")

    def list_copies():
        return [key for key in list(OBJECTS) if key.endswith(".gz")]

    return poll_until(lambda: not list_copies(), 70), "no archived copy", list_copies()


run_reproduction(reproduce)
