package io.pinlog.systemtests.disk;

import static io.pinlog.client.Futures.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.api.Hashes;
import io.pinlog.client.DeployClient;
import io.pinlog.client.ReleaseClient;
import io.pinlog.local.cluster.CliProcess;
import io.pinlog.systemtests.ClusterExtension;
import io.pinlog.testkit.ReleaseCompiler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** No node fetches a JAR that was uploaded but never deployed, so its last copy can be damaged. */
class ReleaseScrubTest {
  private static final String SOURCE =
      """
      import io.pinlog.sdk.*;
      record Put(long cents) {}
      @Workflow(type = "unused", version = 1, startsOn = Put.class)
      class Unused implements Logic<Put, Put> {
        public Put applyEvent(Put state, Put put, Context context) { return put; }
      }
      """;

  @RegisterExtension
  static final ClusterExtension CLUSTER =
      new ClusterExtension(options -> options.setNodeCount(1).setPartitionCount(1));

  @Test
  void lossOfTheLastCopyFailsAScrubOnlyIfTheReleaseIsDeployed() throws IOException {
    byte[] content = ReleaseCompiler.compileRelease(SOURCE);
    ReleaseClient releases = new ReleaseClient(CLUSTER.getClient());
    corruptRelease(await(releases.uploadRelease(content)));

    assertThat(CLUSTER.runCommand("cluster", "scrub").requireSuccess().output())
        .contains("no application uses it");
    assertThat(CLUSTER.runCommand("cluster", "scrub").requireSuccess().output())
        .contains(": 0 repaired");

    Path jar = Files.write(CLUSTER.getCluster().getDirectory().resolve("unused.jar"), content);
    await(new DeployClient(CLUSTER.getClient()).deployRelease(jar));
    corruptRelease(Hashes.computeSha256(content));

    CliProcess.Result result = CLUSTER.runCommand("cluster", "scrub");
    assertThat(result.exitCode()).isNotZero();
    assertThat(result.toString()).contains("is not stored on any node");
  }

  private static void corruptRelease(ByteString release) throws IOException {
    Path dataDirectory = CLUSTER.getCluster().getNodes().getFirst().getDataDirectory();
    Path jar = dataDirectory.resolve("releases", Hashes.formatHex(release) + ".jar");
    byte[] content = Files.readAllBytes(jar);
    content[0] ^= 1;
    Files.write(jar, content);
  }
}
