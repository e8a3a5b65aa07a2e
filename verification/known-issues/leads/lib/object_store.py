"""A minimal in-memory S3 endpoint. It checks no signature, and its listings are empty."""
import http.server, threading


class ObjectStore:
    """before_upload(path) runs before each PUT is stored, and may block to simulate a slow service."""

    def __init__(self, port):
        self.objects, self.before_upload = {}, lambda path: None
        self.environment = {
            "PINLOG_S3_ENDPOINT": "http://127.0.0.1:%d" % port,
            "PINLOG_S3_ACCESS_KEY_ID": "test-key",
            "PINLOG_S3_SECRET_ACCESS_KEY": "test-secret",
        }
        store = self

        class Handler(http.server.BaseHTTPRequestHandler):
            def send_body(self, status, body):
                self.send_response(status)
                self.send_header("Content-Length", str(len(body)))
                self.end_headers()
                self.wfile.write(body)

            def do_PUT(self):
                body = self.rfile.read(int(self.headers["Content-Length"]))
                store.before_upload(self.path)
                store.objects[self.path] = body
                self.send_body(200, b"")

            def do_GET(self):
                if "?" in self.path:
                    self.send_body(200, b"<ListVersionsResult><IsTruncated>false</IsTruncated></ListVersionsResult>")
                elif self.path in store.objects:
                    self.send_body(200, store.objects[self.path])
                else:
                    self.send_body(404, b"<Error><Code>NoSuchKey</Code></Error>")

            def log_message(self, *arguments):
                pass

        http.server.ThreadingHTTPServer.request_queue_size = 128
        server = http.server.ThreadingHTTPServer(("127.0.0.1", port), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
