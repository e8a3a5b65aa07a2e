# The Python client hid the generated gRPC package

Found by a model tester of the clients.

**How it showed.** With the client installed, `import pinlog.v1.services_pb2` failed.

**Cause.** `protoc` generates the namespace package `pinlog`, and Python prefers a regular package of that name.

**Fix.** The client extends its `__path__` with every `pinlog` directory on `sys.path`.

**Limit.** The generated directory must be on `sys.path` before the first import of `pinlog`.

**Test.** `test_generated_grpc_package_can_be_imported`.
