# One route for each schema

## Problem

Release 0.3.0 searched all converters of all supplying releases, and chose among the routes by running them and comparing values.
A downcaster that drops `currency`, followed by an upcaster that adds `"USD"`, gave projectors wrong rows in four cases, and the check of
values stopped two correct projections. [No rule over values is exact](bugs/dropped-field-check-has-no-exact-rule.md).
The deploy check had a second search, which could disagree with the first.

## Options

| Option | Result |
|---|---|
| Ban downcasters for projectors | Rejected: an older projector would stop whenever producers adopt a new schema |
| Ban an upcast after a downcast for projectors only | Rejected: a logic's own upcaster invents the same default, and stores its decisions |
| Ban it for every receiver | Chosen. It also refuses harmless routes, which need one more upcaster |

`ConversionRoutes` selects each step from manifests, for both the deploy check and the conversion. It replaces `Downcast`, `LosslessDowncasts`,
`UpcasterChain` and two searches.

## What the ban needed

- **Batches.** An old logic splits `Batch` 1 with its own upcaster, so `Batch` 2 may no longer be downcast to it. The remaining route
  splits `Batch` 2 and downcasts each event, but a record had one delivered payload. [An earlier entry](bugs/supplied-upcaster-refuses-batches.md)
  held that several need a new engine version. That was wrong: the engine belongs to Pinlog, not to the release, and one payload of a reserved type
  can hold the list. The digest's encoding is unchanged. Each element's data is a string, because parsing it would turn `-0.0` into `0.0`.
- **Level 3.** A worker of 0.3.0 cannot replay such a record, and no deploy can add a route during an upgrade. So a generation without a
  binding table stores no batch.
- **Shadows.** A takeover that reads `Fee` 2 upcasts the `Fee` 1 that is downcast for its shadow. That was first allowed, like any upcast at level 3, because it must decide as the
  shadow does. But its state then held `"USD"` for a payment in euros. Refusing every such signal would stop the new schema until `finalize`, even for a lossless pair of converters.
  Now admission prefers a route that no reader upcasts. Otherwise it compares what each reader gets with the result of that reader's own route, and refuses a difference.
  This rule is exact, because it has a reference: values can refuse an input, but select no route.
- **Partly applied batches.** The applied events of a converted batch may already contain defaults, so a consumer splits the original again, or stops.

## What is given up

- An intermediate event that is invalid as JSON used to take its next step in its own release. That route depended on a value, and skipped fixes. It now fails if the next step is in another release.
- A bound upcaster followed by a downcaster runs even if an older release had a direct upcaster. A signal in the intermediate schema always took that route.

## Test

`ConverterGraphTest` runs real converters through all 65,536 graphs over four schemas, for each of ten receivers, against a search of every route.
`ConversionTest` has the batches, the shadow and the records of level 3.
