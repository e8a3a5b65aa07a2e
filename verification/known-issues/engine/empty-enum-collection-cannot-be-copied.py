#!/usr/bin/env python3
"""A state's EnumSet and EnumMap must behave as declared on engine version 2, also once they are empty.

An immutable state copies them with EnumSet.copyOf and new EnumMap<>(map). The second signal finds them empty.
CONTROL=1 leaves an element in them.
"""

import os
import sys

sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from fixture import *

TEMPLATE = """
enum Document { PHOTO, INVOICE } record Received(Document document) {} record State(FIELD missing) {}
@Workflow(type = "TYPE", version = 1, startsOn = Received.class) class TestLogic implements Logic<State, Received> {
  public State createInitialState() { INITIAL return new State(missing); }
  public State applyEvent(State state, Received event, Context context) { FIELD missing = COPY; missing.remove(event.document()); return new State(missing); }
}
"""
CASES = {
    "set": ("Set<Document>", "Set<Document> missing = EnumSet.of(Document.PHOTO);", "EnumSet.copyOf(state.missing())"),
    "map": (
        "Map<Document, Integer>",
        "Map<Document, Integer> missing = new EnumMap<>(Document.class); missing.put(Document.PHOTO, 1);",
        "new EnumMap<>(state.missing())",
    ),
}


def test_copies(installation, directory):
    cluster = Cluster(installation, directory + "/cluster", BASE_PORT, 1).create_cluster(1)
    failures = {}
    for stream_type, (field, initial, copy) in CASES.items():
        source = (
            TEMPLATE.replace("TYPE", stream_type)
            .replace("FIELD", field)
            .replace("INITIAL", initial)
            .replace("COPY", copy)
        )
        if (
            cluster.deploy_jar(build_jar(installation, directory, stream_type, source)).get("code") == "RELEASE_REFUSED"
            and not IS_CONTROL
        ):
            continue
        cluster.send_checked(stream_type + "/a", "1", "Received", {"document": "INVOICE" if IS_CONTROL else "PHOTO"})
        response = cluster.send_signal(stream_type + "/a", "2", "Received", {"document": "INVOICE"})
        if "code" in response:
            failures[stream_type] = response["code"] + ": " + response["message"]
    return not failures, {}, failures


run_case(test_copies)
