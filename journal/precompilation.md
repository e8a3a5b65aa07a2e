# Compiling before the backlog arrives

After a power failure of five nodes on 8 cores, writes waited up to 14 s after the cluster was `healthy`.
[Earlier work](cold-starts.md) saw that compilers used 40% of the CPU time, and tried to restrain them.

## The cause was too little compilation

A profile that tells interpreted frames from compiled ones showed the opposite. For 12 s after the start, **85% of the time in Java code was in the interpreter**.
A process needs about 6,000 methods compiled, which takes C1 1.5 s. But C1 is one thread among a dozen that interpret, so it got 0.1 cores.
Up to 30% of that went to `select_task`, which scans the whole queue for each method.

`Precompiler` now has C1 compile the cache's trained methods before anything else runs.
