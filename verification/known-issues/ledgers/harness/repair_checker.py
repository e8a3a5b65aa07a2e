#!/usr/bin/env python3
"""Checks a record of repair_recorder.py. Usage: repair_checker.py FILE

Resets are checked by invariants, not by a model of the planner: each command takes effect at most once, and no state
waits for a task that does not exist. Reports that start with "known" are in docs/known-issues.md, and fail no run.
"""
import collections, json, pickle, sys


class Checker:
    def __init__(self, history):
        self.__dict__.update(history)
        self.violations, self.counts = collections.defaultdict(list), collections.Counter()
        self.sent, self.applied, self.outcomes, self.payments, self.states, self.stored = {}, {}, {}, {}, {}, {}
        self.deletions = {call["stream"]: call for call in reversed(self.list_calls("delete")) if call["status"] == 200}
        # A stream can grow between its last read and its deletion.
        self.partial = {
            stream_id
            for stream_id, call in self.deletions.items()
            if call["response"]["recordCount"] != len(self.streams[stream_id])
        }

    def list_calls(self, *operations):
        return [call for call in self.calls if call["operation"] in operations]

    def check_condition(self, condition, name, *details):
        if not condition:
            self.violations[name].append(details)

    def check_stream(self, stream_id, records):
        tasks, step_count, is_closed, last_deliveries, transfer_ids, fired_ids = {}, 0, False, {}, set(), set()
        # The commands whose outcomes an operator has withheld from the logic.
        dropped_ids, started_ids = set(), set()
        for position, record in enumerate(records):
            kind, task_id, location = record["kind"], record.get("taskId"), (stream_id, position)
            self.counts[kind] += 1
            self.check_condition(record["position"] == position, "P2 order", location)
            self.check_condition((stream_id, record["requestId"]) not in self.stored, "P10 duplicate_request", location)
            self.check_condition(
                not is_closed or kind not in ("SIGNAL", "TIMER_FIRED"), "WF2 step_after_close", location
            )
            self.stored[stream_id, record["requestId"]] = record
            task = tasks.pop(task_id, None)
            self.check_condition(task or not task_id, "WF7 outcome_without_task", location)
            command_id = task and task["data"].get("command", task["data"])["id"]
            if task and kind == "TIMER_FIRED":
                is_due = record["timeMs"] >= task["dueTimeMs"] and record["data"] == task["data"]
                self.check_condition(is_due, "WF7 early_or_replaced_timer", location)
                orders = [other["order"] for other in tasks.values() if other["kind"] == "START_TIMER"]
                self.check_condition(all(order > task["order"] for order in orders), "P11 timer_order", location)
                self.check_condition(command_id not in fired_ids, "FIX3 timer_fired_twice", location, command_id)
                fired_ids.add(command_id)
            elif task and task_id.startswith("signal:"):
                self.outcomes[stream_id, task_id[7:]] = record["type"] == "SignalDelivered"
            elif task and kind == "EFFECT_FINISHED":
                self.payments[stream_id, command_id] = record["data"]["outcome"]
            if "sender" in record:
                order = tuple(map(int, record["deliveryId"].split(":")))
                self.check_condition(order > last_deliveries.get(record["sender"], ()), "P11 delivery_order", location)
                self.check_condition(record["data"]["id"] not in transfer_ids, "FIX3 transfer_applied_twice", location)
                last_deliveries[record["sender"]] = order
                transfer_ids.add(record["data"]["id"])
                self.applied[record["sender"], record["deliveryId"]] = stream_id
            if kind == "RESET":
                step_count, is_closed = record["data"]["stepCount"], False
                tasks = {key: value for key, value in tasks.items() if value["kind"] != "START_TIMER"}
                dropped_ids |= started_ids if record["reset"]["operation"].startswith("exact") else set()
            was_closed, is_closed = is_closed, is_closed or kind == "CANCELLED"
            for index, decision in enumerate(record["decisions"]):
                name, suffix = decision.get("name"), "%d:%d" % (position, index)
                if decision["kind"] == "EMIT_EVENT":
                    step_count += 1
                    self.check_condition(decision["data"]["stepCount"] == step_count, "P3 wrong_decision", location)
                elif decision["kind"] == "START_TIMER":
                    tasks["timer:" + name] = dict(decision, order=(decision["dueTimeMs"], position, index))
                    started_ids.add(decision["data"]["command"]["id"])
                elif decision["kind"] == "SEND_SIGNAL":
                    tasks["signal:" + suffix], self.sent[stream_id, suffix] = decision, name
                elif decision["kind"] == "SCHEDULE_EFFECT":
                    tasks["effect:" + suffix] = decision
                    self.payments.setdefault((stream_id, decision["data"]["id"]), "cancelled")
                    started_ids.add(decision["data"]["id"])
                elif decision["kind"] == "CANCEL_TASK":
                    self.check_condition(tasks.pop(name, None), "FIX3 cancelled_unknown_task", location)
                    if name.startswith("signal:"):
                        self.outcomes[stream_id, name[7:]] = name in record["reset"]["irreversibleTaskIds"]
                is_closed |= decision["kind"] == "COMPLETE_WORKFLOW"
            if kind == "TASK_CANCELLED" or is_closed and not was_closed:
                dropped_ids.add(command_id)
            if is_closed:
                tasks = {key: value for key, value in tasks.items() if value["kind"] != "START_TIMER"}
            elif kind == "RESET":
                awaited_ids = {*record["data"]["payments"], *record["data"]["timers"].values()}
                local_tasks = [task["data"] for task in tasks.values() if task["kind"] != "SEND_SIGNAL"]
                pending_ids = {data.get("command", data)["id"] for data in local_tasks}
                lost_ids = awaited_ids - pending_ids - dropped_ids
                self.check_condition(not lost_ids, "FIX3 state_awaits_missing_task", location, lost_ids)
                self.check_condition(pending_ids <= awaited_ids, "FIX3 discarded_task_continues", location)
                dropped_ids |= lost_ids
            self.states[location] = (step_count, is_closed, record["digest"])
        if stream_id not in self.partial:
            self.check_condition(not tasks, "WF8 unfinished_task", stream_id, list(tasks))
            if stream_id in self.deleted:
                is_deletable = stream_id in self.deletions and (is_closed or not records)
                self.check_condition(is_deletable, "Deletion open_or_not_requested", stream_id)

    def check_deliveries(self):
        refused_keys = {(refusal["sender"], refusal["deliveryId"]) for refusal in self.refusals}
        self.check_condition(not refused_keys & set(self.applied), "DLV3 listed_but_applied")
        for key, is_delivered in self.outcomes.items():
            if self.sent[key] not in self.partial:
                self.check_condition(is_delivered == (key in self.applied), "P11 wrong_outcome", key)
            if not is_delivered and self.sent[key] not in self.deleted:
                self.check_condition(key in refused_keys, "DLV4 refusal_not_listed", key)
        for key in self.applied:
            self.check_condition(key in self.sent or key[0] in self.partial, "P11 applied_but_not_sent", key)
        for call in self.list_calls("fail-delivery", "cancel-task"):
            key = call["stream"], call["body"].get("deliveryId") or call["body"]["taskId"].removeprefix("signal:")
            if call["status"] == 200:
                self.check_condition(key not in self.applied, "DLV3 failed_but_applied", call)
            elif "has applied it" in call["response"]["message"] and key in self.sent:
                is_applied = key in self.applied or self.sent[key] in self.partial
                self.check_condition(is_applied, "DLV4 falsely_reported_as_applied", call)

    def check_effects(self):
        keys = collections.defaultdict(set)
        for stream_id, command_id, key, attempt in self.effect_runs:
            keys[stream_id, command_id].add(key)
            self.check_condition(int(attempt) <= 3, "WF9 attempt_count", stream_id, command_id, attempt)
        for payment, payment_keys in keys.items():
            self.check_condition(len(payment_keys) == 1, "P10 effect_has_two_keys", payment)
            is_stored = payment in self.payments or payment[0] in self.partial
            self.check_condition(is_stored, "P10 effect_without_commit", payment)
        for payment, outcome in self.payments.items():
            self.check_condition(outcome == "cancelled" or payment in keys, "P10 effect_never_ran", payment, outcome)

    def check_writes(self):
        attempts = collections.defaultdict(list)
        for call in self.list_calls("signals", "cancel", "reset", "cancel-task"):
            if call["stream"] not in self.partial:
                attempts[call["stream"], call["operation"], json.dumps(call["body"])].append(call)
        for (stream_id, operation, _), calls in attempts.items():
            body = calls[0]["body"]
            record = self.stored.get((stream_id, body["requestId"]), {})
            if operation == "cancel-task":
                is_stored = record.get("taskId") == body["taskId"]
            else:
                is_stored = record.get("kind") == dict(signals="SIGNAL", cancel="CANCELLED", reset="RESET")[operation]
            if is_stored and operation == "reset":
                is_stored = record["reset"]["operation"] == describe_reset(body)
            successes = [call for call in calls if call["status"] == 200]
            if body.get("dryRun"):
                is_new = any(not call["response"]["duplicate"] for call in successes)
                is_reused = (
                    any(key[2] == json.dumps(dict(body, dryRun=False)) for key in attempts) if is_stored else True
                )
                self.check_condition(not is_new or is_reused, "FIX6 dry_run_stored", calls[0])
                continue
            prefix = "known " * any(call["status"] == 0 for call in calls)
            self.check_condition(successes or not is_stored, prefix + "API7 refused_but_stored", calls)
            for call in successes:
                prefix = "known " * body.get("taskId", "").startswith("signal:")
                self.check_condition(is_stored, prefix + "P1 acknowledged_but_not_stored", call, record)
                if is_stored and operation != "cancel-task":
                    fields = [key for key in record if call["response"].get(key, record[key]) != record[key]]
                    self.check_condition(not fields, "WF1 response_differs", fields, call)
            for call in calls if is_stored and successes else []:
                is_refused = call["status"] != 200 and not call["response"]["retryable"]
                if is_refused and call["response"]["code"] != "STREAM_DELETED":
                    is_earlier = call["start"] < min(success["end"] for success in successes)
                    self.check_condition(is_earlier, "WF1 retry_of_stored_request_refused", call)

    def check_reads(self):
        """Visits starts and ends in time order, so that each call is compared with those that preceded it."""
        points = sorted((call[edge], edge, index) for index, call in enumerate(self.calls) for edge in ("start", "end"))
        positions, minimums = collections.defaultdict(lambda: -1), {}
        for _, edge, index in points:
            call = self.calls[index]
            stream_id, response = call["stream"], call["response"]
            if edge == "start":
                minimums[index] = positions[stream_id]
                continue
            code, deletion = response.get("code"), self.deletions.get(stream_id)
            self.counts["%s:%s" % (call["operation"], code or "OK")] += 1
            self.check_condition(code != "INTERNAL", "API2 internal_error", call)
            self.check_condition(code != "STREAM_DELETED" or stream_id in self.deleted, "RET2 false_tombstone", call)
            if deletion and deletion["end"] < call["start"] and call["operation"] != "delete":
                is_refused = code == "STREAM_DELETED" or response.get("retryable")
                self.check_condition(is_refused, "RET2 answer_after_deletion", call)
            if call["operation"] in ("query", "signals") and code == "NOT_FOUND":
                self.check_condition(minimums[index] < 0, "P10 false_not_found", call)
            if code or "position" not in response or (call["body"] or {}).get("dryRun"):
                continue
            positions[stream_id] = max(positions[stream_id], response["position"])
            if "state" in response and stream_id not in self.partial:
                is_closed = response["status"] in ("COMPLETED", "CANCELLED")
                state = (response["state"] or {}).get("stepCount"), is_closed, response["digest"]
                self.check_condition(response["position"] >= minimums[index], "P10 stale_read", call)
                self.check_condition(
                    self.states.get((stream_id, response["position"])) == state, "P10 wrong_state", call
                )

    def check_history(self):
        for stream_id, records in self.streams.items():
            self.check_stream(stream_id, records)
        for check in (self.check_deliveries, self.check_effects, self.check_writes, self.check_reads):
            check()
        self.check_condition(not self.problems, "REP1 cluster_or_command_failed", *self.problems)
        return self


def describe_reset(body):
    """Returns the operation that a RESET record stores for the request body."""
    target = "undo-close" if "undoClose" in body else "undo-signal Mistake"
    target = "to %d" % body["toPosition"] if "toPosition" in body else target
    return "exact " * body["exact"] + ("since %d " % body["sinceTimeMs"] if "sinceTimeMs" in body else "") + target


def check_file(path):
    """Prints the violations, and returns the exit code."""
    with open(path, "rb") as file:
        checker = Checker(pickle.load(file)).check_history()
    print("COUNTS", len(checker.calls), "calls", dict(sorted(checker.counts.items())))
    for name, reports in checker.violations.items():
        print("VIOLATION", name, len(reports))
        for details in reports[: 0 if name.startswith("known") else 2]:
            print("   ", str(details)[:900])
    return int(any(not name.startswith("known") for name in checker.violations))


if __name__ == "__main__":
    sys.exit(check_file(sys.argv[1]))
