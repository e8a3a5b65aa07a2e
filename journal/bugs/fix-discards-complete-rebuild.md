# A deploy discards the only JDBC rebuild that can finish

Found by a model tester of recent fixes. **Open.**

**How it showed.** A partition that had caught up allowed a deletion. A new projector, or only a new library, then restarted the rebuild, which was refused. The faulty rows stayed, with an `error`.

**Cause.** The restart for changed code does not check that its replacement can finish. The bug came with that restart.

**Why it stays.** Without the restart, a rollback silently makes a faulty projector's rows live, which is worse. The partition that restarts the build does not know of deletions in the others. No fix was tried.

**Test.** The case `builds/fix-discards-complete-rebuild.py`.
