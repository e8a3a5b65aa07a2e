# Paging through rows repeated a page

Found by a model tester of projections.

## How it showed

With an `after` key in unencoded UTF-8, or with an unencoded `+`, the same page returned for ever.

## Cause

Unencoded bytes of a query were read as Latin-1, and invalid UTF-8 was replaced. A `+` in a value without a slash is a space.

## Fix

Query values are decoded and validated as UTF-8, like a path.

From feature level 3, `next` encodes a key with a plus sign in Base64, which every client passes unchanged. Below it, a node of 0.2.0 could read that as a key, so the bug remains.

Reading `+` literally was rejected. A form encoder sends the key `New York` as `New+York`. Read literally, that sorts after `New Zealand`, so such clients would silently skip rows. Refusing it would break them too, and looking up both keys depends on rows that can change between pages.

## Cost

A query value that is not UTF-8 is refused.

## Test

`HttpCallTest`, `ProjectionExactnessTest.httpPagingReturnsEachRowOnceWithAndWithoutEncoding`
