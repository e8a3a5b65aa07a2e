# A one-core node counted part of its CPU time twice

Found by a model tester.

## How it showed

Its heartbeats reported 11 to 27% too much CPU use, which pacing, shedding and the replay throttle read.

## Cause

`CpuSampler` added the store's whole user time to make up for the kernel's nice column, although the event loops keep their priority.

## Fix

It subtracts the user time of the threads without a lowered priority.

## Cost

On one core, a sample lists the threads and reads those few, twice a second.

## Test

`CpuSamplerTest`.
