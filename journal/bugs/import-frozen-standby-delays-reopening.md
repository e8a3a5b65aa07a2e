# A frozen PostgreSQL standby delayed the reopening of a fence by 21 s

Found by a model tester of upgrades and promotions.

**How it showed.** `source.url` listed a standby before the primary, and the standby froze during a cutover. Both systems refused one bucket's writes for 21 s, although the primary answered.

**Cause.** A reopening needed a new login. The driver forgets a host's role after 10 s, so it tried the standby first, and the timeout of that host was also the timeout of the whole login.

**Fix.** With several hosts and `targetServerType=primary`, the fence's sessions keep the remembered roles, and try the other hosts only if the known primary fails. The importer's feed and each node's probe have taught the driver those roles before a fence closes. The timeout of every login is now 10 s for each host. The longest fence in the reproduction was 519 ms.

**Rejected from reading.** Connecting the reopening session in advance does not help a node's watchdog, which connects for each reopening. A short timeout for each host would refuse a primary whose logins are slow.

**Limit.** The first login of a process can still wait 10 s for a frozen host that is listed first.

**Test.** `HostSelectionTest`.
