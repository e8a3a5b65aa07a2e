# A corrupt JAR that nothing used failed every scrub

**Found by** the audit.

**How it showed.** No node fetches the JAR of a refused deploy, so its only copy could be corrupt. Each scrub then failed until the collector deleted it a day later.

**Fix.** A scrub deletes a corrupt copy that no peer can replace, if no application retains the release.

**Tests.** `ReleaseScrubTest`.
