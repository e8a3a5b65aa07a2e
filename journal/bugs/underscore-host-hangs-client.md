# A host name with an underscore hung the client

Found by a model tester of external interfaces.

**Symptom.** `cluster status --address db_1:PORT` never ended.

**Cause.** gRPC refused the name with an exception on the event loop, so no call completed.

**Fix.** `HostResolverProvider` resolves the names that gRPC refuses.

**Cost.** The first such name adds a scheme to gRPC's default resolver registry.

**Test.** `PinlogClientTest.buildsChannelForHostWithUnderscore`.
