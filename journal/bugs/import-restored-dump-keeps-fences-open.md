# `import start` left the fences of a restored dump open

Found by a model tester of imports.

**How it showed.** A dump from before the cutover was restored at a new URL after the completion. `import start` failed with "Table claims was replaced", and 256 fences stayed open.
`import resync` closed them, and then failed in the same way, without comparing the rows or storing the URL.

**Cause.** A new URL and the verification both required the original OIDs. The verification also compared only the changes in the source's snapshot, and a new server has other transaction IDs.

**Fix.** After the completion, the comment of the import's schema identifies its source at a new URL. The verification then finds the tables by name if they have the same columns, and compares all imported changes.

**Cost.** `import verify` of a completed import compares a replaced or rewritten table instead of refusing it. It also lists a stream whose changes the restored source lacks;
earlier, that depended on how many transactions the source had run since.

**Test.** `PostgresDurabilityTest#completedImportFencesAndComparesADumpOnAnotherServer`, which failed for both commands before the fix.
