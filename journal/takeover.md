# Coordinating a takeover

## Problem

A takeover replays up to 2M streams, which takes longer than a client, a coordinator or a partition leader can be assumed to live. It must not delay live steps, and a refusal must change nothing.

## Decisions

**The stored state names the next job.** `RolloutJobs.findNextJob` is a pure function of one metadata entry, and each outcome is applied by compare-and-set. There is no coordinator lease, because a stale coordinator can only replay or install a deployment that is already committed. Driving the rollout from the CLI was rejected: an interrupted command would leave partitions on two generations, and automatic rollback would need a second implementation.

**Checkpoints travel with the poll.** Storing per-partition cursors in the metadata group would make its write load grow with the partition count. The poller holds them instead, and a new partition leader resumes from the one in the next poll. A new coordinator attaches to running jobs by their deterministic IDs. Only a partition that loses its leader together with the coordinator starts again, and preparation then resumes each stream from the snapshot that it already wrote.

**Refusals are stored too.** The first design recorded only rollouts that started. But a paused node can hold a copy of a request that another node has since refused or found to be a no-op, and execute it after the operator has rolled back. Every outcome is now written under its request ID.

**The previous takeover is finalized in the same generation as the next one.** Finalizing first is simpler, but a refused deploy would then end the shadow, and turn the next rollback from one handoff into a full takeover. Preparation runs before that verification, because it is the more likely one to fail.

**Preparation is metered by scheduler delay.** A fixed rate is wrong on either 1 core or 32. Steps and replays share the virtual thread scheduler, so the time that a replay task waits to start is also what steps wait. Concurrency halves when its mean exceeds 2 ms, and otherwise grows by one per 10 ms, up to 64. This sees the worker's CPU, not the store's disk. Its effect on step latency has not been measured in isolation. `DeployOptions.skip_preparation` and `skip_shadow` exist to measure those two phases; those figures are also outstanding.

## What the simulation found

`RolloutSimulationTest` interleaves requests and job outcomes for 200 seeds of 200 steps. Seed 20 failed on its first run: `rollback --to --park` can take over and suspend one version at once, and the commit looked for shadows only among served versions. The takeover was then never finalized or reverted automatically. None of the 11 scripted scenarios covered it.
