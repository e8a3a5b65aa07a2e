# A ramping JAR took over its version beside a node of 0.1.0

Found by a model tester of upgrades before their finalization, as a lead.

**How it showed.** With one of three nodes on 0.1.0, a second JAR with another handler and `--ramp 10` took over the ramping version. Takeovers [must be refused](first-level-unchecked-requests.md) there, because that node skips their checks.

**Cause.** Only the client checked the nodes, and only for `--takeover`.

**Fix.** The coordinator checks them when its plan has a takeover that the request does not name. A coordinator of 0.1.0 plans none.

**Cost.** At feature level 1, that deploy needs every node to answer, as an explicit takeover does. A change of the percentage does not.

**Test.** `FirstLevelTakeoversTest`, which does not cover the call in `RolloutStarter`.
