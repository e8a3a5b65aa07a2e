package io.pinlog.systemtests.security;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.grpc.ManagedChannel;
import io.pinlog.api.Hashes;
import io.pinlog.api.Protocol;
import io.pinlog.api.v1.DeployServiceGrpc;
import io.pinlog.api.v1.ReleaseChunk;
import io.pinlog.client.Addresses;
import io.pinlog.client.Credentials;
import io.pinlog.client.ReleaseClient;
import io.pinlog.local.cluster.Examples;
import io.pinlog.systemtests.ClusterExtension;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Uploads JARs that exceed the size of a message. */
class LargeReleaseTest {
  private static final SecuredCluster CLUSTER = SecuredCluster.createSingleNode();
  @RegisterExtension static final ClusterExtension EXTENSION = CLUSTER.extension;

  @Test
  void deploysOverHttp() throws Exception {
    byte[] jar = createLargeJar(1);
    HttpResponse<String> response =
        CLUSTER.sendRequest(
            CLUSTER.adminToken, "POST", "/v1/deployments", BodyPublishers.ofByteArray(jar));
    assertThat(response.body())
        .contains("ROLLOUT_COMPLETED", Hashes.formatHex(Hashes.computeSha256(jar)));
  }

  @Test
  void uploadsOverGrpcAfterManyUnfinishedUploads() throws Exception {
    byte[] jar = createLargeJar(2);
    ManagedChannel channel =
        Addresses.createChannelBuilder(
                CLUSTER.getAddress(),
                Credentials.createForToken(CLUSTER.authority.getCaFile(), CLUSTER.adminToken))
            .build();
    try {
      var deploys = DeployServiceGrpc.newBlockingV2Stub(channel);
      // More than a node receives at a time, so a leaked permit refuses the last upload.
      for (int index = 0; index < 20; index++) {
        var cancelled = deploys.uploadRelease();
        cancelled.write(ReleaseChunk.getDefaultInstance());
        cancelled.cancel("Cancelled by the test", null);
        assertThat(
                CLUSTER
                    .sendRequest(
                        CLUSTER.adminToken,
                        "POST",
                        "/v1/deployments?unknown",
                        BodyPublishers.ofString("text"))
                    .statusCode())
            .isEqualTo(400);
      }
      var upload = deploys.uploadRelease();
      for (int offset = 0; offset < jar.length; offset += ReleaseClient.CHUNK_BYTES) {
        upload.write(
            ReleaseChunk.newBuilder()
                .setData(
                    ByteString.copyFrom(
                        jar, offset, Math.min(ReleaseClient.CHUNK_BYTES, jar.length - offset)))
                .build());
      }
      upload.halfClose();
      assertThat(upload.read().getRelease()).isEqualTo(Hashes.computeSha256(jar));
    } finally {
      channel.shutdownNow();
    }
  }

  private static byte[] createLargeJar(long seed) throws IOException {
    byte[] padding = new byte[Protocol.MAX_MESSAGE_BYTES + (8 << 20)];
    new Random(seed).nextBytes(padding);
    Path jar =
        Files.copy(
            Examples.getReleaseJar("counter-v1"),
            EXTENSION.getCluster().getDirectory().resolve(seed + ".jar"));
    try (FileSystem archive = FileSystems.newFileSystem(jar)) {
      Files.write(archive.getPath("padding.bin"), padding);
    }
    return Files.readAllBytes(jar);
  }
}
