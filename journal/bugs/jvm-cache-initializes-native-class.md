# A node with a JVM cache exited at every start

Found by a model that ran the reproductions of disk faults on an optimized installation. No release has it.

**Symptom.** `UnsatisfiedLinkError` in `OperatingSystemImpl.initialize0`, from `Precompiler`, in every node and worker.

**Cause.** The connection limit reads the count of file descriptors, so the training compiled a method of `OperatingSystemImpl` and listed that class. Its native library is loaded by a class that was not listed.

**Fix.** The list omits the JDK's modules other than `java.base`.

**Cost.** Their methods are compiled when they are used. It was not measured.

**Test.** `PrecompilerTest`.
