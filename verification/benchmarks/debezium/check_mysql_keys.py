"""Checks the marker's ambiguousKey for combinations of MySQL key types and spellings.

The arguments are the path of pinlog, and the command of a MySQL client that reads standard input.
"""

import json
import subprocess
import sys
import tempfile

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


def run_command(command: list[str], input_text: str = "") -> str:
    return subprocess.run(command, input=input_text, text=True, stdout=subprocess.PIPE, check=True).stdout


def create_marker_sql(pinlog: str, stream_key: str) -> str:
    with tempfile.NamedTemporaryFile("w", suffix=".yaml") as file:
        file.write(
            'name: legacy\nstreamPrefix: "entity/legacy:"\nsource: {type: changelog, path: changes.jsonl}\n'
            f"tables: [{{name: parent, streamKey: {stream_key}}}, {{name: child, streamKey: {stream_key}}}]\n"
        )
        file.flush()
        return run_command([pinlog, "import", "marker-sql", file.name, "--dialect", "mysql", "--cutover-id", "first"])


def check_keys(pinlog: str, client: list[str]) -> None:
    failures = []
    for stream_key in ("k", "[n, K]"):
        marker_sql = create_marker_sql(pinlog, stream_key)
        for index, (parent_type, parent_keys, child_type, child_keys, is_ambiguous) in enumerate(CASES):
            for table, column_type, keys in (("parent", parent_type, parent_keys), ("child", child_type, child_keys)):
                values = ", ".join(f"('{key}')" for key in keys)
                run_command(
                    client,
                    f"DROP TABLE IF EXISTS {table}; CREATE TABLE {table} (n int DEFAULT 1, k {column_type});"
                    f"INSERT INTO {table} (k) VALUES {values}",
                )
            if (json.loads(run_command(client, marker_sql))["ambiguousKey"] is not None) != is_ambiguous:
                failures.append((stream_key, index))
    if failures:
        sys.exit(f"Expected no failed case, found these stream keys and case indexes: {failures}")


check_keys(sys.argv[1], sys.argv[2:])
