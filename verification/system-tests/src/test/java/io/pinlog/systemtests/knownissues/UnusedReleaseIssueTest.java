package io.pinlog.systemtests.knownissues;

import static io.pinlog.client.Futures.await;

import com.google.protobuf.ByteString;
import io.pinlog.api.Hashes;
import io.pinlog.client.ReleaseClient;
import io.pinlog.systemtests.ClusterExtension;
import io.pinlog.systemtests.KnownIssue;
import io.pinlog.testkit.ReleaseCompiler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** No node fetches a JAR that was uploaded but never deployed, so its last copy can be damaged. */
class UnusedReleaseIssueTest {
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
  @KnownIssue(symptom = "is not stored on any node")
  void scrubSucceedsAfterTheLastCopyOfAnUnusedReleaseIsDamaged() throws IOException {
    ByteString release =
        await(
            new ReleaseClient(CLUSTER.getClient())
                .uploadRelease(ReleaseCompiler.compileRelease(SOURCE)));
    Path dataDirectory = CLUSTER.getCluster().getNodes().getFirst().getDataDirectory();
    Path jar = dataDirectory.resolve("releases", Hashes.formatHex(release) + ".jar");
    byte[] content = Files.readAllBytes(jar);
    content[0] ^= 1;
    Files.write(jar, content);

    CLUSTER.runCommand("cluster", "scrub").requireSuccess();
  }
}
