package io.pinlog.worker;

import com.google.protobuf.ByteString;
import io.pinlog.api.RequestExecutor;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * How a worker reaches the cluster.
 *
 * @param executor routes each request to the current leader
 * @param localExecutor sends each request once to the worker's own node
 * @param releaseDownloader returns the JAR with a given SHA-256
 */
public record ClusterAccess(
    RequestExecutor executor,
    RequestExecutor localExecutor,
    Function<ByteString, CompletableFuture<byte[]>> releaseDownloader) {}
