# An older importer resumed a newer import

Found by a model tester of the operator's tools.

## How it showed

An importer of 0.1.0 resumed an import of 0.2.0, and stored wrong values and duplicates. By reading, one of 0.2.0 would skip the checks of 0.3.0, and at level 1 an importer of 0.1.0 would misread the checkpoint of a recovered change log.

## Cause

The definition's format version stayed 1, although its meaning changed with the feature level. A recovered log's checkpoint holds the number of its pass, which 0.1.0 takes for part of a file offset.

## Fix

From level 2, the stored mapping has an empty `verification` section, which 0.1.0 refuses. From level 3, the next importer raises the definition to format version 2, which 0.2.0 refuses too. At level 1, an edited log is resynchronized instead of read again.

## Cost

Older commands cannot read such an import. An import that 0.2.0 started at level 2 stays open to 0.1.0 until a new importer runs at level 3. At level 1, restoring a line retracts and copies every row.

## Test

`ChangeLogResumeTest#definitionIsUnreadableForImportersBelowTheFeatureLevel` and `#restoredLineLeavesAFileOffsetAsTheCheckpointAtTheFirstLevel`.
