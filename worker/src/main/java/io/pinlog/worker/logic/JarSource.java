package io.pinlog.worker.logic;

import com.google.protobuf.ByteString;
import java.util.concurrent.CompletableFuture;

/** Supplies release JARs by their SHA-256. */
@FunctionalInterface
public interface JarSource {
  CompletableFuture<byte[]> downloadJar(ByteString release);

  /** Returns the JAR's size in bytes, or 0 if its download needs no share of the heap. */
  default CompletableFuture<Long> fetchSize(ByteString release) {
    return CompletableFuture.completedFuture(0L);
  }
}
