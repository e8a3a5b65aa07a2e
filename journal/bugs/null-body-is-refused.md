# `GET` and `DELETE` refused the body `null`

Found by a model tester of clients and connectors.

## How it showed

A client that serialized its absent body got status 400. Release 0.2.0 accepted it.

## Cause

[The check for ignored fields](http-delete-ignores-body.md) parsed every body as an object.

## Fix

Whitespace, `null`, `""` and `[]` count as no body.

## Cost

None.

## Test

`HttpCallTest.acceptsABodyWithoutFields`. The tester's script passes.
