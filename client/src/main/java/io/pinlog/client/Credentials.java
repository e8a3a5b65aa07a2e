package io.pinlog.client;

import com.google.common.base.Throwables;
import io.grpc.Metadata;
import io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.MetadataUtils;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import java.nio.file.Path;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** How a client verifies the nodes of a cluster, and how it authenticates to them. Immutable. */
public final class Credentials {
  /** Plaintext without authentication, for a cluster that is not secured. */
  public static final Credentials NONE = new Credentials(null, null);

  /** Like {@link #NONE}, for nodes and workers, which identify themselves with a header. */
  public static final Credentials UNSECURED_NODE = new Credentials(null, null);

  /**
   * The DNS name in every node certificate. Routing clients verify it instead of an address,
   * because any node of the cluster is an acceptable server.
   */
  public static final String NODE_NAME = "pinlog-node";

  public static final String TLS_PROTOCOL = "TLSv1.3";
  public static final String CA_FILE_VARIABLE = "PINLOG_CA_FILE";
  public static final String TOKEN_VARIABLE = "PINLOG_TOKEN";
  public static final Metadata.Key<String> AUTHORIZATION_HEADER =
      Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER);

  /** In a cluster that is not secured, exempts a connection from the limit on clients. */
  public static final Metadata.Key<String> NODE_HEADER =
      Metadata.Key.of("pinlog-node", Metadata.ASCII_STRING_MARSHALLER);

  private final @Nullable SslContext tls;
  private final @Nullable String token;

  private Credentials(@Nullable SslContext tls, @Nullable String token) {
    this.tls = tls;
    this.token = token;
  }

  /** Trusts the PEM certificates in {@code caFile}. Whitespace around {@code token} is ignored. */
  public static Credentials createForToken(Path caFile, String token) {
    if (!token.strip().matches("[A-Za-z0-9_.-]+")) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "Expected a token as `pinlog token create` prints it, found "
              + (token.isBlank() ? "an empty string" : "other characters"));
    }
    try {
      return new Credentials(
          buildContext(SslContextBuilder.forClient().trustManager(caFile.toFile())), token.strip());
    } catch (IllegalArgumentException | SSLException e) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "Cannot read the CA certificate %s: %s"
              .formatted(caFile, Throwables.getRootCause(e).getMessage()),
          e);
    }
  }

  /** For nodes and workers, which authenticate with the client certificate in {@code tls}. */
  public static Credentials createForNode(SslContextBuilder tls) throws SSLException {
    return new Credentials(buildContext(tls), null);
  }

  /** Starts TLS on a new connection to a node that does not use gRPC. No-op for {@link #NONE}. */
  public void addTlsHandler(Channel channel, int port) {
    if (tls != null) {
      channel.pipeline().addLast(tls.newHandler(channel.alloc(), NODE_NAME, port));
    }
  }

  NettyChannelBuilder configureChannel(NettyChannelBuilder channel) {
    if (equals(UNSECURED_NODE)) {
      addHeader(channel, NODE_HEADER, "true");
    } else if (token != null) {
      addHeader(channel, AUTHORIZATION_HEADER, "Bearer " + token);
    }
    return tls == null
        ? channel.usePlaintext()
        : channel.sslContext(tls).overrideAuthority(NODE_NAME);
  }

  private static void addHeader(
      NettyChannelBuilder channel, Metadata.Key<String> key, String value) {
    Metadata headers = new Metadata();
    headers.put(key, value);
    channel.intercept(MetadataUtils.newAttachHeadersInterceptor(headers));
  }

  private static SslContext buildContext(SslContextBuilder builder) throws SSLException {
    return GrpcSslContexts.configure(builder)
        .protocols(TLS_PROTOCOL)
        .endpointIdentificationAlgorithm("HTTPS")
        .build();
  }
}
