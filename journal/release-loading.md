# Loading releases

## Files in memory

A worker holds about 1,040 releases, and their classes load lazily, possibly months into a run. With open `ZipFile`s, each
nested library needs a temporary file and a descriptor, and closing an idle release while a step still runs turns into a
`NoClassDefFoundError` that parks a healthy stream. Holding the files on the heap removes both problems: a release
is unloaded by the garbage collector, and needs no reference counting. The cost is heap for large dependencies, so nested
libraries are shared between releases by SHA-256. Their classes are not shared, since static state must stay separate.

The files were first held inflated, under a limit of 512 MiB that a 1 GiB worker could not have loaded. They now stay as the
JAR compressed them, and the limit is 128 MiB, since loading briefly needs three copies. A memory-mapped temporary file
would lift the limit, but a full disk would then stop a worker from loading any release.

The cache is limited to a third of the heap. Eviction alone frees nothing, because cached stream states reference their
release, and the next step would load a second copy. So eviction also drops those states, and an evicted release that is
still reachable is reused. A shared library is charged to the release that loaded it first. Charging every release would
make 1,040 releases with one 3 MB library weigh 3 GB; the price is that a library is uncounted once that release is gone.

## Stopping an infinite loop

`Thread.stop` is gone, and restarting the worker for one bad signal would stall every other stream. The class loader
inserts an interrupt check at method entries and backward jumps. Two cases must not throw: effect handlers, whose libraries
run cleanup code with the interrupt flag set, and static initializers, whose failure would disable the class for all
streams. A thread-local flag would cost something on every step, and steps run on short-lived virtual threads. So the check
walks the stack instead, only after it has seen the flag.

A loop inside the JDK, such as a backtracking regular expression, is not instrumented and cannot be stopped this way.

## Digest encoding

Protobuf serialization is not canonical across versions, so the digest has its own length-prefixed encoding. It includes the
recorded time, the pin and the task ID, because they are inputs of the step. It leaves out the state, which is what lets
a takeover change the state's layout. The first version kept its hasher in a `ThreadLocal`, which is useless on
virtual threads that run one step each.

`java.util.Random` and `SplittableRandom` would tie old histories to JDK internals for bounded values. SHA-256 in counter
mode takes a few lines to specify, and the test vectors come from a separate Python implementation of that specification.
