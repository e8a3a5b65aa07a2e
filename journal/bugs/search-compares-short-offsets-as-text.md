# A search compared `+09` as text, and took a long value for none

Found by a model tester.

## How it showed

Times with the offset `+09` or `+0900`, as PostgreSQL and `%z` write them, gave wrong matches without an error. A string above 1,024 bytes matched only `IS NULL`.

## Cause

`ISO_DATE_TIME` needs `+HH:MM`, and a string that it refused was text.

## Fix

At feature level 5, a short offset is expanded, and a long string keeps 1,025 bytes, one more than any literal, so every comparison is exact. The level is part of each version's fingerprint, which makes an index compute its rows again.
A client does not know the level, so it sends the ranges of both encodings.

A model tester found two faults in the first fix. It refused such a literal at level 4, where 0.4.0 answers. And an idle partition never applied an entry of level 5, so its rows stayed; the indexer now names the level.

## Cost

One scan of every index after `finalize-upgrade`, during which a consistent search waits.

## Test

`SearchExpressionsTest`, `IndexBatchesTest`.
