# The starter packed other libraries than its POM listed

Found by a model tester of first use.

**How it showed.** A replaced dependency stayed in the release and shadowed its replacement. Of two dependencies with one artifact ID, one was lost.

**Cause.** The build never emptied `target/classes/lib`, and named libraries by artifact ID alone.

**Fix.** Each build deletes that directory, names libraries `GROUP.ARTIFACT.jar` and recreates the JAR.

**Cost.** Libraries are copied in every build.

**What failed, and what remains.** Projects that were copied from the old starter need the same change. A deploy still reports neither a class in two libraries nor a missing one.

**Test.** `DocumentedCommandsTest.starterProjectIsTestedDeployedChangedAndRolledBack`.
