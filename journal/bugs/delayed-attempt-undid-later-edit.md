# A delayed attempt undid a later edit

Found by a model tester who cut one link for two seconds.

**Symptom.** A call that was sent once ran again after a later one. A consumer group lost its hold, a schedule or an index disappeared, and a lease that had been extended by an hour expired after 8 s.

**Cause.** A node repeats a call on another connection, and TCP delivers the first attempt when the link heals. The operations without a request ID were idempotent, but did not commute. By reading, so were drains, stop permits, settings, `trigger`, `unpark` and `retry-task`.

**Fix.** `Edits`: an attempt that would change its target must name the target's revision. The call learns it from the refusal of its first attempt, and nothing repeats an attempt that has outlived its call. A heartbeat never moves an expiry back.

Rejected options:

- Request IDs with stored outcomes need a retention period, and a write for each repetition.
- A read before each edit needs a new query, which an older node refuses. An older node ignores the revision instead.
- A revision for each name keeps every deleted name. Names share 65,536 revisions by hash.
- Counting the edits that change nothing would make N instances that declare one group at startup send N² commands.

**Cost.** One more round trip for an edit that changes something, and for a heartbeat with new progress. `extendMs` can no longer shorten a lease.

**Tests.** `DelayedEditTest` delivers every earlier attempt again after each edit of every sequence of three. `OperationRulesTest` fails for an operation without a declared rule.
