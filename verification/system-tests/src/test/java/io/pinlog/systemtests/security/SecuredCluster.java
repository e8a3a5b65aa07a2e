package io.pinlog.systemtests.security;

import static io.pinlog.client.Futures.await;

import io.grpc.Grpc;
import io.grpc.ManagedChannel;
import io.grpc.TlsChannelCredentials;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.TokenRole;
import io.pinlog.client.Credentials;
import io.pinlog.client.DeployClient;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.TokenClient;
import io.pinlog.local.cluster.CliProcess;
import io.pinlog.local.cluster.Examples;
import io.pinlog.local.cluster.LocalClusterOptions;
import io.pinlog.local.cluster.LocalNode;
import io.pinlog.server.security.CertificateAuthority;
import io.pinlog.server.security.NodeSecurity;
import io.pinlog.systemtests.ClusterExtension;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The certificates of a test's cluster, and clients of each protocol that trust them. */
public final class SecuredCluster {
  static final Duration TIMEOUT = Duration.ofMinutes(3);

  /** The test must register this. */
  public final ClusterExtension extension;

  final CertificateAuthority authority;
  public final String adminToken;
  private final Path nodeDirectory;
  private final HttpClient http;

  public SecuredCluster(Consumer<LocalClusterOptions> configurer) {
    try {
      authority =
          new CertificateAuthority(
              Files.createTempDirectory(Path.of("target").toAbsolutePath(), "security"));
      authority.createAuthority();
      nodeDirectory = authority.issueNodeCertificate(List.of("localhost"));
      adminToken = Files.readString(authority.getAdminTokenFile()).strip();
      extension = createExtension(configurer);
      var tls =
          (JdkSslContext)
              SslContextBuilder.forClient().trustManager(authority.getCaFile().toFile()).build();
      http =
          HttpClient.newBuilder()
              .proxy(HttpClient.Builder.NO_PROXY)
              .sslContext(tls.context())
              .build();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static SecuredCluster createSingleNode() {
    return new SecuredCluster(options -> options.setNodeCount(1).setPartitionCount(1));
  }

  /** Returns a cluster with this one's security directory. The test must register it. */
  ClusterExtension createExtension(Consumer<LocalClusterOptions> configurer) {
    return new ClusterExtension(
        options ->
            configurer.accept(options.setSecurity(nodeDirectory, createCredentials(adminToken))));
  }

  /** Returns the name of the error code with which {@code future} fails, or OK. */
  static String getOutcome(CompletableFuture<?> future) {
    return future
        .handle((_, error) -> error == null ? "OK" : PinlogException.from(error).getCode().name())
        .join();
  }

  String getAddress() {
    return extension.getCluster().getNode(0).getAddress();
  }

  public String createToken(String name, TokenRole role, String... applications) {
    return await(
        new TokenClient(extension.getClient()).createToken(name, role, List.of(applications)));
  }

  public void deployExample(String name) {
    await(new DeployClient(extension.getClient()).deployRelease(Examples.getReleaseJar(name)));
  }

  PinlogClient connectClient(String token) {
    return PinlogClient.newBuilder(extension.getCluster().getAddresses())
        .setCredentials(createCredentials(token))
        .build();
  }

  /** Connects with the nodes' certificate, which permits every operation. */
  public PinlogClient connectAsNode() {
    return PinlogClient.newBuilder(extension.getCluster().getAddresses())
        .setCredentials(NodeSecurity.getCredentials(new NodeSecurity(nodeDirectory)))
        .build();
  }

  public String scrapeMetrics(LocalNode node) throws IOException, InterruptedException {
    return sendToNode(
            node.getAddress(), adminToken, "GET", "/metrics", BodyPublishers.noBody(), Map.of())
        .body();
  }

  /** Opens a TLS channel that has no credentials of its own. */
  ManagedChannel openChannel() throws IOException {
    return Grpc.newChannelBuilder(
            getAddress(),
            TlsChannelCredentials.newBuilder().trustManager(authority.getCaFile().toFile()).build())
        .proxyDetector(_ -> null)
        .build();
  }

  public Map<String, String> createEnvironment(String token) {
    return Map.of(
        "PINLOG_ADDRESS",
        extension.getCluster().getAddresses(),
        Credentials.CA_FILE_VARIABLE,
        authority.getCaFile().toString(),
        Credentials.TOKEN_VARIABLE,
        token);
  }

  CliProcess startCommand(String token, String... arguments) {
    return extension.startCommand(createEnvironment(token), arguments);
  }

  public CliProcess.Result runCommand(String token, String... arguments) {
    return startCommand(token, arguments).awaitResult(TIMEOUT);
  }

  HttpResponse<String> sendGet(String token, String path) throws IOException, InterruptedException {
    return sendRequest(token, "GET", path, BodyPublishers.noBody());
  }

  /** An empty {@code token} sends no Authorization header, and one with a space is the header. */
  HttpResponse<String> sendRequest(String token, String method, String path, BodyPublisher body)
      throws IOException, InterruptedException {
    return sendRequest(token, method, path, body, Map.of());
  }

  HttpResponse<String> sendRequest(
      String token, String method, String path, BodyPublisher body, Map<String, String> headers)
      throws IOException, InterruptedException {
    return sendToNode(getAddress(), token, method, path, body, headers);
  }

  private HttpResponse<String> sendToNode(
      String address,
      String token,
      String method,
      String path,
      BodyPublisher body,
      Map<String, String> headers)
      throws IOException, InterruptedException {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create("https://" + address + path))
            .method(method, body)
            .timeout(TIMEOUT);
    headers.forEach(request::header);
    if (!token.isEmpty()) {
      request.header("Authorization", token.contains(" ") ? token : "Bearer " + token);
    }
    return http.send(request.build(), BodyHandlers.ofString());
  }

  private Credentials createCredentials(String token) {
    return Credentials.createForToken(authority.getCaFile(), token);
  }
}
