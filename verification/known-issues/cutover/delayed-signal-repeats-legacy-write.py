#!/usr/bin/env python3
"""A caller that gets NOT_CUT_OVER writes to the legacy database, as import.md says. An earlier attempt with the same request ID,
which the network delays until the bucket is live, must not apply that write again. CONTROL=1 delivers it before the cutover."""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from importing import *

PROXY_PORT = BASE_PORT + 10


def hold_connection(listener, released, responses):
    """Forwards one connection's request once released is set, as a network does after a partition."""
    connection = listener.accept()[0]
    request = b"".join(iter(lambda: connection.recv(65536), b""))
    released.wait()
    with socket.create_connection(("127.0.0.1", BASE_PORT), 20) as upstream:
        upstream.sendall(request)
        upstream.shutdown(socket.SHUT_WR)
        responses.append(upstream.recv(65536).split(b"\r\n")[0].decode())


def reproduce():
    fixture = Fixture()
    cluster, postgres = fixture.cluster, fixture.start_postgres()
    fixture.create_claims(100)
    fixture.write_configuration({"claims": "id"})
    fixture.start_importer()
    fixture.wait_until_verified()
    key = next(key for key in range(1, 101) if compute_bucket(key) < 32)
    released, responses = threading.Event(), []
    proxy = threading.Thread(
        target=hold_connection, args=(socket.create_server(("127.0.0.1", PROXY_PORT)), released, responses), daemon=True
    )
    proxy.start()
    start_time = get_time()
    first_code = send_request(
        PROXY_PORT, "/v1/workflows/entity/legacy:%d/signals" % key, create_signal("payment-1"), 1
    )[1]["code"]
    second_code = fixture.send_add(key, "payment-1")
    assert (first_code, second_code) == ("TRANSPORT", "NOT_CUT_OVER"), (
        "Expected a timeout and NOT_CUT_OVER, found %s and %s" % (first_code, second_code)
    )
    postgres.execute_sql("UPDATE claims SET revision = revision + 1 WHERE id = %d" % key)
    if IS_CONTROL:
        released.set()
        proxy.join(30)
    cluster.run_checked("import", "cutover", "--buckets", 32)
    released.set()
    delay_seconds = get_time() - start_time
    proxy.join(30)
    time.sleep(1)
    revision = fixture.query_entity(key)["state"]["revision"]
    history = [
        (record["kind"], record["type"], record.get("requestId"))
        for record in cluster.read_records("entity/legacy:%d" % key)
    ]
    return (
        revision == 1,
        "revision 1, after one write",
        "revision %d; the attempt, delayed by %.1f s, got %s; history %s"
        % (revision, delay_seconds, responses, history),
    )


run_reproduction(reproduce)
