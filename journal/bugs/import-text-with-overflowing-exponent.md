# A text value stopped the import of a MySQL change log

Found by a model tester of connectors, by reading.

**How it showed.** With the text `[1e99999999999]` in a row, every start of the importer threw `NumberFormatException`.

**Cause.** A fingerprint parses text that resembles JSON, and Jackson reports that exponent with an unchecked exception.

**Fix.** Such a value is compared as text, like any other that is not JSON.

**Cost.** None.

**Test.** `FenceMarkerTest#binlogTextMayResembleJsonWithAnOverflowingExponent`.
