# A delayed attempt was stored after its retry had been rejected

Found by a model tester of leads from reading the code.

## How it showed

A withdrawal timed out on a paused node. Another node rejected its retry for lack of funds. After a deposit the paused node continued, and the withdrawal was stored.

## Cause

A refusal is not stored, and a request that waited in a socket looked like a new one.

## Fix

A leader remembers when it last refused each request, and drops an attempt that may be older. The age is the time that the sender has retried, plus any recent pause of the forwarding node or the leader. This covers signals, repairs, appends, handoffs, deletions, `fail-delivery` and rollouts.

## Cost

A thread that wakes every 250 ms, and up to 65,536 hashes. A refused request that is sent again within 2 s of a pause can get `UNAVAILABLE`. Throughput was not measured.

## What failed

Storing refusals would end the guarantee that a rejected ID can succeed later. Failing every request after a pause would fail unrelated ones. Returning the remembered refusal is wrong if another leader has since accepted the ID.

Left for a [second fix](delayed-attempt-outlives-refusal.md): a delay in the network, a pause below 1 s, an attempt that the leader had already admitted, and a change of leader between the refusal and the attempt. The first cannot be told from a new request unless the caller sends a time.

## Test

`RefusalFenceTest` and `PauseDetectorTest`
