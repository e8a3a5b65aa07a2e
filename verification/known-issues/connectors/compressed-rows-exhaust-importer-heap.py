#!/usr/bin/env python3
"""Chunks are limited to 32 MiB of the table's size on disk, which PostgreSQL has compressed. The importer holds the
uncompressed rows, and exits with OutOfMemoryError. A lower copy.chunkRows does not help after the first start.
CONTROL=1 stores the same documents without compression."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from importing import *


def check_compressed_rows():
    fixture = Fixture(source=COUNT_SOURCE)
    postgres = fixture.start_postgres()
    postgres.execute_sql(
        """CREATE TABLE claims (id int PRIMARY KEY, document text); ALTER TABLE claims ALTER document SET STORAGE %s;
        INSERT INTO claims SELECT id, (SELECT string_agg(format(
            '<line number="%%s"><status>OPEN</status><currency>EUR</currency><carrier>Narwhal Freight</carrier><remark/></line>', line), '')
          FROM generate_series(1, 200) line) FROM generate_series(1, 15000) id; ANALYZE claims"""
        % ("EXTERNAL" if IS_CONTROL else "EXTENDED")
    )
    log_message(
        "MiB on disk and as text:",
        postgres.execute_sql("SELECT pg_table_size('claims') >> 20, sum(length(document)) >> 20 FROM claims"),
    )
    fixture.cluster.environment["PINLOG_JAVA_OPTIONS"] += " -Xmx256m"
    fixture.write_configuration({"claims": "id"}, extra="copy: {connections: 1}")
    exit_code = fixture.start_importer("--cutover").wait(240)
    return (
        exit_code == 0,
        "one connection with chunks of 32 MiB completes the import in a heap of 256 MiB",
        "exit code %d: %.200s" % (exit_code, fixture.read_importer_log(1)),
    )


run_reproduction(check_compressed_rows)
