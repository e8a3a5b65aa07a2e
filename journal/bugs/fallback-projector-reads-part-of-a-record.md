# A fallback projector skipped the events that only another one read

Found by the projector simulation, in 12 of 104 seeds.

## How it showed

Version 2 ramped, and version 3 was deployed and rolled back. Each had added an event to the projector. Workflows of version 3 then contributed only the event of version 2: a total of 212 instead of 222, with no lag and no error.

## Cause

The first fallback that read any event which the current projector lacks applied the whole record.

## Fix

A later fallback replaces it if it reads the same events of the record and another. If that one is suspended, the record waits. The release that has the record's logic version is not replaced, so that a fix can still drop an event.

## Cost

Every fallback is examined for such a record, and a replacement reads the stream's head.

## Test

`ProjectionExactnessTest.rampingProjectorSkipsNoEventOfAWithdrawnVersion`, and a mutant in `verification/simulator/projector-mutants.txt`
