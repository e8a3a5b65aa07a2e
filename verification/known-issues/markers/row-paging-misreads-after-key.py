#!/usr/bin/env python3
"""Pages through a projection's rows, and passes each page's `next` as `after`. A key with a plus sign and no slash is
read as another key, so the same page returns for ever below feature level 3. Needs PREVIOUS_INSTALLATION.

CONTROL=1 encodes every character."""
import json, os, socket, sys
from urllib.parse import quote

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "sources", "lib"))
from reporting import *

KEYS = ["+4915", "+4916", "+4917"]
SOURCE = KEYED_SOURCE.replace('"all"', 'record.streamId().substring("payment/".length())')


def read_page(query):
    with socket.create_connection(("127.0.0.1", BASE_PORT), 30) as connection:
        request = "GET /v1/projections/report/rows?%s HTTP/1.1\r\nHost: 127.0.0.1\r\nConnection: close\r\n\r\n" % query
        connection.sendall(request.encode())
        return json.loads(connection.makefile("rb").read().split(b"\r\n\r\n", 1)[1])


def check_paging(product_directory):
    fixture = Fixture.start_below_third_level(product_directory)
    fixture.deploy_release("first", SOURCE % 'type = "payment", version = 1')
    for key in KEYS:
        fixture.append_record("payment/" + quote(key))
    require_success(fixture.cluster.call_api("/v1/projections/report/applied/payment/" + quote(KEYS[-1])))
    keys, query = [], "limit=1"
    while len(keys) < 10:
        page = read_page(query)
        if page.get("code") == "INVALID_ARGUMENT":
            return True, "each row once, or a refusal", page
        keys += [row["key"] for row in page["rows"]]
        if page["next"] is None:
            break
        query = "limit=1&after=" + (quote(page["next"]) if CONTROL else page["next"])
    return keys == KEYS, "each row once, or a refusal", keys


run_reproduction(check_paging)
