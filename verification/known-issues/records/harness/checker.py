"""Checks a recorded history. Usage: checker.py HISTORY.pickle [--self-test]"""
import bisect, collections, functools, hashlib, pickle, sys

STEP_TYPES, UNKNOWN_CODES = ("Operation", "Mistake", "Transfer", "Fired", "Posted", "Refused"), (
    "TRANSPORT",
    "UNAVAILABLE",
    "INTERNAL",
)


@functools.cache
def compute_slot(stream_id):
    digest = hashlib.sha256(stream_id.encode()).digest()
    return digest[0] << 6 | digest[1] >> 2


def apply_event(state, event_type, data):
    """Returns the next (count, checksum), or None if the logic rejects the event."""
    if data.get("guard", -1) >= 0 and state[1] % 2 != data["guard"]:
        return None
    value = 0
    for character in event_type + data["id"]:
        value = (31 * value + ord(character)) & 0xFFFFFFFF
    return state[0] + 1, (state[1] * 31 + value) % 1000000007


def apply_decisions(tasks, record):
    """Updates tasks, and returns whether the record completes the workflow."""
    is_completed = record["kind"] == "CANCELLED"
    for index, decision in enumerate(record["decisions"]):
        kind = decision["kind"]
        if kind in ("START_TIMER", "SCHEDULE_EFFECT", "SEND_SIGNAL"):
            task_id = (
                "timer:" + decision["name"]
                if kind == "START_TIMER"
                else "%s:%d:%d" % ("effect" if kind == "SCHEDULE_EFFECT" else "signal", record["position"], index)
            )
            tasks[task_id] = dict(decision, order=(decision.get("dueTimeMs"), record["position"], index))
        elif kind in ("CANCEL_TIMER", "CANCEL_TASK"):
            tasks.pop(("timer:" if kind == "CANCEL_TIMER" else "") + decision["name"], None)
        is_completed |= kind == "COMPLETE_WORKFLOW"
    if is_completed:
        delete_timers(tasks)
    return is_completed


def delete_timers(tasks):
    for task_id in [task_id for task_id in tasks if task_id.startswith("timer:")]:
        del tasks[task_id]


def compute_reset(records, states, tasks, target, request):
    """Returns the state and the tasks that a reset must restore, as repair.md describes them."""
    state, is_completed = states[target], False
    for record in records[target + 1 :]:
        task_id, event = record.get("taskId"), None
        if record["kind"] == "TASK_CANCELLED" and task_id.startswith("timer:"):
            "toPosition" in request or tasks.pop(task_id, None)
        elif record["kind"] == "TIMER_FIRED":
            if task_id in tasks and tasks[task_id]["dueTimeMs"] <= record["timeMs"]:
                event = tasks.pop(task_id)
        elif task_id:
            task = tasks.pop(task_id, None)
            if task and record["type"] == "SignalFailed":
                event = dict(type="Refused", data=dict(id=task["data"]["id"]))
            elif task and record["type"] in STEP_TYPES:
                event = record
        elif record["kind"] == "RESET":
            [tasks.pop(decision["name"], None) for decision in record["decisions"] if decision["kind"] == "CANCEL_TASK"]
        elif record["kind"] == "SIGNAL" and "toPosition" not in request and record["position"] != target + 1:
            event = record
        next_state = (
            event and not request.get("exact") and not is_completed and apply_event(state, event["type"], event["data"])
        )
        if next_state:
            state = next_state
            if record["kind"] == "SIGNAL":
                is_completed = apply_decisions(tasks, record)
                record["data"].get("timerMs", 0) < 0 and tasks.pop("timer:" + record["data"]["timer"], None)
    return state, tasks


