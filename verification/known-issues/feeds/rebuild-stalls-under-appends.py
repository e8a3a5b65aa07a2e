#!/usr/bin/env python3
"""A new version of a keyed projection with rows of 10 KB is never built while clients keep appending.

The pending build halves the shared page size, and the live build doubles it again before the next attempt.
CONTROL=1 stops the appends before the deploy."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from projecting import *

RECORD_COUNT, WRITER_COUNT, TIMEOUT_SECONDS = 5000, 4, 45


def reproduce(product_directory):
    fixture = Fixture(product_directory)
    statement = 'rows.putRow(record.streamId() + "/" + record.position(), new Total(add.amount(), "x".repeat(10000)));'
    fixture.deploy_release("first", "version = 1", statement)
    for index in range(RECORD_COUNT // 100):
        fixture.append_payments("history%d" % index, 100)
    fixture.wait_until_current()
    stopped = threading.Event()

    def append_continuously(key):
        while not stopped.wait(0.005):
            fixture.append_payments(key, 1)

    for index in range(0 if CONTROL else WRITER_COUNT):
        threading.Thread(target=append_continuously, args=("writer%d" % index,), daemon=True).start()
    fixture.deploy_release("second", "version = 2", statement)
    start_time = get_time()
    while (status := fixture.read_status())["version"] != 2 and get_time() - start_time < TIMEOUT_SECONDS:
        time.sleep(0.5)
    stop_time = get_time()
    stopped.set()
    wait_until(lambda: fixture.read_status()["version"] == 2, 120, "version 2 without appends")
    return (
        status["version"] == 2,
        "version 2 within %d s" % TIMEOUT_SECONDS,
        "after %.1f s and %d appends: %s; version 2 was live %.1f s after the last append"
        % (stop_time - start_time, status["total"] - RECORD_COUNT, status, get_time() - stop_time),
    )


run_reproduction(reproduce)
