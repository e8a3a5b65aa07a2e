package io.pinlog.benchmarks.upgrade;

import io.pinlog.cli.JsonOutput;
import io.pinlog.testsupport.faults.NextBuild;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** Provides the {@link NextBuild} for an upgrade of nodes on other machines. */
@Command(
    name = "next-build",
    description = "Compile the classes in which the second build differs, into DIR/next-build.")
final class NextBuildCommand implements Callable<Integer> {
  @Parameters(paramLabel = "DIR")
  private Path parentDirectory = Path.of("");

  @Override
  public Integer call() throws IOException {
    JsonOutput.printJson(
        Map.of("classDirectory", NextBuild.compileBuild(parentDirectory).toString()));
    return 0;
  }
}
