package io.pinlog.systemtests.knownissues;

import static io.pinlog.systemtests.worker.AccountClient.waitUntil;

import io.pinlog.core.testing.KnownIssue;
import io.pinlog.local.cluster.LocalNode;
import io.pinlog.systemtests.ClusterExtension;
import io.pinlog.systemtests.worker.AccountClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The only two nodes have disagreed by two minutes since both started. */
class ClockTieIssueTest {
  /** Sets the clock of the command two minutes ahead if the file $0 exists. */
  private static final String SKEW_SCRIPT =
      """
      [ ! -e "$0" ] || export LD_PRELOAD='/usr/$LIB/faketime/libfaketimeMT.so.1' FAKETIME=+120 \\
        FAKETIME_DONT_FAKE_MONOTONIC=1 FAKETIME_FORCE_MONOTONIC_FIX=0
      exec "$@"
      """;

  @RegisterExtension
  static final ClusterExtension CLUSTER =
      new ClusterExtension(
          options ->
              options
                  .setNodeCount(2)
                  .setPartitionCount(1)
                  .setCommandPrefixFactory(
                      index ->
                          List.of(
                              "sh",
                              "-c",
                              SKEW_SCRIPT,
                              options.getDirectory().toAbsolutePath() + "/skew-" + index)));

  @Test
  @KnownIssue(symptom = "exited with code 1: UNAVAILABLE")
  void stepsContinue(@TempDir Path directory) throws IOException {
    new AccountClient(CLUSTER.getClient()).deployVersion(1, directory);
    List<LocalNode> nodes = CLUSTER.getCluster().getNodes();
    nodes.forEach(LocalNode::kill);
    Files.createFile(CLUSTER.getCluster().getDirectory().resolve("skew-0"));
    nodes.forEach(LocalNode::start);
    waitUntil(() -> CLUSTER.runCommand("cluster", "status").output().contains("clock"));

    CLUSTER
        .runCommand("workflow", "signal", "account/1", "Deposit", "{\"amount\": 1}")
        .requireSuccess();
  }
}
