package io.pinlog.worker;

import com.google.protobuf.ByteString;
import io.pinlog.api.RequestExecutor;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * How a worker reaches the cluster.
 *
 * @param executor routes each request to the current leader
 * @param linkSender sends a copy of a batch to the worker's own store
 * @param releaseDownloader returns the JAR with a given SHA-256
 */
public record ClusterAccess(
    RequestExecutor executor,
    Consumer<ByteBuffer> linkSender,
    Function<ByteString, CompletableFuture<byte[]>> releaseDownloader) {}
