package io.pinlog.benchmarks;

import io.pinlog.benchmarks.backup.BackupScenario;
import io.pinlog.benchmarks.backup.StandbyScenario;
import io.pinlog.benchmarks.deploy.DeployScenario;
import io.pinlog.benchmarks.deploy.ReplayScenario;
import io.pinlog.benchmarks.deploy.VersionsScenario;
import io.pinlog.benchmarks.faults.FailoverScenario;
import io.pinlog.benchmarks.faults.FaultsScenario;
import io.pinlog.benchmarks.faults.IsolationScenario;
import io.pinlog.benchmarks.faults.RestartScenario;
import io.pinlog.benchmarks.floor.FloorScenario;
import io.pinlog.benchmarks.history.HistoryScenario;
import io.pinlog.benchmarks.history.LargeNodeScenario;
import io.pinlog.benchmarks.imports.ImportCrashesScenario;
import io.pinlog.benchmarks.imports.ImportScenario;
import io.pinlog.benchmarks.interfaces.InterfacesScenario;
import io.pinlog.benchmarks.placement.ControlPlaneScenario;
import io.pinlog.benchmarks.placement.ResizeScenario;
import io.pinlog.benchmarks.retention.ExpiryScenario;
import io.pinlog.benchmarks.retention.RetentionScenario;
import io.pinlog.benchmarks.throughput.AppendScenario;
import io.pinlog.benchmarks.throughput.CapacityScenario;
import io.pinlog.benchmarks.throughput.HotStreamScenario;
import io.pinlog.benchmarks.throughput.LatencyScenario;
import io.pinlog.benchmarks.throughput.OverloadScenario;
import io.pinlog.benchmarks.throughput.SearchScenario;
import io.pinlog.benchmarks.throughput.StepsScenario;
import io.pinlog.benchmarks.upgrade.UpgradeScenario;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The entry point of {@code scripts/bench}. */
@Command(
    name = "bench",
    description = "Runs an audited scenario. The last line of output is its result as JSON.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    scope = ScopeType.INHERIT,
    subcommands = {
      AppendScenario.class,
      BackupScenario.class,
      StandbyScenario.class,
      ExpiryScenario.class,
      CapacityScenario.class,
      ControlPlaneScenario.class,
      DeployScenario.class,
      FailoverScenario.class,
      FaultsScenario.class,
      FloorScenario.class,
      HistoryScenario.class,
      HotStreamScenario.class,
      ImportCrashesScenario.class,
      ImportScenario.class,
      InterfacesScenario.class,
      IsolationScenario.class,
      LargeNodeScenario.class,
      LatencyScenario.class,
      OverloadScenario.class,
      ReplayScenario.class,
      ResizeScenario.class,
      RestartScenario.class,
      RetentionScenario.class,
      SearchScenario.class,
      StepsScenario.class,
      UpgradeScenario.class,
      VersionsScenario.class,
    })
public final class BenchMain {
  private BenchMain() {}

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new BenchMain()).execute(arguments));
  }
}
