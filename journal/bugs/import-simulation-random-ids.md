# The import simulation was not deterministic

Found by its own test, `seedDeterminesTheWholeRun`, which failed now and then.

## How it showed

Two runs of one seed diverged after several simulated seconds. A trace of every scheduled task showed the first difference of four seeds, each time inside a store process.

## Cause

The clients draw the request IDs of metadata commands and handoffs from the JVM's random source. The IDs are stored, and the simulated disk faults depend on the stored bytes.

## Fix

The simulated process numbers both kinds of request. Numbering only the metadata commands still left seeds 10, 70 and 119 divergent; with both, 300 seeds agree. The order in which an executor interrupts its threads was a wrong guess.

## Cost

None. The product is unchanged.

## Test

`ImportSimulationTest#seedDeterminesTheWholeRun`. The trace now has a checksum of each request, so a random value fails it in every run.
