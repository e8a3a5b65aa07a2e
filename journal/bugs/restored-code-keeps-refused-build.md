# A refusal stays after the live rows' code returns

Found by a model tester of recent fixes. **Open.**

**How it showed.** The rows were exact, but `rebuilding` and the refusal stayed.

**Cause.** The pending build has the deployed version, so it counts as a requested rebuild.

**Why it stays.** No fix was tried.

**Test.** The case `builds/restored-code-keeps-refused-build.py`.
