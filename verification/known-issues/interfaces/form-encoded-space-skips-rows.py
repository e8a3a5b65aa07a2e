#!/usr/bin/env python3
"""Pages through a projection's rows and lists streams with a form encoder that leaves "/" unencoded. The server reads
its "+" as a plus sign, so rows and streams whose keys have a space are omitted without an error.

CONTROL=1 also encodes the slash."""
import os, sys
from urllib.parse import quote, urlencode

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "sources", "lib"))
from reporting import *

STREAM_IDS = ["payment/Acme %d" % number for number in range(6)]
SOURCE = KEYED_SOURCE.replace('"all"', "record.streamId()")


def check_queries(product_directory):
    fixture = Fixture(product_directory)

    def read_page(path, **parameters):
        query = urlencode(parameters, safe="" if CONTROL else "/")
        return require_success(fixture.cluster.call_api(path + "?" + query))

    fixture.deploy_release("first", SOURCE % 'type = "payment", version = 1')
    for stream_id in STREAM_IDS:
        fixture.append_record(quote(stream_id))
    require_success(fixture.cluster.call_api("/v1/projections/report/applied/" + quote(STREAM_IDS[-1])))
    keys, position = [], {}
    while len(keys) < 20:
        page = read_page("/v1/projections/report/rows", limit=2, **position)
        keys += [row["key"] for row in page["rows"]]
        if page["next"] is None:
            break
        position = {"after": page["next"]}
    found = {"rows": len(keys), "streams": len(read_page("/v1/streams", prefix="payment/Acme ")["streams"])}
    expected = {"rows": len(STREAM_IDS), "streams": len(STREAM_IDS)}
    return found == expected, expected, found


run_reproduction(check_queries)
