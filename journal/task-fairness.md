# Fair admission of timers, effects and signals

## Problem

Each handler, and each type's timers, had one quota of 2 MiB per partition. Four things could hold it for good:

- 600 workflows that restarted an overdue timer. A stream's thread kept its quota until it had no due timer.
- One effect request of 2.1 MB.
- One workflow with thousands of effects, which also filled the queue for the handler's permits.
- New tasks, against retries, which needed the quota to be half empty. Among retries, a scan always offered the oldest first.

## Options

They were compared by reasoning. Only the last was built.

| Option | Outcome |
|---|---|
| A larger quota | Moves the limit, and the memory with it |
| One fair queue of all due tasks in the worker | Memory follows the backlog. The store is the only queue that has no bound |
| A due index per stream or handler in the store | A change of the stored format and of every step's writes, for a rare case |
| One quota per class of task, and round-robin between the classes | Chosen. A backlog fills only its own class |

The classes are `TaskQueue`'s. Within a class, first attempts are served by due time, which cannot starve a finite task.
Two cases are not finite, and take turns: a stream that keeps starting due timers, and retries.

A round-robin cursor in the scan was the first idea for those timers. A workflow that advances its deadline by 1 ms stays ahead of any cursor, so they leave the scan's path instead.

## Cost

A handler can have about 2,000 admitted tasks in a partition instead of 500. Large tasks share a 16th of the worker's heap.

A full scan still reads every overdue effect's request, so a backlog of large ones slows the discovery of other overdue tasks after a failover. New tasks do not need that scan.
