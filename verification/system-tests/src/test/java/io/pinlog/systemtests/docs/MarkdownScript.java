package io.pinlog.systemtests.docs;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.local.cluster.ClusterFile;
import io.pinlog.local.cluster.FreePorts;
import io.pinlog.local.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Runs the {@code sh} blocks of a page as one script. Every command must succeed, and the output of
 * a line that ends in a comment must contain that comment. With {@code # fails: TEXT}, the command
 * must fail and print that text.
 */
public final class MarkdownScript {
  private static final Pattern CHECKED_LINE = Pattern.compile("(?m)^(\\S.*?) +# (.*)$");
  private static final Pattern FAILING_LINE = Pattern.compile("(?m)^(\\S.*?) +# fails: (.*)$");
  private static final Duration TIMEOUT = Duration.ofMinutes(15);
  private static final int NODE_COUNT = 3;
  private static final String PRELUDE =
      """
      set -euxo pipefail
      curl() { command curl --silent --show-error --fail-with-body --noproxy '*' "$@"; }
      expect_output() { local output; output=$(cat); [[ "$output " == *"$1"[!0-9]* ]]; }
      expect_failure() { local output; ! output=$("${@:2}" 2>&1) && [[ "$output" == *"$1"* ]]; }
      """;

  private MarkdownScript() {}

  static String readBlocks(Path page, String language) throws IOException {
    String text =
        Pattern.compile("(?ms)^```" + language + "\n(.*?)^```")
            .matcher(Files.readString(page))
            .results()
            .map(block -> block.group(1))
            .collect(Collectors.joining());
    assertThat(text).as("the %s blocks of %s", language, page).isNotEmpty();
    return text;
  }

  /** Runs pages that start a local cluster, on free ports instead of the default ones. */
  static void runPages(
      List<Path> pages, Path directory, String clusterDirectory, Map<String, String> environment)
      throws IOException, InterruptedException {
    int basePort = reserveConsecutivePorts();
    StringBuilder blocks = new StringBuilder();
    for (Path page : pages) {
      blocks.append(readBlocks(page, "sh"));
    }
    String commands =
        blocks
            .toString()
            .replace(":7400", ":" + basePort)
            .replace("cluster start", "cluster start --base-port " + basePort);
    assertThat(commands).containsPattern(CHECKED_LINE);
    try {
      runScript(
          "export PINLOG_ADDRESS=127.0.0.1:"
              + basePort
              + "\n"
              + CHECKED_LINE
                  .matcher(FAILING_LINE.matcher(commands).replaceAll("expect_failure '$2' $1"))
                  .replaceAll("$1 | expect_output '$2'"),
          directory,
          environment);
    } finally {
      if (ClusterFile.existsIn(directory.resolve(clusterDirectory))) {
        LocalCluster.stopCluster(directory.resolve(clusterDirectory));
      }
    }
  }

  /** Returns standard output and standard error. */
  public static String runScript(String script, Path directory, Map<String, String> environment)
      throws IOException, InterruptedException {
    Path outputFile = Files.createTempFile(Path.of("target"), "script-", ".log");
    ProcessBuilder builder =
        new ProcessBuilder("bash", "-c", PRELUDE + script)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile());
    builder
        .environment()
        .keySet()
        .removeIf(name -> name.startsWith("PINLOG_") || name.matches("MAVEN_\\w*BASEDIR"));
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    builder.environment().putAll(environment);
    Process process = builder.start();
    if (!process.waitFor(TIMEOUT)) {
      process.descendants().forEach(ProcessHandle::destroyForcibly);
      process.destroyForcibly().waitFor();
    }
    String output = Files.readString(outputFile);
    assertThat(process.exitValue()).as("%s", output).isZero();
    return output;
  }

  private static int reserveConsecutivePorts() {
    int basePort = FreePorts.reservePort();
    int count = 1;
    while (count < NODE_COUNT) {
      int port = FreePorts.reservePort();
      if (port != basePort + count) {
        basePort = port;
        count = 0;
      }
      count++;
    }
    return basePort;
  }
}
