"""Alters a recorded history in one way at a time, and expects the checker to report it. Usage: checker_test.py HISTORY.pickle [PREFIX...]"""
import pickle, sys
from checker import Checker

data = open(sys.argv[1], "rb").read()
find_event = lambda history, kind, predicate=lambda event: True: [
    event for event in history["events"] if event["kind"] == kind and predicate(event)
][-3]
is_ok = lambda stream_id: lambda event: event["status"] == 200 and event["stream"] == stream_id
find_record = lambda history, predicate: next(
    record for index in range(40) for record in history["streams"]["account/%d" % index] if predicate(record)
)
shift_event = lambda event, seconds: event.update(start=event["start"] + seconds, end=event["end"] + seconds)
find_first = lambda history, kind, predicate: next(
    event for event in history["events"] if event["kind"] == kind and predicate(event)
)
has_changes = lambda event: event["status"] == 200 and event["subscriber"] == "java" and event["response"]["changes"]
is_account_read = (
    lambda event: event["status"] == 200
    and not event["stream"]
    and event["name"] == "account-counts"
    and len(event["response"]["rows"]) > 30
)


def refuse_stored_signal(history):
    request_id = find_event(history, "signal", is_ok("account/3"))["body"]["requestId"]
    for event in history["events"]:
        if event["kind"] == "signal" and event["body"]["requestId"] == request_id:
            event.update(status=429, response=dict(code="OVERLOADED", retryable=True))


def store_stale_append(history):
    records = history["streams"]["ledger/0"]
    index = next(index for index in range(1, len(records)) if records[index]["epoch"] != records[index - 1]["epoch"])
    records[index].update(epoch=records[index - 1]["epoch"], data=records[index - 1]["data"])


def raise_projection_watermark(history):
    for part in find_first(history, "projection", is_account_read)["response"]["partitions"]:
        part["watermark"] += 10**6


MUTATIONS = [
    ("P1 lost", lambda history: history["streams"]["ledger/1"].__delitem__(slice(-10, None))),
    ("P2 order", lambda history: history["streams"]["ledger/2"][5].update(position=4)),
    (
        "P10 duplicate_request",
        lambda history: history["streams"]["ledger/2"][5].update(
            requestId=history["streams"]["ledger/2"][4]["requestId"]
        ),
    ),
    ("STR1 stale_writer", store_stale_append),
    ("API7 refused_but_stored", refuse_stored_signal),
    ("P10 stale_or_dirty_read", lambda history: shift_event(find_first(history, "query", is_ok("account/0")), 30)),
    (
        "P10 stale_or_dirty_rejection",
        lambda history: shift_event(
            find_first(
                history,
                "signal",
                lambda event: event["stream"] == "account/0" and event["response"].get("reason", "").startswith("G_"),
            ),
            30,
        ),
    ),
    (
        "P10 wrong_state",
        lambda history: find_event(history, "query", is_ok("account/0"))["response"]["state"].update(checksum=1),
    ),
    (
        "P3/DEP8",
        lambda history: find_record(history, lambda record: record["position"] == 9 and record["decisions"])[
            "decisions"
        ][0]["data"].update(checksum=2),
    ),
    (
        "WF7 early",
        lambda history: find_record(history, lambda record: record["kind"] == "TIMER_FIRED").update(timeMs=1),
    ),
    (
        "P11 refused_but_applied",
        lambda history: find_record(history, lambda record: record["type"] == "SignalDelivered").update(
            type="SignalFailed"
        ),
    ),
    (
        "P11 delivered_but_not_applied",
        lambda history: find_record(history, lambda record: "sender" in record).update(deliveryId="99999:1"),
    ),
    ("P10 effect_key", lambda history: history["events"].append(dict(find_event(history, "effect"), key="other"))),
    (
        "P10 effect_without_commit",
        lambda history: history["events"].append(
            dict(find_event(history, "effect"), stream="account/0", id="none", key="none")
        ),
    ),
    (
        "SUB1 gap",
        lambda history: find_first(
            history, "changes", lambda event: has_changes(event) and event["response"]["changes"][0][0] == "account/0"
        )["response"]["changes"].pop(0),
    ),
    (
        "SUB1 missing_record_or_deletion",
        lambda history: find_first(
            history, "changes", lambda event: has_changes(event) and event["response"]["changes"][0][2] == "DELETED"
        )["response"]["changes"].pop(0),
    ),
    (
        "SUB2",
        lambda history: find_first(history, "changes", has_changes)["response"].update(
            watermarks=[(0, 16384, 10**9)]
        ),
    ),
    ("P9 row_behind", raise_projection_watermark),
    (
        "PRJ1 row_is_no_prefix",
        lambda history: find_event(history, "projection", is_account_read)["response"]["rows"][0]["value"].update(
            positionSum=1
        ),
    ),
    ("PRJ2/PRJ3", lambda history: shift_event(find_first(history, "projection", is_account_read), 60)),
    ("P12", lambda history: history["streams"]["account/0"][-1].update(release=history["releases"][1, "d"])),
    (
        "RET2",
        lambda history: shift_event(
            find_first(
                history,
                "query",
                lambda event: event["status"] == 200 and history["deleted"].get(event["stream"]) == "requested",
            ),
            100,
        ),
    ),
    ("API6", lambda history: find_event(history, "list", lambda event: event["type"] == "account")["heads"].pop(3)),
    (
        "FIX3",
        lambda history: next(
            record
            for index in range(12)
            for record in history["streams"]["account/x%d" % index]
            if record["kind"] == "RESET"
        )["data"].update(count=-5),
    ),
]
baseline, missed_count = Checker(pickle.loads(data)).check_history().violations, 0
for prefix, mutate in [mutation for mutation in MUTATIONS if mutation[0].startswith(tuple(sys.argv[2:]) or "")]:
    history = pickle.loads(data)
    mutate(history)
    is_detected = any(
        kind.startswith(prefix) and len(details) > len(baseline.get(kind, ()))
        for kind, details in Checker(history).check_history().violations.items()
    )
    missed_count += not is_detected
    print("detected" if is_detected else "MISSED  ", prefix, flush=True)
sys.exit(1 if missed_count else 0)
