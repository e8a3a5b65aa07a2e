#!/usr/bin/env python3
"""Checks the marker's ambiguousKey for combinations of MySQL key types and spellings. It is expected to pass.

MYSQL_HOME names a MySQL installation."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "..", "catalogs", "lib"))
from binlog import *

GENERAL, UNICODE, BINARY, LATIN, LATIN_BINARY, UTF8MB3 = (
    "varchar(9) COLLATE " + collation
    for collation in "utf8mb4_general_ci utf8mb4_unicode_ci utf8mb4_bin latin1_swedish_ci latin1_bin utf8_general_ci".split()
)
PRIMARY = " PRIMARY KEY"
# The parent's type and keys, the child's type and keys, and whether a key is ambiguous.
CASES = [
    (BINARY + PRIMARY, ["x7a", "x7A"], GENERAL, ["x7a"], False),
    (BINARY + PRIMARY, ["x7a", "x7A"], GENERAL, ["x7a", "x7A"], False),
    (BINARY, ["x7a", "x7A"], GENERAL, ["x7a"], False),
    (BINARY, ["x7a", "x7A"], LATIN, ["x7a"], False),
    (LATIN_BINARY, ["x7a", "x7A"], LATIN, ["x7a"], False),
    (LATIN + PRIMARY, ["muller", "müller"], GENERAL, ["muller"], False),
    (LATIN + " UNIQUE", ["muller", "müller"], GENERAL, ["muller", "müller"], False),
    (LATIN + PRIMARY, ["muller", "müller"], GENERAL, ["MULLER"], True),
    (GENERAL + PRIMARY, ["muller"], LATIN, ["muller", "müller"], True),
    (GENERAL + PRIMARY, ["abc"], LATIN_BINARY, ["abc", "ABC"], True),
    (GENERAL + PRIMARY, ["abc"], GENERAL + PRIMARY, ["ABC"], True),
    (GENERAL + PRIMARY, ["abc"], GENERAL + ", id SERIAL, UNIQUE (k, id)", ["abc", "ABC"], True),
    (GENERAL + PRIMARY, ["abc"], GENERAL, ["abc "], True),
    (GENERAL + PRIMARY, ["abc"], UNICODE, ["ABC"], True),
    (BINARY + PRIMARY, ["abc"], GENERAL, ["abc "], True),
    (BINARY, ["abc"], BINARY, ["ABC"], False),
    (LATIN, ["é"], GENERAL, ["É"], True),
    (LATIN, ["???", "é"], GENERAL, ["é", "кот", "пёс"], False),
    (UTF8MB3, ["a?"], GENERAL, ["a😀"], False),
    ("int" + PRIMARY, ["1"], "int", ["1"], False),
    ("int", ["1"], GENERAL, ["1"], False),
    ("enum('p','q')", ["p"], "enum('q','p')", ["q", "p"], False),
    ("varbinary(9)", ["a", "A"], "varbinary(9)", ["a"], False),
    ("char(3)", ["abc"], "char(5)", ["abc"], False),
    ("text", ["x" * 3000 + "a"], "longtext", ["x" * 3000 + "b"], False),
]


def check_keys():
    fixture = BinlogFixture()
    fixture.start_mysql()
    failures = []
    for stream_key in ("k", "[n, K]"):
        fixture.write_configuration(dict(parent=stream_key, child=stream_key), "{type: changelog, path: changes.jsonl}")
        sql = fixture.cluster.run_checked("import", "marker-sql", fixture.configuration, "--dialect", "mysql")
        for case in CASES:
            for table, column_type, keys in (("parent", *case[:2]), ("child", *case[2:4])):
                fixture.execute_sql(
                    "DROP TABLE IF EXISTS {0}; CREATE TABLE {0} (n int DEFAULT 1, k {1});"
                    "INSERT INTO {0} (k) VALUES ('{2}')".format(table, column_type, "'), ('".join(keys))
                )
            if (json.loads(fixture.execute_sql(sql))["ambiguousKey"] is not None) != case[4]:
                failures.append((stream_key, CASES.index(case)))
    return not failures, "no failed case", "failed stream keys and case indexes: %s" % failures


run_reproduction(check_keys)
