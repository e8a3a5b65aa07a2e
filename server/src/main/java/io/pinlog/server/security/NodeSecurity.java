package io.pinlog.server.security;

import com.google.common.base.Throwables;
import com.google.common.collect.Lists;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolConfig.SelectedListenerFailureBehavior;
import io.netty.handler.ssl.ApplicationProtocolConfig.SelectorFailureBehavior;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.client.Credentials;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Collection;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/** The certificates and keys in a node's {@code --security-dir}. */
public final class NodeSecurity {
  static final String CA_FILE = "ca.pem";
  static final String CERTIFICATE_FILE = "node.pem";
  static final String PRIVATE_KEY_FILE = "node.key";
  static final String TOKEN_KEY_FILE = "token.key";
  private static final int DNS_NAME_TYPE = 2;

  private final SslContext serverContext;
  private final Credentials credentials;
  private final TokenKey tokenKey;
  private final List<CertificateExpiry> expiries;

  /** Reads the files. */
  public NodeSecurity(Path directory) {
    File authority = directory.resolve(CA_FILE).toFile();
    File certificate = directory.resolve(CERTIFICATE_FILE).toFile();
    File privateKey = directory.resolve(PRIVATE_KEY_FILE).toFile();
    try {
      serverContext =
          SslContextBuilder.forServer(certificate, privateKey)
              .trustManager(authority)
              .clientAuth(ClientAuth.OPTIONAL)
              .protocols(Credentials.TLS_PROTOCOL)
              // HTTP/2 carries only gRPC, so a client that offers both protocols must get HTTP/1.1.
              .applicationProtocolConfig(
                  new ApplicationProtocolConfig(
                      ApplicationProtocolConfig.Protocol.ALPN,
                      SelectorFailureBehavior.NO_ADVERTISE,
                      SelectedListenerFailureBehavior.ACCEPT,
                      ApplicationProtocolNames.HTTP_1_1,
                      ApplicationProtocolNames.HTTP_2))
              .build();
      credentials =
          Credentials.createForNode(
              SslContextBuilder.forClient()
                  .keyManager(certificate, privateKey)
                  .trustManager(authority));
      tokenKey =
          new TokenKey(
              HexFormat.of().parseHex(Files.readString(directory.resolve(TOKEN_KEY_FILE)).strip()));
      expiries =
          List.of(
              new CertificateExpiry(certificate.toPath()),
              new CertificateExpiry(authority.toPath()));
      expiries.forEach(CertificateExpiry::logIfDue);
    } catch (IOException | IllegalArgumentException e) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "Expected %s, %s, %s and %s in --security-dir %s, as `pinlog security init` writes them to nodes/HOST: %s"
              .formatted(
                  CA_FILE,
                  CERTIFICATE_FILE,
                  PRIVATE_KEY_FILE,
                  TOKEN_KEY_FILE,
                  directory,
                  Throwables.getRootCause(e)),
          e);
    }
  }

  private NodeSecurity(NodeSecurity source, TokenKey tokenKey) {
    serverContext = source.serverContext;
    credentials = source.credentials;
    expiries = source.expiries;
    this.tokenKey = tokenKey;
  }

  /** Returns a copy with a random token key, which therefore accepts only node certificates. */
  public NodeSecurity withoutTokens() {
    byte[] key = new byte[TokenKey.KEY_BYTES];
    new SecureRandom().nextBytes(key);
    return new NodeSecurity(this, new TokenKey(key));
  }

  /** Returns the credentials of a node and its worker; {@code security} is null if not secured. */
  public static Credentials getCredentials(@Nullable NodeSecurity security) {
    return security == null ? Credentials.UNSECURED_NODE : security.credentials;
  }

  /** Returns the TLS session of a connection, or null if it is plaintext. */
  public static @Nullable SSLSession findSession(ChannelPipeline pipeline) {
    SslHandler tls = pipeline.get(SslHandler.class);
    return tls == null ? null : tls.engine().getSession();
  }

  /** Returns whether the client of {@code session} has presented a node certificate. */
  public static boolean isNodeSession(SSLSession session) {
    try {
      Collection<List<?>> names =
          ((X509Certificate) session.getPeerCertificates()[0]).getSubjectAlternativeNames();
      return names != null && names.contains(List.of(DNS_NAME_TYPE, Credentials.NODE_NAME));
    } catch (SSLPeerUnverifiedException | CertificateParsingException e) {
      return false;
    }
  }

  /** Returns when the node's certificate or its authority's expires, whichever is first. */
  public Instant getExpiryTime() {
    return Collections.min(Lists.transform(expiries, CertificateExpiry::getExpiryTime));
  }

  /** Logs, at a limited rate, that a certificate is about to expire or has expired. */
  public void logExpiryIfDue() {
    expiries.forEach(CertificateExpiry::logIfDue);
  }

  public SslContext getServerContext() {
    return serverContext;
  }

  TokenKey getTokenKey() {
    return tokenKey;
  }
}
