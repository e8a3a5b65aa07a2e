package io.pinlog.worker.handler;

/** A worker's executors by name. Thread-safe, and no method blocks. */
public interface HandlerExecutors extends AutoCloseable {
  HandlerExecutor getExecutor(String name);

  @Override
  default void close() {}
}
