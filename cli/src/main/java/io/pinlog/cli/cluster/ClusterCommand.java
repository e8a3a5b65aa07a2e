package io.pinlog.cli.cluster;

import com.google.auto.service.AutoService;
import io.pinlog.cli.TopLevelCommand;
import io.pinlog.cli.local.StartCommand;
import io.pinlog.cli.local.StopCommand;
import picocli.CommandLine.Command;

/** {@code pinlog cluster}. */
@AutoService(TopLevelCommand.class)
@Command(
    name = "cluster",
    description = "Create, inspect, resize and upgrade a cluster.",
    subcommands = {
      StartCommand.class,
      StopCommand.class,
      InitCommand.class,
      PromoteCommand.class,
      StatusCommand.class,
      ConfigureCommand.class,
      ScrubCommand.class,
      PurgeCommand.class,
      FinalizeUpgradeCommand.class,
      SplitCommand.class,
      PermitStopCommand.class,
      DrainCommand.class,
      RemoveCommand.class
    })
public final class ClusterCommand implements TopLevelCommand {}