class Checker:
    def __init__(self, history):
        self.__dict__.update(history)
        self.events = sorted(history["events"], key=lambda event: event["start"])
        self.violations, self.counts, self.by_kind = (
            collections.defaultdict(list),
            collections.Counter(),
            collections.defaultdict(list),
        )
        for event in self.events:
            self.by_kind[event["kind"]].append(event)
            event["ok"], event["code"] = event.get("status", 200) == 200, event.get("response", {}).get("code")
            self.counts[event["kind"] + ("" if event["ok"] else ":%s" % event["code"])] += 1
        self.states, self.closed, self.rows = {}, {}, {}
        self.stored = {
            (stream_id, record["requestId"]): record
            for stream_id, records in self.streams.items()
            for record in records
        }
        self.log_indexes = {
            stream_id: [record["logIndex"] for record in records] for stream_id, records in self.streams.items()
        }
        record_counts = {
            event["stream"]: event["response"]["recordCount"] for event in self.by_kind["delete"] if event["ok"]
        }
        # A stream can grow between its last read and its deletion. Only its prefix is known.
        self.partial = {
            stream_id
            for stream_id, cause in self.deleted.items()
            if cause == "requested" and record_counts.get(stream_id) != len(self.streams[stream_id])
        }
        self.counts["partial_streams"], self.counts["deleted_streams"] = len(self.partial), len(self.deleted)
        for stream_id in self.deleted:
            if record_counts.get(stream_id, 10**9) < len(self.streams[stream_id]):
                self.report("Deletion record_count", stream_id)
        observations = collections.defaultdict(list)
        for event in self.events:
            if event["ok"] and event["kind"] in ("signal", "query", "append", "cancel", "reset", "cancel_task", "read"):
                extra_count = len(event["body"]["records"]) - 1 if event["kind"] == "append" else 0
                observations[event["stream"]].append(
                    (event["end"], event["response"].get("head", event["response"])["position"] + extra_count)
                )
            elif event["ok"] and event["kind"] == "changes":
                [
                    observations[change[0]].append((event["end"], change[1]))
                    for change in event["response"]["changes"]
                    if change[2] != "DELETED"
                ]
        self.observations = {stream_id: self.compute_maxima(entries) for stream_id, entries in observations.items()}
        self.deletion_times, self.deletion_starts = {}, {}
        for event in self.events:
            if event["code"] == "STREAM_DELETED" or event["kind"] == "delete" and event["ok"]:
                self.deletion_times[event["stream"]] = min(event["end"], self.deletion_times.get(event["stream"], 1e18))
            if event["kind"] == "delete":
                self.deletion_starts.setdefault(event["stream"], event["start"])

    @staticmethod
    def compute_maxima(entries):
        entries.sort()
        for index in range(1, len(entries)):
            entries[index] = (entries[index][0], max(entries[index][1], entries[index - 1][1]))
        return entries

    def get_position_before(self, stream_id, time):
        entries = self.observations.get(stream_id, [])
        index = bisect.bisect_left(entries, (time,))
        return entries[index - 1][1] if index else -1

    def report(self, kind, *detail):
        self.violations[kind].append(
            tuple(
                dict(item, start=round(item["start"] - self.start_time, 2), end=round(item["end"] - self.start_time, 2))
                if isinstance(item, dict) and "end" in item and "kind" in item
                else item
                for item in detail
            )
        )

    def check_streams(self):
        reset_requests = {event["body"]["requestId"]: event["body"] for event in self.by_kind["reset"]}
        self.sent, self.outcomes, self.received, self.effects, self.timer_delays = {}, {}, {}, {}, []
        for stream_id, records in self.streams.items():
            state, row, is_closed, tasks, writers, request_ids, task_history, last_deliveries = (
                (0, 0),
                (0, 0, 0),
                False,
                {},
                {},
                set(),
                [],
                {},
            )
            states, closed, rows = (
                self.states.setdefault(stream_id, []),
                self.closed.setdefault(stream_id, []),
                self.rows.setdefault(stream_id, []),
            )
            has_resets = any(record["kind"] == "RESET" for record in records)
            for position, record in enumerate(records):
                kind, task_id = record["kind"], record.get("taskId")
                self.counts["record:" + kind] += 1
                if (
                    record["position"] != position
                    or position
                    and (
                        record["epoch"] < records[position - 1]["epoch"]
                        or record["logIndex"] < records[position - 1]["logIndex"]
                    )
                ):
                    self.report("P2 order", stream_id, position)
                if record["requestId"] in request_ids:
                    self.report("P10 duplicate_request", stream_id, position)
                request_ids.add(record["requestId"])
                writer = record["data"]["owner"] if kind == "EVENT" else record["release"]
                if (
                    kind not in ("MIGRATED", "RESET")
                    and writer
                    and writers.setdefault(record["epoch"], writer) != writer
                ):
                    self.report("P2 two_writers_in_epoch", stream_id, position)
                if task_id:
                    task = tasks.pop(task_id, None)
                    if task is None:
                        self.report("WF7 outcome_without_task", stream_id, position)
                    elif kind == "TIMER_FIRED":
                        self.timer_delays.append(record["timeMs"] - task["dueTimeMs"])
                        if record["timeMs"] < task["dueTimeMs"] or record["data"] != task["data"]:
                            self.report(
                                "WF7 early_or_replaced_timer", stream_id, position, record["timeMs"] - task["dueTimeMs"]
                            )
                        if any(
                            other["order"] < task["order"]
                            for other_id, other in tasks.items()
                            if other_id.startswith("timer:")
                        ):
                            self.report("P11 timer_order", stream_id, position)
                    elif task_id.startswith("signal:"):
                        self.outcomes[stream_id, task_id[7:]] = record["type"]
                    elif task_id.startswith("effect:"):
                        self.effects[stream_id, task["data"]["id"]].update(outcome=record["data"].get("id"))
                if "sender" in record:
                    order = tuple(map(int, record["deliveryId"].split(":")))
                    if (record["sender"], record["deliveryId"]) in self.received or order <= last_deliveries.get(
                        record["sender"], (-1,)
                    ):
                        self.report("P11 delivery_order_or_duplicate", stream_id, position)
                    self.received[record["sender"], record["deliveryId"]], last_deliveries[record["sender"]] = (
                        stream_id,
                        record["data"],
                    ), order
                if kind == "RESET":
                    target, request = record["reset"]["targetPosition"], reset_requests[record["requestId"]]
                    expected_state, expected_tasks = compute_reset(
                        records[:position], states, dict(task_history[target]), target, request
                    )
                    previous_state = record["reset"].get("previousState", {})
                    if (
                        request.get("toPosition", target) != target
                        or "undoSignal" in request
                        and records[target + 1]["type"] != "Mistake"
                        or (previous_state.get("count"), previous_state.get("checksum")) != state
                    ):
                        self.report("FIX2 reset_target", stream_id, position)
                    state, row = (record["data"]["count"], record["data"]["checksum"]), (
                        row[0],
                        row[1] + position,
                        row[2] + 1,
                    )
                    for decision in record["decisions"]:
                        if decision["kind"] == "CANCEL_TASK" and decision["name"].startswith("signal:"):
                            self.outcomes[stream_id, decision["name"][7:]] = (
                                "SignalDelivered"
                                if decision["name"] in record["reset"]["irreversibleTaskIds"]
                                else "Cancelled"
                            )
                    delete_timers(tasks)
                    is_closed = apply_decisions(tasks, record)
                    if (
                        state != expected_state
                        or not is_closed
                        and {key: task["dueTimeMs"] for key, task in tasks.items()}
                        != {key: task["dueTimeMs"] for key, task in expected_tasks.items()}
                    ):
                        self.report(
                            "FIX3 reset_state",
                            stream_id,
                            position,
                            request,
                            state,
                            expected_state,
                            sorted(set(tasks) ^ set(expected_tasks)),
                        )
                elif kind == "MIGRATED":
                    if (record["data"]["count"], record["data"]["checksum"]) != state:
                        self.report("DEP17 migrated_state", stream_id, position)
                elif kind != "EVENT":
                    if is_closed and (record["decisions"] or kind in ("SIGNAL", "TIMER_FIRED")):
                        self.report("WF2 step_after_close", stream_id, position)
                    if not is_closed and record["type"] in STEP_TYPES:
                        next_state = apply_event(state, record["type"], record["data"])
                        emitted = record["decisions"][0]["data"]
                        state, row = (emitted["count"], emitted["checksum"]), (row[0] + 1, row[1] + position, row[2])
                        if next_state != state:
                            self.report("P3/DEP8 wrong_decision", stream_id, position)
                    is_closed |= apply_decisions(tasks, record)
                for index, decision in enumerate(record["decisions"]):
                    if decision["kind"] == "SEND_SIGNAL":
                        self.sent[stream_id, "%d:%d" % (position, index)] = (decision["name"], decision["data"])
                    elif decision["kind"] == "SCHEDULE_EFFECT":
                        self.effects[stream_id, decision["data"]["id"]] = dict(mode=decision["data"]["mode"])
                states.append(state)
                closed.append(is_closed)
                rows.append(row)
                has_resets and task_history.append(dict(tasks))
            if tasks and stream_id not in self.partial:
                self.report("P11 unfinished_task", stream_id, list(tasks)[:3])
            if (
                stream_id in self.deleted
                and stream_id.startswith("job")
                and not is_closed
                and stream_id not in self.partial
            ):
                self.report("Deletion open_workflow", stream_id)
            if self.deleted.get(stream_id) == "requested" and stream_id not in self.deletion_starts:
                self.report("Deletion without_request_or_archive", stream_id)
        for head in self.heads:
            if head["status"] == "PARKED":
                self.report("P5 parked", head)

    def check_tasks(self):
        refusals = {(refusal["sender"], refusal["deliveryId"]): refusal for refusal in self.refusals}
        starts = {event["body"]["requestId"]: event["start"] for event in reversed(self.by_kind["signal"])}
        for key, sent in self.sent.items():
            outcome, received = self.outcomes.get(key), self.received.get(key)
            self.counts["delivery:%s" % outcome] += 1
            if outcome == "SignalDelivered" and received != sent and sent[0] not in self.partial:
                self.report("P11 delivered_but_not_applied", key, sent)
            if received and (outcome in ("Refused", "SignalFailed", "Cancelled") or key in refusals):
                self.report("P11 refused_but_applied", key, sent, outcome)
            if outcome in ("Refused", "SignalFailed") and key not in refusals and sent[0] not in self.deleted:
                self.report("DLV4 refusal_not_listed", key, sent)
        for key, refusal in refusals.items():
            failure = refusal["failure"]
            reason = failure.get("reason", failure["code"])
            if not (
                reason.startswith("G_")
                and tuple(map(int, reason.split("_")[1:])) in self.states[refusal["receiver"]]
                or reason == "NOT_FOUND"
                and self.get_position_before(
                    refusal["receiver"], starts.get(self.sent.get(key, (0, {"id": ""}))[1]["id"].split(".")[0], 0)
                )
                < 0
                or reason == "WORKFLOW_CLOSED"
                and any(self.closed[refusal["receiver"]])
                or reason == "FAILED_BY_OPERATOR"
                and ("/x" in key[0] or key[0].startswith("job"))
            ):
                self.report("DLV1 refusal_cause", refusal)
        for key in self.received:
            if key not in self.sent and key[0] not in self.partial:
                self.report("P11 applied_but_not_sent", key)
        runs, keys = collections.defaultdict(list), {}
        for event in self.by_kind["effect"]:
            runs[event["stream"], event["id"]].append(event)
            if (
                keys.setdefault(event["key"], event["id"]) != event["id"]
                or event["key"] != runs[event["stream"], event["id"]][0]["key"]
            ):
                self.report("P10 effect_key", event)
            if (event["stream"], event["id"]) not in self.effects and event["stream"] not in self.partial:
                self.report("P10 effect_without_commit", event)
        for key, effect in self.effects.items():
            outcome, attempts = effect.get("outcome") or "cancelled-", [run["attempt"] for run in runs[key]]
            if not outcome.startswith("cancelled-") and not attempts:
                self.report("P10 effect_never_ran", key, outcome)
            if outcome.startswith("failed-") and effect["mode"] != "fail":
                self.report("WF9 failure_without_cause", key, effect, attempts)
            if attempts and max(attempts) > 4 or outcome.startswith("failed-") and 4 not in attempts:
                self.report("WF9 attempt_count", key, effect, attempts)

    def check_requests(self):
        attempts, first_starts = collections.defaultdict(list), {}
        for event in self.events:
            if event["kind"] in ("signal", "append", "cancel", "reset", "cancel_task"):
                for offset, body in enumerate(event["body"].get("records", [event["body"]])):
                    attempts[event["stream"], body["requestId"]].append((event, offset, body))
                    first_starts.setdefault((event["stream"], body["requestId"]), event["start"])
        self.first_starts = first_starts
        for (stream_id, request_id), record in self.stored.items():
            if (
                (stream_id, request_id) not in attempts
                and record["kind"] != "MIGRATED"
                and not request_id.startswith("pinlog:")
                and "sender" not in record
            ):
                self.report("P2 record_without_request", stream_id, request_id)
        for key, entries in attempts.items():
            stream_id, record = key[0], self.stored.get(key)
            if entries[0][0]["kind"] == "cancel_task":
                task_id = entries[0][2]["taskId"]
                outcome = self.stored.get((stream_id, "pinlog:%s:%s" % (task_id.split(":")[1], task_id)))
                is_cancelled = (
                    record
                    or outcome
                    and (
                        outcome["data"].get("id", "").startswith("cancelled-")
                        or outcome["type"] == "Refused"
                        and any(
                            refusal["failure"].get("reason") == "FAILED_BY_OPERATOR"
                            for refusal in self.refusals
                            if (refusal["sender"], refusal["deliveryId"]) == (stream_id, task_id[7:])
                        )
                    )
                )
                last_event = entries[-1][0]
                if is_cancelled and not last_event["ok"] and last_event["code"] not in UNKNOWN_CODES:
                    self.report("API4 cancel_task_refused_but_stored", last_event, len(entries))
                if last_event["ok"] and not is_cancelled and not task_id.startswith("signal"):
                    self.report("FIX5 cancel_task_not_stored", last_event)
                continue
            if record and record["position"] <= self.get_position_before(stream_id, first_starts[key]):
                self.report("P2 write_before_its_request", key)
            if (
                record
                and not any(event["ok"] for event, _, _ in entries)
                and entries[-1][0]["code"] not in UNKNOWN_CODES + ("STREAM_DELETED",)
            ):
                is_known = any(event["code"] in UNKNOWN_CODES for event, _, _ in entries)
                self.report(
                    "known K17" if is_known and record["kind"] != "EVENT" else "API7 refused_but_stored",
                    key,
                    record["position"],
                    *[event for event, _, _ in entries]
                )
            for event, offset, body in entries:
                response = event["response"]
                if event["ok"] and not (
                    not record and stream_id in self.partial and response["position"] >= len(self.streams[stream_id])
                ):
                    if not record or (record["position"], record["epoch"], record["digest"], record["data"]) != (
                        response["position"] + offset,
                        response["epoch"],
                        response.get("digest", record["digest"]),
                        body.get("data", record["data"]),
                    ):
                        self.report("P1 lost_or_changed_write", event)
                    elif (
                        "logicVersion" in response
                        and response["logicVersion"] != self.get_version(stream_id, record["position"])
                        or response.get("logIndex", record["logIndex"]) != record["logIndex"]
                    ):
                        self.report("WF1 response_differs", event)
                elif (
                    record
                    and not response.get("retryable")
                    and event["code"] != "STREAM_DELETED"
                    and record["position"] <= self.get_position_before(stream_id, event["start"])
                ):
                    self.report("WF1 retry_of_stored_request_refused", event)
                if (
                    record
                    and event["kind"] == "append"
                    and (record["epoch"], record["position"])
                    != (event["body"]["epoch"], event["body"]["expectedPosition"] + offset)
                ):
                    self.report("P2 precondition_ignored", event)

    def get_version(self, stream_id, position):
        pins = self.__dict__.setdefault("pins", {})
        if stream_id not in pins:
            pins[stream_id] = [
                (record["position"], record["pin"]["logicVersion"])
                for record in self.streams[stream_id]
                if "pin" in record
            ]
        return pins[stream_id][bisect.bisect_left(pins[stream_id], (position + 1,)) - 1][1]

    def check_answers(self):
        state_positions = {
            stream_id: {state: position for position, state in enumerate([(0, 0)] + states, -1)}
            for stream_id, states in self.states.items()
        }
        for event in self.events:
            stream_id, kind, response, code = event.get("stream"), event["kind"], event.get("response"), event["code"]
            if kind not in (
                "signal",
                "query",
                "append",
                "cancel",
                "reset",
                "cancel_task",
                "read",
                "handoff",
                "delete",
            ) or code in UNKNOWN_CODES + ("OVERLOADED",):
                continue
            records, minimum = self.streams.get(stream_id, []), self.get_position_before(stream_id, event["start"])
            if code == "STREAM_DELETED":
                if (
                    stream_id not in self.deleted
                    or self.deleted[stream_id] == "requested"
                    and stream_id.startswith("log")
                    and self.deletion_starts[stream_id] > event["end"]
                ):
                    self.report("Deletion false_tombstone", event)
                continue
            if kind != "delete" and self.deletion_times.get(stream_id, 1e18) < event["start"]:
                self.report("RET2 answer_after_deletion", event)
            if stream_id in self.partial:
                continue
            reason = response.get("reason", "")
            if event["ok"] and kind in ("query", "read", "cancel_task"):
                head = response.get("head", response)
                position = head["position"]
                if position < minimum or position >= len(records):
                    self.report("P10 stale_or_dirty_read", event, minimum)
                elif (
                    head["digest"] != records[position]["digest"]
                    or self.first_starts.get((stream_id, records[position]["requestId"]), 0) > event["end"]
                ):
                    self.report("P10 wrong_head", event)
                elif (
                    kind != "read"
                    and (response["state"] or {}).get("count", -1) >= 0
                    and (response["state"]["count"], response["state"]["checksum"]) != self.states[stream_id][position]
                ):
                    self.report("P10 wrong_state", event)
                elif kind != "read" and response["state"] is None:
                    self.report("P10 missing_state", event)
                elif any(record != records[record["position"]] for record in response.get("records", [])):
                    self.report("P4 changed_record", event)
                elif (
                    head.get("status", "PARKED") != "PARKED"
                    and (head["status"] != "OPEN") != self.closed[stream_id][position]
                ):
                    self.report("P10 wrong_status", event)
            elif event["ok"]:
                continue
            elif code == "NOT_FOUND" and kind != "cancel_task":
                minimum >= 0 and self.report("P10 false_not_found", event)
            elif reason.startswith("G_"):
                if state_positions[stream_id].get(tuple(map(int, reason.split("_")[1:])), -2) < minimum:
                    self.report("P10 stale_or_dirty_rejection", event, minimum)
            elif reason == "WORKFLOW_CLOSED":
                any(self.closed[stream_id][max(0, minimum) :]) or self.report("P10 false_closed", event)
            elif (kind, code) not in {
                ("append", "STALE_EPOCH"),
                ("append", "WRONG_POSITION"),
                ("handoff", "CONFLICT"),
                ("delete", "CONFLICT"),
                ("cancel_task", "NOT_FOUND"),
                ("cancel_task", "CONFLICT"),
                ("reset", "CONFLICT"),
                ("reset", "REJECTED"),
            }:
                is_marked = any(
                    rollout["jar"]
                    and rollout["jar"][1] == "d"
                    and rollout["start"] < event["end"] < rollout["end"] + 30
                    for rollout in self.by_kind["rollout"]
                )
                (
                    is_marked
                    and (kind, code) != ("query", "DIGEST_MISMATCH")
                    and code in ("STREAM_PARKED", "DIGEST_MISMATCH")
                ) or self.report("API2 unexpected_error " + code, event)

    def check_fencing(self):
        grants, handoffs = collections.defaultdict(dict), collections.defaultdict(list)
        for event in self.by_kind["handoff"] + self.by_kind["type_handoff"]:
            for index, stream_id in enumerate(
                [event["stream"]] if event["kind"] == "handoff" else ["ledger/%d" % index for index in range(6)]
            ):
                handoffs[stream_id].append(event)
                if event["ok"]:
                    epoch = (
                        event["response"]["epoch"] if event["kind"] == "handoff" else event["response"]["epochs"][index]
                    )
                    if grants[stream_id].setdefault(epoch, event)["body"]["owner"] != event["body"]["owner"]:
                        self.report("P2 epoch_granted_twice", event)
        for stream_id, granted in grants.items():
            epochs, maxima = sorted(granted), self.compute_maxima(
                [(event["end"], epoch) for epoch, event in granted.items()]
            )
            starts = {
                event["body"]["owner"]: event["start"]
                for event in sorted(handoffs[stream_id], key=lambda event: -event["start"])
            }
            for index, epoch in enumerate(epochs):
                event = granted[epoch]
                earlier_count = bisect.bisect_left(maxima, (starts[event["body"]["owner"]],))
                if (
                    earlier_count
                    and maxima[earlier_count - 1][1] >= epoch
                    or "expectedEpoch" in event["body"]
                    and epochs[index - 1] != event["body"]["expectedEpoch"]
                ):
                    self.report("STR2 handoff_order", event)
            for record in self.streams.get(stream_id, []):
                index = bisect.bisect_right(epochs, record["epoch"])
                if (
                    record["epoch"] not in granted
                    or granted[record["epoch"]]["body"]["owner"] != record["data"]["owner"]
                    or index < len(epochs)
                    and epochs[index] < record["logIndex"]
                ):
                    self.report("STR1 stale_writer_stored", stream_id, record["position"])
        for event in self.by_kind["append"]:
            grant = grants[event["stream"]][event["body"]["epoch"]]
            if event["code"] == "STALE_EPOCH" and not any(
                other is not grant
                and other["start"] < event["end"]
                and (other["end"] > grant["start"] or not other["ok"])
                for other in handoffs[event["stream"]]
            ):
                self.report("STR1 false_stale_epoch", event)

    def check_generations(self):
        generations = self.generations["generations"]
        deployment = self.applications["applications"][0]["deployment"]
        current = {
            (stream_type["streamType"], version["logicVersion"]): version["release"]
            for stream_type in deployment["streamTypes"]
            for version in stream_type["versions"]
        }
        releases, start_versions = {}, {}
        for generation in sorted(generations, key=lambda generation: -generation["deployment"]["generation"]):
            number = generation["deployment"]["generation"]
            releases[number], start_versions[number] = dict(current), {
                version
                for stream_type in generation["deployment"]["streamTypes"]
                for version in (stream_type["startVersion"], stream_type["rampVersion"])
            }
            current.update(
                {
                    (previous["streamType"], previous["logicVersion"]): previous["release"]
                    for previous in generation["previousReleases"]
                }
            )
        request_ids = collections.Counter(generation["request"]["requestId"] for generation in generations)
        self.counts["generations"] = len(generations)
        for event in self.by_kind["rollout"]:
            if (
                not event["ok"]
                and not event["response"].get("retryable")
                and request_ids[event["request_id"]]
                or request_ids[event["request_id"]] > (2 if event["jar"] else 1)
            ):
                self.report("API4 rollout_refused_or_repeated", event)
        finished = self.compute_maxima(
            [(event["end"], event["response"]["generation"]) for event in self.by_kind["rollout"] if event["ok"]]
        )
        for stream_id, records in self.streams.items():
            number = 1
            for record in records if stream_id[0] in "aj" else []:
                index = bisect.bisect_left(finished, (self.first_starts.get((stream_id, record["requestId"]), 0),))
                number, version = max(number, finished[index - 1][1] if index else 1), self.get_version(
                    stream_id, record["position"]
                )
                while number in releases and (
                    releases[number].get((stream_id.split("/")[0], version)) != record["release"]
                    or record["position"] == 0
                    and version not in start_versions[number]
                ):
                    number += 1
                if number not in releases:
                    self.report(
                        "P12 withdrawn_release_wrote", stream_id, record["position"], version, record["release"]
                    )
                    break
        for event in self.by_kind["command"]:
            if event["exit_code"] and event["arguments"][-1] in ("replay", "scrub"):
                self.report("P3 replay_or_scrub_failed", event)

    def check_subscriptions(self):
        pages = collections.defaultdict(list)
        for event in self.by_kind["changes"]:
            if event["ok"]:
                pages[event["subscriber"]].append(event)
            elif not event["response"].get("retryable"):
                self.report("SUB1 error", event)
        deletion_indexes = {
            change[0]: change[3]
            for events in pages.values()
            for event in events
            for change in event["response"]["changes"]
            if change[2] == "DELETED"
        }
        for name, events in pages.items():
            positions, deletions, types, delivery_pages, marks = (
                collections.Counter(),
                collections.Counter(),
                tuple(events[0]["types"].split(",")),
                {},
                [],
            )
            for page_index, event in enumerate(events):
                for stream_id, position, digest, log_index in event["response"]["changes"]:
                    records = self.streams.get(stream_id, [])
                    self.counts["changes_delivered"] += 1
                    if digest == "DELETED":
                        deletions[stream_id] += 1
                        if (
                            stream_id not in self.deleted
                            or position != len(records)
                            and stream_id not in self.partial
                            or deletions[stream_id]
                            > (2 if stream_id in self.deletion_starts and stream_id.startswith("job") else 1)
                        ):
                            self.report("SUB3 wrong_deletion", name, stream_id, position)
                    elif position != positions[stream_id] or deletions[stream_id] or not stream_id.startswith(types):
                        self.report(
                            "SUB1 gap_or_duplicate",
                            name,
                            stream_id,
                            position,
                            positions[stream_id],
                            round(event["end"] - self.start_time, 1),
                        )
                    elif (
                        position >= len(records)
                        or (digest, log_index)
                        != ((records[position]["digest"] or "")[:12], records[position]["logIndex"])
                    ) and stream_id not in self.partial:
                        self.report("SUB1 wrong_record", name, stream_id, position)
                    if digest != "DELETED":
                        positions[stream_id], delivery_pages[stream_id, position] = position + 1, page_index
                marks.append(event["response"]["watermarks"])
            for (stream_id, position), page_index in delivery_pages.items():
                slot, indexes = compute_slot(stream_id), self.log_indexes.get(stream_id, [])
                if (
                    page_index
                    and position < len(indexes)
                    and next(mark[2] for mark in marks[page_index - 1] if mark[0] <= slot < mark[1])
                    >= indexes[position]
                ):
                    self.report("SUB2 record_below_watermark", name, stream_id, position)
            is_final = any(event["subscriber"] == name for event in self.by_kind["subscriber_end"])
            for stream_id, indexes in self.log_indexes.items():
                if indexes and stream_id.startswith(types) and not deletions[stream_id]:
                    watermark = next(mark[2] for mark in marks[-1] if mark[0] <= compute_slot(stream_id) < mark[1])
                    if (
                        deletion_indexes.get(stream_id, 1e18) <= watermark
                        or stream_id in self.deleted
                        and is_final
                        and self.deletion_times.get(stream_id, 1e18) < self.settle_time
                        or stream_id not in self.deleted
                        and positions[stream_id]
                        < (len(indexes) if is_final else bisect.bisect_right(indexes, watermark))
                    ):
                        self.report(
                            "SUB1 missing_record_or_deletion", name, stream_id, positions[stream_id], len(indexes)
                        )

    def check_projections(self):
        reads = sorted(
            (event for event in self.by_kind["projection"] + self.by_kind["applied"] if event["ok"]),
            key=lambda event: event["end"],
        )
        row_indexes = {
            stream_id: {row: position for position, row in enumerate([(0, 0, 0)] + rows, -1)}
            for stream_id, rows in self.rows.items()
        }
        seen_positions, seen_marks = collections.defaultdict(list), collections.defaultdict(list)

        def check_monotonic(entries, event, value):
            index = bisect.bisect_left(entries, (event["start"],))
            previous = entries[index - 1][1] if index else -1
            entries.append((event["end"], max(value[0], entries[-1][1] if entries else -1)))
            return previous if value[1] < previous else None

        for event in reads:
            response, stream_type = event["response"], event["name"].split("-")[0]
            parts = sorted(response["partitions"], key=lambda part: part["slots"]["start"])
            brief = dict(
                event,
                response=[
                    (
                        part["groupId"],
                        part["watermark"],
                        part["lagMs"],
                        part["version"],
                        part["rebuilding"],
                        part["error"],
                    )
                    for part in parts
                ],
            )
            get_part = lambda slot: next(
                (part for part in parts if part["slots"]["start"] <= slot < part["slots"]["end"]), None
            )
            for slot in range(0, 16384, 256):
                part = get_part(slot)
                previous = part and check_monotonic(
                    seen_marks[event["name"], response["next"] == "sql", slot], event, (part["watermark"],) * 2
                )
                if previous is not None:
                    self.report("PRJ2 watermark_fell", slot, previous, part["watermark"], brief)
                    break
            if event["kind"] == "applied":
                if event["stream"] not in self.deleted:
                    check_monotonic(seen_positions[event["name"], event["stream"]], event, (event["position"], 10**9))
                continue
            rows = {
                row["key"]: (row["value"]["count"], row["value"]["positionSum"], row["value"]["resetCount"])
                for row in response["rows"]
            }
            if (
                not event["stream"]
                and not response["next"]
                and rows.pop("all", (0,))[0] != sum(row[0] for row in rows.values())
            ):
                self.report("PRJ1 total_differs_from_rows", brief)
            if len({part["version"] for part in parts}) > 1:
                self.counts["projection_reads_with_two_versions"] += 1
            for stream_id in (
                [event["stream"]]
                if event["stream"]
                else [
                    key
                    for key in self.streams
                    if key.startswith(stream_type) and (key not in self.deleted or key in rows)
                ]
            ):
                if (
                    stream_id in self.partial
                    or stream_id not in self.streams
                    or stream_id in self.deleted
                    and stream_id not in rows
                ):
                    continue
                last_position, part = row_indexes[stream_id].get(rows.get(stream_id, (0, 0, 0))), get_part(
                    compute_slot(stream_id)
                )
                if last_position is None:
                    self.report("PRJ1 row_is_no_prefix", stream_id, rows[stream_id], brief)
                    continue
                if stream_id in self.deleted:
                    event.get("is_final") and self.report("RET6 missed_deletion", stream_id)
                    continue
                first_position = last_position
                while (
                    first_position >= 0
                    and (self.rows[stream_id][first_position - 1] if first_position else (0, 0, 0))
                    == self.rows[stream_id][last_position]
                ):
                    first_position -= 1
                if last_position + 1 < bisect.bisect_right(self.log_indexes[stream_id], part["watermark"]):
                    self.report("P9 row_behind_watermark", stream_id, last_position, brief)
                if part["lagMs"] == 0 and last_position < self.get_position_before(stream_id, event["start"]):
                    self.report(
                        "PRJ2 zero_lag_but_behind",
                        stream_id,
                        last_position,
                        self.get_position_before(stream_id, event["start"]),
                        part["groupId"],
                        brief,
                    )
                previous = check_monotonic(
                    seen_positions[event["name"], stream_id], event, (first_position, last_position)
                )
                if previous is not None:
                    self.report("PRJ2/PRJ3 row_fell_back", stream_id, last_position, previous, brief)
                if event.get("is_final") and last_position + 1 != len(self.streams[stream_id]):
                    self.report("PRJ1 final_row_incomplete", stream_id, brief)

    def check_listings(self):
        for event in self.by_kind["list"]:
            listed = collections.Counter(head["streamId"] for head in event["heads"])
            for stream_id in self.streams:
                is_required = (
                    stream_id.startswith(event["type"])
                    and stream_id not in self.deleted
                    and self.get_position_before(stream_id, event["start"]) >= 0
                )
                if (
                    listed[stream_id] > 1
                    or is_required
                    and not listed[stream_id]
                    or listed[stream_id]
                    and self.deletion_times.get(stream_id, 1e18) < event["start"]
                ):
                    self.report(
                        "API6 listing",
                        stream_id,
                        listed[stream_id],
                        event["type"],
                        round(event["start"] - self.start_time, 1),
                    )

    def check_latency(self):
        """Covers only the Java client, which fails over by itself."""
        calls, faults = [event for event in self.by_kind["signal"] if event.get("client")], [
            fault for fault in self.by_kind["fault"] if fault["fault"] != "clock"
        ]
        starts, self.latencies = [fault["start"] for fault in faults], collections.defaultdict(float)
        for event in calls:
            index = bisect.bisect_left(starts, event["start"] + 0.5) - 1
            self.latencies[index] = max(self.latencies[index], event["end"] - event["start"])
        for index, seconds in sorted(self.latencies.items()):
            if seconds > 2 and index >= 0 and not faults[index]["fault"].startswith(("client", "pause_all", "power")):
                self.report(
                    "P6 over_2_s",
                    faults[index]["fault"],
                    "node %d" % faults[index]["node"],
                    "at %.1f" % (starts[index] - self.start_time),
                    "held %.1f" % (faults[index]["end"] - starts[index]),
                    "latency %.1f" % seconds,
                )

    def check_history(self):
        for check in (
            self.check_streams,
            self.check_tasks,
            self.check_requests,
            self.check_answers,
            self.check_fencing,
            self.check_generations,
            self.check_subscriptions,
            self.check_projections,
            self.check_listings,
            self.check_latency,
        ):
            check()
        self.problems and self.report("REP1 cluster_stuck", self.problems)
        return self


if __name__ == "__main__":
    checker = Checker(pickle.load(open(sys.argv[1], "rb"))).check_history()
    print(
        "COUNTS",
        dict(sorted(checker.counts.items())),
        "\nFAULTS",
        dict(collections.Counter(fault["fault"] for fault in checker.by_kind["fault"])),
    )
    for kind, details in checker.violations.items():
        print("VIOLATION", kind, len(details))
        for detail in details[: 12 if kind.startswith("P6") else 3]:
            print("   ", str(detail)[:1100])
    sys.exit(1 if checker.violations else 0)
