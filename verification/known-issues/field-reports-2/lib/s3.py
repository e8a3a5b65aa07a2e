"""Starts MinIO behind a proxy that can answer requests itself, or an in-memory store that ignores If-None-Match."""

import atexit
import http.client
import http.server
import os
import subprocess
import threading
import time
import urllib.parse
from fixture import send_request, wait_until

TRUNCATED = -1  # In place of a status: the connection closes in the middle of the body.
CREDENTIALS = {"PINLOG_S3_ACCESS_KEY_ID": "test-access-key", "PINLOG_S3_SECRET_ACCESS_KEY": "test-secret-key"}


def start_server(port, handle_request):
    """handle_request(method, path, headers, body) returns (status, body). Returns the variables for a cluster."""

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def send_answer(self):
            status, body = handle_request(
                self.command, self.path, self.headers, self.rfile.read(int(self.headers.get("Content-Length", 0)))
            )
            self.close_connection = status == TRUNCATED
            self.wfile.write(
                b"HTTP/1.1 %d Status\r\nContent-Length: %d\r\n\r\n"
                % (200 if status == TRUNCATED else status, len(body))
                + (body[: len(body) // 2] if status == TRUNCATED else body)
            )

        do_GET = do_PUT = do_DELETE = send_answer

    http.server.ThreadingHTTPServer.request_queue_size = 256
    server = http.server.ThreadingHTTPServer(("127.0.0.1", port), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return dict(CREDENTIALS, PINLOG_S3_ENDPOINT="http://127.0.0.1:%d" % port)


def start_memory_store(port, honors_conditions):
    objects, lock = {}, threading.Lock()

    def handle_request(method, path, headers, body):
        url = urllib.parse.urlsplit(path)
        key, query = urllib.parse.unquote(url.path).split("/", 2)[2:], dict(urllib.parse.parse_qsl(url.query, True))
        with lock:
            if "versions" in query:
                return 200, (
                    "<ListVersionsResult><IsTruncated>false</IsTruncated>%s</ListVersionsResult>"
                    % "".join(
                        "<Version><Key>%s</Key><VersionId>null</VersionId><IsLatest>true</IsLatest><Size>%d</Size><LastModified>%s</LastModified></Version>"
                        % (name, len(content), modified)
                        for name, (content, modified) in sorted(objects.items())
                        if name.startswith(query["prefix"]) and "/" not in name[len(query["prefix"]) :]
                    )
                ).encode()
            if method == "GET":
                return (200, objects[key[0]][0]) if key[0] in objects else (404, b"")
            if method == "DELETE":
                objects.pop(key[0], None)
            elif honors_conditions and "If-None-Match" in headers and key[0] in objects:
                return 412, b""
            else:
                objects[key[0]] = body, time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
            return 200, b""

    return start_server(port, handle_request)
