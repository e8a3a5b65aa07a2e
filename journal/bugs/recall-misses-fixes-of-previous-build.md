# A stale branch dropped a fix that 0.4.0 had deployed after a return, or in a library's callback

Found by a model tester, after the [recall of 0.4.0's deploys](stale-branch-drops-fix-of-previous-build.md).

**How it showed.** A branch without the fix needed no flag, if 0.4.0 had deployed the fix after this build's first deploy, or if the fix changed only an override of a nested library's method.

**Cause.** The recall ran once, and 0.4.0 copied its marker. It also needed a succession of whole fingerprints, which omit such overrides. Two manifests of 0.4.0 looked equal, because neither has a callback fingerprint.

**Fix.** Each deploy and patch stores its generation in the marker, so a later deploy in effect is one of 0.4.0, and is recalled. The recall compares the callbacks of equal classes, except in a JAR with a lower logic version. The stale check analyzes both JARs if they have libraries and no stored callback fingerprint.

**Cost.** A deploy with nested libraries analyzes its JAR and the replaced one even if no handler or projector has changed.

**Test.** `DeployRecallTest`, with every assignment of four deploys to the two builds.
