# `unpark` did not run a step that had timed out

**How it showed.** A timer that had timed out once failed from the worker's cache for 10 minutes, so its stream parked again right after `workflow unpark`.

**Fix.** An unpark clears the stream's cached timeouts. The step still runs as a long call.

**Tests.** `LogicIsolationTest`.
