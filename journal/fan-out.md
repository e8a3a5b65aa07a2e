# Requests to every partition

## Problem

Found by reading the code with 1,000 nodes and 4,096 partitions in mind. The sizes are arithmetic.

| Operation | Cost before |
|---|---|
| Replicating a JAR | One node served 1,000 copies, and each fetch first asked 7 random nodes: 7,000 connections |
| Polling a rollout | 1,000 connections from one worker. With 1,040 versions, a handoff request has about 45 KB: 180 MB a poll |
| Version counts | 4,096 partition states, each with its deployments, in one heap |
| Switching a projection's version | Every partition polled every other each second: 16M requests |
| Token revocations | Every node polled the metadata leader each second |

## Options

| Option | Verdict |
|---|---|
| Gossip along replication links | Their graph is close to a ring, so its diameter grows with the cluster, and results need a way back. |
| A tree of node addresses | Needs its own detection and replacement of a paused relay. |
| A tree of groups | Chosen. A part goes to any replica of its first group, so the client's routing already replaces a failed relay, and callers still get one result for each partition. |

The request is a template and a short variant for each target, so a deployment travels once per link. Relays
sum version counts, and fetch a JAR before they pass its request on. A degree of 64 would save one level, but
a relay would then serve 64 copies of a JAR.

For a projection, the first partition polls all, and each other one follows one parent. Revocation polls are
limited to 100 a second in total, so a revocation takes 10 s on 1,000 nodes.

## Result

63 node processes with in-process workers and 256 partitions, on 14 shared and busy cores, in one run: a first
deploy took 4.8 s and a takeover 4.5 s, including the start of the command, and every node had both JARs.
Afterwards the median node had 46 sockets and the busiest 114. This size is too small to show that the count
stops growing, and the earlier code was not measured.

## Limits

- If every replica of a part's first group is down, the whole part waits. No rollout could finish then anyway.
- Reads of projection rows are not relayed, because their pages could exceed the message limit.
