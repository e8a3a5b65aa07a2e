#!/usr/bin/env python3
"""A client pages through a projection's rows with a form encoder that leaves "/" unencoded. The cluster was upgraded from
PREVIOUS_INSTALLATION, and is not finalized. The server refuses the `next` that it has returned.

CONTROL=1 also encodes the slash."""
import os, sys
from urllib.parse import quote, urlencode

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "sources", "lib"))
from reporting import *

STREAM_IDS = ["payment/Acme %d" % number for number in range(6)]
SOURCE = KEYED_SOURCE.replace('"all"', "record.streamId()") % 'type = "payment", version = 1'


def check_pages(product_directory):
    fixture = Fixture.start_below_third_level(product_directory)
    fixture.deploy_release("first", SOURCE)
    for stream_id in STREAM_IDS:
        fixture.append_record(quote(stream_id))
    require_success(fixture.cluster.call_api("/v1/projections/report/applied/" + quote(STREAM_IDS[-1])))
    keys, parameters = [], {"limit": 2}
    while len(keys) < 20:
        query = urlencode(parameters, safe="" if CONTROL else "/")
        status, page = fixture.cluster.call_api("/v1/projections/report/rows?" + query)
        if status != 200:
            return False, STREAM_IDS, "%s, and then %s" % (keys, page)
        keys += [row["key"] for row in page["rows"]]
        if page["next"] is None:
            break
        parameters["after"] = page["next"]
    return keys == STREAM_IDS, STREAM_IDS, keys


run_reproduction(check_pages)
