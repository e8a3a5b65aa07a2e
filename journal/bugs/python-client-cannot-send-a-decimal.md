# The Python client could not send an exact decimal

Found by a model tester.

## How it showed

A `BigDecimal` field refused the string that the documentation advised, and a `Decimal` raised `TypeError`.

## Cause

The client's JSON encoder knew only floats.

## Fix

A `Decimal` is written as a number with all its digits.

## Test

`test_decimal_is_sent_as_an_exact_number`
