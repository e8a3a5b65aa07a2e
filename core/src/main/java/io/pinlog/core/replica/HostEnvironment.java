package io.pinlog.core.replica;

import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/**
 * Everything through which a {@code ReplicaHost} reaches the outside.
 *
 * @param eventLoop the single thread that calls the host; accepts tasks from any thread and never
 *     runs them inline
 * @param clockMs a monotonic clock, used only for timeouts
 * @param random the source of nonces; must not repeat its sequence after a restart
 * @param fatalErrorHandler must stop the node; called once, after a failed fsync, a state machine
 *     exception or a violated invariant
 */
public record HostEnvironment(
    WriteAheadLog log,
    Transport transport,
    Executor eventLoop,
    LongSupplier clockMs,
    RandomGenerator random,
    Consumer<Throwable> fatalErrorHandler) {}
