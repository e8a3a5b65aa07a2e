# Which conditions on replicas and clocks can be removed

Each section tries to remove one condition of the guarantees. A proof gives two runs in which the nodes have equal inputs, and which require different actions.

## A wiped seed founds a second cluster

In run A, a node is installed for the first time. In run B, a member has lost its data and its cluster ID file, and no member reaches it. Its files, options and messages are equal, and it receives `cluster init` in both. A must succeed, so B does.
A token or a flag does not help, because whatever sends `init` in B repeats what it sent in A. Only state that survives can differ, and `--cluster-id-file` can be any such place. [The options](cluster-identity.md) were compared earlier.

## A majority returns to older data

A write is acknowledged once a majority has it, so the minority may lack it. If that majority then returns to copies from before the write, every disk equals that of a run in which the power failed before the write. That run must resume.
To detect the loss, a write would have to wait for a witness outside the majority, which makes the witness a voter whose failure stops writes.

A failed fsync is different. Linux can keep the unwritten pages as clean, but the log's recovery reads with `O_DIRECT`, and a run or a node file whose fsync failed is never published. That left file systems without `O_DIRECT`, on which a segment's pages are now evicted before it is read. No test has a disk that fails in this way.

## Clocks without a majority

Two nodes start, the third is down, and their clocks show T and T + 2 min. In run A the first is right, and in run B the second. A step that stores T starts a timer that fires two minutes early in B. One that stores T + 2 min lets due timers fire early in A.
So a step can be correct or prompt, but not both, and it waits. The same holds for any number of clocks without a majority. The last majority that a node has seen is the only other input. It [decides](bugs/stopped-node-keeps-wrong-clock-vote.md) where it exists, but is kept on the monotonic clock, which a reboot resets.

## A crash while another node is down

Of voters X, Y and Z, X is down, and Y restarts. In run A, Y has crashed. In run B, X and Y acknowledged a write that Z lacks, and Y then returned with a copy of its disk from before it. The disks and messages of Y and Z are equal.
Resuming loses the write in B, with only one damaged disk, which P1 forbids. So A waits too. Z cannot vouch for Y either: it never heard of the write.

That holds even if Z leads, because X and Y may have elected X in a later term, which Y's old disk has forgotten.

One case has more evidence. If only Y's process has crashed, a record in shared memory would survive, and differ between the runs. That was tried in the simulator, and not kept.
Every replica held a [restart token](../docs/internals/replication.md#the-restart-rule) at all times, and the machine's memory kept it with the log's position, until a power failure or the next start.

| Variant | Result |
|---|---|
| The record is exact at the crash | 200 seeds pass. With one node down, a killed follower resumes in 40 of 40 runs, and a killed leader in 20 of 40: not if its witness is the node that is down |
| The record is updated only at each tick, which is unsafe | 200 seeds pass too, so they do not check the one ordering on which safety depends: the record before each acknowledgement |
| An old image of the machine includes the record | 3 of 200 seeds trust a replica that has forgotten acknowledged entries, such as one with index 160 after it acknowledged 167 |

The last row decides. A snapshot of a virtual machine with its memory, or a container's checkpoint, returns the disk and the record together, and they match. The witness cannot object, because it has seen no other incarnation.
A graceful stop is safe from this: its token exists only once its holder has acknowledged its last entry. Today a restart after such a return makes the node untrusted, so the record would exchange an outage for a loss with one damaged node.
The proof above therefore extends to a crash of the process, unless the operator promises never to restore a machine's memory. With that promise, the design would still need a write before each acknowledgement, a leader that changes its witness, and leadership transfers that ignore a standing token.

## The permit of a node that did not answer

The holder must decide whether it started after the grant, without having exchanged a message before it. Only clocks order two such events. Both times were read from single clocks, and are now the cluster's time, so only a majority of wrong clocks misorders events that are more than 2 s apart. The holder waits 5 s to measure its peers. No test has a wrong clock here.
