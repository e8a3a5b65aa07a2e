# Confined compiler threads stopped new nodes for seconds

Found by a model tester.

## How it showed

Five nodes of one machine restarted, and then got 1,000 signals/s. Steps waited 2.6 to 5.4 s, with up to 46 elections. With the affinity undone from outside, they waited 0.35 to 0.8 s.

## Cause

For 10 s after precompilation, every JVM confined its C2 threads to the machine's last core. A safepoint waits for a compiler thread that is inside the VM, and that thread waited for the core behind up to 100 others.

## Fix

The confinement is deleted.

## Cost

[Its gain](../precompilation.md) was measured on eight cores with a backlog after a power failure: 1.2 to 2.5 s against 2.5 to 3.0 s. That comparison has not been repeated.

## Test

`JvmCacheTest`
