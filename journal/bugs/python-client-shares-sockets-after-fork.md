# After `fork()`, the Python client returned another process's response

Found by a model tester.

## How it showed

Four forked children queried one workflow each. 756 of 1,200 answers were another workflow.

## Cause

The children inherited the idle socket, and HTTP/1.1 matches responses only by their order. A followed stream shared its socket in the same way.

## Fix

Each idle connection carries the ID of its process, and only that process reuses it. A followed stream reconnects after its last record in a child.

## Cost

One `getpid` for each request and each line of a stream.

## Test

`test_forked_process_has_connections_of_its_own`
