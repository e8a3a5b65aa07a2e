package io.pinlog.client;

import io.grpc.ClientInterceptor;
import io.grpc.Metadata;
import io.grpc.stub.MetadataUtils;

/** The credential with which a worker proves to its node that the node started it. */
public final class WorkerSecret {
  public static final String ENVIRONMENT_VARIABLE = "PINLOG_WORKER_SECRET";
  public static final Metadata.Key<String> HEADER =
      Metadata.Key.of("pinlog-worker-secret", Metadata.ASCII_STRING_MARSHALLER);

  private WorkerSecret() {}

  public static ClientInterceptor createInterceptor(String secret) {
    Metadata headers = new Metadata();
    headers.put(HEADER, secret);
    return MetadataUtils.newAttachHeadersInterceptor(headers);
  }
}
