# A second standby overwrote a fence that it had read

**Found by** a model tester of field reports.

**How it showed.** On a store that ignores `If-None-Match`, two standbys were promoted one after the other, and both acknowledged position 1 of one stream.

**Cause.** The promotion wrote its fence before it checked the owner, and nothing tested the header.

**Fix.** It writes only an object that it has found absent. The shipper refuses a store that accepts a conditional upload over its probe.

**Cost and limits.** One more request at the start of a shipper. A promotion does not refuse such a store, since the primary may be lost by then.

**Test.** `StandbyLocationTest`.
