package io.pinlog.server.http;

import io.netty.handler.codec.http.HttpRequest;
import io.pinlog.server.forward.Forwarder;
import io.pinlog.server.forward.ReleaseUpload;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A request whose headers {@link RequestGuard} has accepted.
 *
 * @param forwarder has the rights of the caller
 * @param upload receives the body if that is a JAR
 * @param confirmation must succeed before the request executes
 * @param isAbandoned whether the client has closed its connection
 */
record AdmittedRequest(
    HttpRequest head,
    Forwarder forwarder,
    @Nullable ReleaseUpload upload,
    CompletableFuture<?> confirmation,
    BooleanSupplier isAbandoned) {
  /** Does not block. */
  void closeUpload() {
    if (upload != null) {
      Thread.startVirtualThread(upload::close);
    }
  }
}
