package io.pinlog.systemtests;

import com.github.davidmoten.aws.lw.client.Client;
import com.github.davidmoten.aws.lw.client.HttpMethod;
import io.pinlog.local.cluster.FreePorts;
import io.pinlog.local.cluster.LocalClusterOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.awaitility.Awaitility;

/** An S3-compatible server on a loopback port, with one bucket. */
public final class LocalMinio implements AutoCloseable {
  public static final String BUCKET = "histories";
  private static final String USER = "test-user";
  private static final String PASSWORD = "test-password";

  private final String address = "127.0.0.1:" + FreePorts.reservePort();
  private final Client client =
      Client.s3()
          .region("us-east-1")
          .accessKey(USER)
          .secretKey(PASSWORD)
          .baseUrlFactory((_, _) -> "http://" + address)
          .retryMaxAttempts(1)
          .build();
  private Process process;

  public static boolean isInstalled() {
    return Programs.isInstalled("minio");
  }

  public void configureNodes(LocalClusterOptions options) {
    getVariables().forEach(options::putEnvironmentVariable);
  }

  public Map<String, String> getVariables() {
    return Map.of(
        "PINLOG_S3_ENDPOINT",
        "http://" + address,
        "PINLOG_S3_ACCESS_KEY_ID",
        USER,
        "PINLOG_S3_SECRET_ACCESS_KEY",
        PASSWORD);
  }

  public void startServer(Path directory) throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder(
                "minio",
                "server",
                "--quiet",
                "--address",
                address,
                directory.resolve("data").toString())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("minio.log").toFile());
    builder
        .environment()
        .putAll(
            Map.of(
                "HOME",
                directory.toString(),
                "MINIO_ROOT_USER",
                USER,
                "MINIO_ROOT_PASSWORD",
                PASSWORD,
                "MINIO_UPDATE",
                "off",
                "MINIO_BROWSER",
                "off"));
    process = builder.start();
    Awaitility.await()
        .atMost(Duration.ofMinutes(1))
        .ignoreExceptions()
        .until(() -> client.path(BUCKET).method(HttpMethod.PUT).response().isOk());
  }

  public void enableVersioning() {
    client
        .path(BUCKET)
        .query("versioning", "")
        .method(HttpMethod.PUT)
        .requestBody("<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
        .execute();
  }

  /** Returns the key of every version of every object. */
  public List<String> listKeys() {
    return client
        .path(BUCKET)
        .query("versions", "")
        .responseAsXml()
        .childrenWithName("Version")
        .stream()
        .map(version -> version.content("Key"))
        .toList();
  }

  @Override
  public void close() {
    if (process != null) {
      process.destroyForcibly().onExit().join();
    }
  }
}
