#!/usr/bin/env python3
"""With an increasing stream key, every row that is inserted after the first start belongs to the last chunk, which the
importer reads into memory as a whole. It exits with OutOfMemoryError, and again at each restart.
CONTROL=1 inserts the same rows with keys that are spread over the chunks.

The importer has a heap of 256 MiB, eight times the documented size of a chunk, and the new rows have 300 MiB."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from importing import *

NEW_ROW_COUNT = 19_000


def check_growing_table():
    fixture = Fixture(source=COUNT_SOURCE)
    cluster, postgres = fixture.cluster, fixture.start_postgres()
    postgres.execute_sql(
        "CREATE TABLE claims (id int PRIMARY KEY, document text); INSERT INTO claims SELECT 2 * generate_series(1, 20000), ''"
    )
    cluster.environment["PINLOG_JAVA_OPTIONS"] += " -Xmx256m"
    # The rate limit stands in for the duration of a large copy.
    fixture.write_configuration({"claims": "id"}, extra="copy: {chunkRows: 500, maxRowsPerSecond: 1000}")
    fixture.start_importer("--cutover")
    wait_until(lambda: fixture.get_import_status(), 60, "a registered import", 0.05)
    postgres.execute_sql(
        "INSERT INTO claims SELECT %s, repeat('x', 16384) FROM generate_series(1, %d) number"
        % ("2 * number - 1" if IS_CONTROL else "40000 + number", NEW_ROW_COUNT)
    )
    exit_codes = [fixture.importer.wait(240)]
    fixture.write_configuration({"claims": "id"}, extra="copy: {chunkRows: 500, connections: 1}")
    while exit_codes[-1] != 0 and len(exit_codes) < 3:
        exit_codes.append(fixture.start_importer("--cutover").wait(240))
    return (
        exit_codes == [0],
        "the import completes with exit code 0",
        "exit codes %s, phase %s: %.200s"
        % (exit_codes, fixture.get_import_status()["phase"], fixture.read_importer_log(1)),
    )


run_reproduction(check_growing_table)
