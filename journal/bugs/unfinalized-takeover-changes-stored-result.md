# An archive or a reset stored the state of a takeover that was not finalized

**Found by** a model tester of takeovers.

**How it showed.** A takeover computed another state for a closed workflow, with the same decisions. Queries gave the previous release's result, but the workflow's archive gave the new one for good.
After a second takeover, a reset stored it too. The finalization then had nothing left to refuse.

**Cause.** The archiver took the first release whose digests matched. Resets and migrations compared only with the current shadow, not with one whose finalization was deferred.

**Fix.** All three use `Deployments.listShadows`. The archive names the first shadow that disagrees in a field that no takeover has accepted, as a query does.

**Tests.** `ArchiveReplayTest`, `RollbackTest`.
