package io.pinlog.worker;

import io.pinlog.api.RequestExecutor;
import io.pinlog.worker.logic.JarSource;
import java.nio.ByteBuffer;
import java.util.function.Consumer;

/**
 * How a worker reaches the cluster.
 *
 * @param executor routes each request to the current leader
 * @param linkSender sends a copy of a batch to the worker's own store
 * @param releaseDownloader returns the JAR with a given SHA-256
 */
public record ClusterAccess(
    RequestExecutor executor, Consumer<ByteBuffer> linkSender, JarSource releaseDownloader) {}
