# A stale branch reverted a patched library without a flag

Found by a model tester of rollouts.

**Symptom.** After a patch, a new version with the byte-identical faulty library was accepted if it also added a library, or if only its logic called the faulty one.

**Cause.** The history held one hash of all libraries, so any other change hid the replaced one. Only handlers and projectors were checked against it.

**Fix.** The history also has each library's content hash, by its file name without the version, and a list of the hashes that patches replaced. A JAR is compared with the releases that it succeeds, in the table and in its logic, so a rollback of the patch or an accepted downgrade needs no further flag. `--bind library/FILE.jar=RELEASE` decides.

A patch also left the ramp's release on the original. Pausing with the copy then met the locks of hotfixes. The table now names the copy, and both JARs count as the running ramp.

**Cost.** A deploy that changes its libraries loads the JARs that it succeeds. `--bind all=keep` no longer admits new logic with a replaced library. Replacements by a coordinator of 0.4.0 have only the hash of all libraries.

**Test.** The scenario `replaced-library.txt`, and `PatchPreparationTest#deployOfThePatchedLibraryIsRefused`.
