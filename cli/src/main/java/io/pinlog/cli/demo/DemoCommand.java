package io.pinlog.cli.demo;

import com.google.auto.service.AutoService;
import io.pinlog.cli.TopLevelCommand;
import io.pinlog.local.cluster.LocalCluster;
import io.pinlog.local.cluster.LocalClusterOptions;
import io.pinlog.local.cluster.TemporaryDirectory;
import io.pinlog.local.legacy.LegacyDatabase;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code pinlog demo}. */
@AutoService(TopLevelCommand.class)
@Command(
    name = "demo",
    description =
        "Deploy, pause a node, roll back and import under load on a local cluster, then audit the result.")
public final class DemoCommand implements Callable<Integer>, TopLevelCommand {
  private static final int LEGACY_CLAIM_COUNT = 5_000;

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      description = "The parent of the demo's temporary directory. Default: ${DEFAULT-VALUE}.")
  private Path parentDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(
      names = "--change-log",
      description = "Import from a change log even if PostgreSQL is installed.")
  private boolean useChangeLog;

  @Option(names = "--seed", paramLabel = "N", description = "Seeds the load. Default: random.")
  private long seed = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

  @Override
  public Integer call() throws IOException, InterruptedException {
    DemoProgress progress = new DemoProgress();
    try (TemporaryDirectory directory = new TemporaryDirectory(parentDirectory, "pinlog-demo-")) {
      progress.printStep(
          "Starting 3 nodes and a legacy database in %s (seed %d)", directory.getPath(), seed);
      try (LegacyDatabase legacy = createLegacyDatabase(directory.getPath().resolve("legacy"));
          LocalCluster cluster =
              LocalCluster.start(new LocalClusterOptions(directory.getPath()).setSmallJvms(true));
          Demo demo = new Demo(cluster, legacy, progress, seed)) {
        DemoReport report = demo.runSteps();
        System.out.println("\n" + report);
        if (!report.hasPassed()) {
          return 1;
        }
      }
      directory.markSucceeded();
      return 0;
    }
  }

  private LegacyDatabase createLegacyDatabase(Path directory) throws IOException {
    return useChangeLog
        ? LegacyDatabase.createInChangeLog(directory, LEGACY_CLAIM_COUNT, seed)
        : LegacyDatabase.create(directory, LEGACY_CLAIM_COUNT, seed);
  }
}
