# The check of dropped fields has no exact rule

Found by model testers of projections.

## How it showed

[The check](dropped-field-check-by-name.md) lets a default pass in four cases, and stops a correct projection in two.

## Cause

Whether a default is wrong depends on what the dropped field means, which no converter states. Take a downcaster from `{cents, x}` to `{cents}`, an upcaster from that to `{cents, currency: "USD"}`, and the event `{cents: 1, x: "EUR"}`. If `x` is the currency of the amount, the row is wrong. If it is the currency in which the customer reads reports, the row is right. Code, converter paths and data are the same, so no rule over them separates the two.

## Fix

Not fixed. Two other rules were examined:

| Rule | Result |
|---|---|
| Stop whenever the projector would upcast the result of a downcaster | Built. The four cases with wrong rows pass, and both correct projections still stop. By construction it also stops every other projection with such a path, even through a downcaster that loses nothing. These ran on 0.2.0 |
| Stop if the result depends on a dropped value | Not built. The upcaster gets only what was kept, so the result never does |

## Cost

None. An upcaster from the original schema version, in the release of the projector, avoids both problems.

## Test

`sources/downcast-*`, `schemas/kept-*`, `schemas/repeated-*`, `standbys/omitted-*` and `standbys/dropped-*` in `verification/known-issues`, which are expected to fail.
