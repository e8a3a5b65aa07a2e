# Leads

These suspicions come from reading, or were seen once. None is confirmed on this build; a confirmed one moves to the [known issues](../docs/known-issues.md).
Leads in code that [bindings](bindings.md), [projection builds](projection-builds.md), [request outcomes](request-outcomes.md) and [named resets](reset.md) replaced were dropped.
The scripts and harnesses that older entries cite under `verification/known-issues` are in commit 01eb8964.

| Area | Lead |
|---|---|
| Clocks | A pause of a virtual machine that also stops its monotonic clock shifts its last majority. Both clocks of a tie may then match, which stops steps |
| Import | A paused first `import start` that resumes after the import's completion may install the slot again, which nothing drops |
| Import | A dump made with `--no-comments` lacks the comment that identifies the fence, so a new import at the same URL may leave the old fences open |
| Import | `SET role`, or another login, may deny the importer's `pg_terminate_backend` |
| Import | Exchanged enum labels, or a column's `GRANT` before `VACUUM FULL`, may give a false gap |
| Import | Overlapping long transactions may keep a lost fence open, if its attempts keep their shortest timeout |
| Import | A quarantined change of a deleted stream may throw in `StreamWriter` |
| Import | The marker SQL's key checks have not run on MariaDB |
| Projections | `projection wait` may succeed for a stream of a type that the projection does not read |
| Projections | A JDBC page that exhausts the handler's heap may be repeated unchanged, and end the process that runs the application's effects |
| Resets | A retry that joins a running background reset may get `duplicate: false`. Nothing is known to bound the memory of concurrent background resets |
| Retention | `retention remove` may reset the notice period of existing `DELETED` records to 7 days |
| Retention | The stored progress of an aborted takeover may keep a stream ID that a purge does not clear |
| Retention | One stream's failed search of an archive may skip the other due searches, and still advance their schedules |
| Backup | `backup create` may set an existing directory to mode 700, whatever else it holds |
| Workers | A timer that timed out once under load may fail from the cache for 10 minutes, also after `unpark` |
| Workers | Three concurrent readers of a state of over 100 MB once delayed a signal to that stream by 60 s |
| Commands | `cluster drain` and `cluster split` each exited once with "Request timed out" after 2 to 3 s during a fault, instead of waiting |
| HTTP | An unknown query parameter with a non-ASCII name was once quoted as Latin-1 |
| Schedules | A pause and a resumption may drop the times that were due, but beyond the 1,000 waiting runs, under `--missed-runs all` |
| Tests | `HandlerProcessTest#handlerThatIgnoresItsInterruptLosesItsProcess` failed once at a load average of 130. Its timeout of 200 ms probably interrupted both attempts before they began to spin |
| JVM cache | The cache holds machine code for method adapters. One made with AVX-512 loaded on a processor without it, and a command ran; a node was not tried |
| Workers | On one core, handler processes run at niceness 5 and the store at 6, so eight of them that start together may starve the store. A restarted node once had 65% of its core outside its store and worker, and steps took 29 s |
