#!/usr/bin/env python3
"""A client that serializes its absent body as JSON sends `null` with GET and DELETE. That has no field, but gets 400.

CONTROL=1 sends `{}`."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "sources", "lib"))
from reporting import *


def check_body(product_directory):
    Fixture(product_directory).append_record("payment/1")
    answers = []
    for method in ("GET", "DELETE"):
        connection = http.client.HTTPConnection("127.0.0.1", BASE_PORT, timeout=30)
        connection.request(method, "/v1/streams/payment/1", json.dumps({} if CONTROL else None))
        response = connection.getresponse()
        answers.append((method, response.status, response.read()[:100]))
    return all(answer[1] == 200 for answer in answers), "status 200 twice", answers


run_reproduction(check_body)
