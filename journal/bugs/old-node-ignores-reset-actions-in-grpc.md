# A node of 0.3.0 ignores a reset's `run` and `skip` in gRPC

**Found by** reading. **No fix exists** for a caller that uses generated stubs.

Such a caller sends `ResetWorkflow` to a node of its choice. If that node and the partition's leader both run 0.3.0, no code of a later release sees the request, and protobuf makes both ignore the unknown fields.
Only the caller can avoid that, by a method or a field that 0.3.0 refuses. The Java client and the command line do so (`reset_with_actions`). A new gRPC method would protect only programs that are rewritten to call it,
which can as well wait for `finalize-upgrade`.
