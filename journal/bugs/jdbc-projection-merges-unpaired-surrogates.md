# A JDBC projection merged keys with unpaired surrogates

Found by a model tester of projections.

## How it showed

The keys `a\ud83d`, `a\ud840` and `a?` gave one row, with no `error`.

## Cause

UTF-8 encoding substitutes `?`.

## Fix

`addStatement` refuses such a statement or parameter, so `error` names the stream, the position and the projector's line.

## Cost

A projection that stored such text in a column other than a key also stops, until its projector replaces the surrogate.

## Test

`SqlStatementTest`
