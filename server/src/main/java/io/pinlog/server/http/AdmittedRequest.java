package io.pinlog.server.http;

import io.netty.handler.codec.http.HttpRequest;
import io.pinlog.server.forward.Forwarder;
import io.pinlog.server.forward.ReleaseUpload;
import io.pinlog.server.limits.RequestScope;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A request whose headers {@link RequestGuard} has accepted.
 *
 * @param forwarder has the rights of the caller
 * @param upload receives the body if that is a JAR
 * @param confirmation must succeed before the request executes
 */
record AdmittedRequest(
    HttpRequest head,
    Forwarder forwarder,
    @Nullable ReleaseUpload upload,
    CompletableFuture<?> confirmation,
    RequestScope scope) {
  /** Does not block. */
  void closeUpload() {
    if (upload != null) {
      Thread.startVirtualThread(upload::close);
    }
  }
}
