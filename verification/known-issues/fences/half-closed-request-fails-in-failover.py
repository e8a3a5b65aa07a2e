#!/usr/bin/env python3
"""A first attempt whose caller half-closes its connection, as `nc -N` does, gets ATTEMPT_SUPERSEDED in a failover.

docs/http-api.md: a node forwards a request, and retries it for up to 15 s in a failover. No request was ever refused.
CONTROL=1 does not half-close.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../retention/lib"))
from cluster import *
import collections, socket
from concurrent.futures import ThreadPoolExecutor
from wallets import start_application

REQUEST_COUNT = 24


def open_wallet(port, key):
    body = json.dumps({"requestId": "open", "type": "Open", "schemaVersion": 1, "data": {"owner": "owner"}})
    head = "POST /v1/workflows/wallet/%s/signals HTTP/1.1\r\nHost: 127.0.0.1:%d\r\nContent-Length: %d\r\n\r\n"
    with socket.create_connection(("127.0.0.1", port), 30) as connection:
        connection.sendall((head % (key, port, len(body)) + body).encode())
        if not IS_CONTROL:
            connection.shutdown(socket.SHUT_WR)
        response = http.client.HTTPResponse(connection)
        response.begin()
        return response.status, json.loads(response.read()).get("reason")


def open_wallets(port, prefix):
    with ThreadPoolExecutor(REQUEST_COUNT) as pool:
        return collections.Counter(pool.map(lambda index: open_wallet(port, prefix + str(index)), range(REQUEST_COUNT)))


def reproduce():
    cluster = start_application(3, 8)
    time.sleep(3)
    log_message("Before the failover:", open_wallets(cluster.ports[0], "before"))
    cluster.kill_node(1)
    outcomes = open_wallets(cluster.ports[0], "during")
    return not outcomes[503, "ATTEMPT_SUPERSEDED"], "%d responses with status 200" % REQUEST_COUNT, dict(outcomes)


run_reproduction(reproduce)
