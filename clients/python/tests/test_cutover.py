"""NOT_CUT_OVER, from a server that answers as a node does during an import."""

import json
import threading
import unittest
from http.server import BaseHTTPRequestHandler, HTTPServer

from pinlog import Client, Event, PinlogError


class CutoverTest(unittest.TestCase):
    def send_signal(self, codes: list[str], *, is_final: bool = False) -> PinlogError:
        """Each attempt fails with the next of `codes`."""

        class Handler(BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
                code = codes.pop(0)
                final = code == "REJECTED" or body.get("finalIfNotCutOver", False)
                failure = {"code": code, "message": "", "retryable": not final, "final": final}
                self.wfile.write(b"HTTP/1.0 503 Failure\r\n\r\n" + json.dumps(failure).encode())

        server = self.enterContext(HTTPServer(("127.0.0.1", 0), Handler))
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        self.addCleanup(server.shutdown)
        client = Client(f"127.0.0.1:{server.server_port}", token="", ca_file="")
        with self.assertRaises(PinlogError) as refusal:
            client.send_signal("claim/1", Event("Pay", {}), final_if_not_cut_over=is_final)
        return refusal.exception

    def test_refusal_is_raised_at_once_unless_an_attempt_is_unanswered(self) -> None:
        self.assertEqual(self.send_signal(["NOT_CUT_OVER", "REJECTED"]).code, "NOT_CUT_OVER")
        codes = ["UNAVAILABLE", "NOT_CUT_OVER", "REJECTED"]
        self.assertEqual(self.send_signal(codes).code, "REJECTED")

    def test_caller_can_ask_for_a_final_refusal(self) -> None:
        self.assertTrue(self.send_signal(["NOT_CUT_OVER"], is_final=True).final)
