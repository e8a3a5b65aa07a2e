package io.pinlog.cli.deploy;

import com.google.auto.service.AutoService;
import io.pinlog.cli.TopLevelCommand;
import picocli.CommandLine.Command;

/** {@code pinlog release}. */
@AutoService(TopLevelCommand.class)
@Command(
    name = "release",
    description = "Inspect and maintain the releases that the cluster stores.",
    subcommands = {
      ReleaseListCommand.class,
      ReleaseShowCommand.class,
      ReleaseExplainCommand.class,
      ReleaseHistoryCommand.class,
      ReleasePatchCommand.class,
      ReleaseRetireCommand.class,
      ReleasePruneCommand.class,
      ReleaseTimeZonesCommand.class
    })
public final class ReleaseCommand implements TopLevelCommand {}
