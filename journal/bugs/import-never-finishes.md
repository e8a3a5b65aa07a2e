# An import stopped after a notice period, or waited silently

Found by a model tester of imports, and one of first use.

**Symptom.** Once the notice period of another workflow's deletion had ended, every cutover failed. At an incomplete last line,
the importer asked for a marker without limit, and recommended the one without checksums.

**Cause.** The mapping check subscribed from its checkpoint, including the `DELETED` records. Only `import check` looked for an
incomplete line.

**Fix.** The check's cursor skips those records, because no stream of an unfinished import can be deleted. The status reports an
incomplete line, and recommends `import marker-sql`.

**Cost.** None.

**Test.** `ImportRetentionTest.mappingCheckOutlastsTheNoticePeriodOfAnotherStream` and
`ChangeLogResumeTest.incompleteLastLineIsReported`.
