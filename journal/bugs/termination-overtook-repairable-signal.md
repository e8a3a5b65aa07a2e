# A termination overtook a signal that the child could apply

Found by a model tester of tasks, in the first fix of [a termination that waited](termination-did-not-stop-children.md). No release had it.

**How it showed.** An operator unparked a child, and its parent closed during the backoff of a signal. The child was cancelled first, and refused the signal. With two signals, of which the first threw, the termination still waited.

**Cause.** The sender let a termination overtake once the route's first signal had a stored failure that is not retryable. That failure could be old, or come from a rollback, a shadow or one timeout. The dispatcher runs one signal of a route at a time, and dropped the termination with the queue of a skipped one.

**Fix.** Nothing overtakes. If a signal throws while terminations wait behind it, the sender repeats it with their links. The receiver refuses it finally if its serving logic throws again, and one of those links has started it (`Links.resolveFailure`). That is a verdict on the current state and release, like a rejection. Later signals still apply, in order. A step that lacked time or memory no longer counts as a failure of the serving release. No replicated command changes, and an older receiver ignores the links.

**Rejected.** Overtaking only after a fresh failure still loses the healthy signals behind it, and those to a parked child. No rule can end the other waits: a cancelled child applies nothing, so each overtaken signal is refused, and a rollback or a slow machine can cause a parking, an unknown event or a timeout.

**Cost and limits.** The termination waits for the signal's backoff, 30 s at most. It waits for an operator behind an endless loop, a step that lacks memory, an event that no release knows, or any signal to a parked child. A refusal stays if an operator then resets the parent or fails the termination.

**Tests.** `TerminationOrderTest` has eight causes, three sequences of signals and three repairs. `TesterTerminationTest` covers the test kit.
