package io.pinlog.server.grpc;

import static java.util.Objects.requireNonNull;

import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.ServerStreamTracer;

/**
 * Reports the progress of a message that arrives slowly. A client's ping is queued behind that
 * message, so only the node can tell it that the connection works. Runs on the call's event loop.
 */
public final class UploadTracer extends ServerStreamTracer {
  public static final Factory FACTORY =
      new Factory() {
        @Override
        public ServerStreamTracer newServerStreamTracer(String methodName, Metadata headers) {
          return new UploadTracer();
        }
      };

  private static final Context.Key<UploadTracer> CURRENT = Context.key("pinlog-upload-tracer");
  private static final long REPORT_INTERVAL_NANOS = 100_000_000;

  private Runnable listener = () -> {};
  private long intervalStartNanos;

  private UploadTracer() {}

  /** Sets the listener of the call for which gRPC has invoked the current thread. */
  static void setProgressListener(Runnable listener) {
    requireNonNull(CURRENT.get()).listener = listener;
  }

  @Override
  public Context filterContext(Context context) {
    return context.withValue(CURRENT, this);
  }

  @Override
  public void inboundMessage(int sequenceNumber) {
    intervalStartNanos = System.nanoTime();
  }

  @Override
  public void inboundWireSize(long byteCount) {
    long nowNanos = System.nanoTime();
    if (nowNanos - intervalStartNanos >= REPORT_INTERVAL_NANOS) {
      intervalStartNanos = nowNanos;
      listener.run();
    }
  }
}
