package io.pinlog.objectstore;

import com.github.davidmoten.aws.lw.client.HttpClient;
import com.github.davidmoten.aws.lw.client.ResponseInputStream;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.SocketTimeoutException;
import java.net.URL;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Limits the duration of a request with a body, because {@code HttpURLConnection} has no write
 * timeout. The limit is {@code baseTimeoutMs}, plus the body's time at {@code minBytesPerSecond}.
 */
record UploadTimeout(long baseTimeoutMs, long minBytesPerSecond) implements HttpClient {
  @Override
  public ResponseInputStream request(
      URL url,
      String method,
      Map<String, String> headers,
      byte @Nullable [] body,
      int connectTimeoutMs,
      int readTimeoutMs)
      throws IOException {
    HttpClient client = HttpClient.defaultClient();
    if (body == null) {
      return client.request(url, method, headers, body, connectTimeoutMs, readTimeoutMs);
    }
    long timeoutMs = baseTimeoutMs + 1000L * body.length / minBytesPerSecond;
    FutureTask<ResponseInputStream> upload =
        new FutureTask<>(
            () -> client.request(url, method, headers, body, connectTimeoutMs, readTimeoutMs));
    Thread.ofVirtual().name("s3-upload").start(upload);
    try {
      return upload.get(timeoutMs, TimeUnit.MILLISECONDS);
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e);
    } catch (TimeoutException e) {
      throw new SocketTimeoutException(
          "expected an upload of %d bytes to end within %d ms".formatted(body.length, timeoutMs));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("Interrupted during an upload");
    } finally {
      // The interrupt of a virtual thread closes the socket on which it blocks.
      upload.cancel(/* mayInterruptIfRunning= */ true);
    }
  }
}
