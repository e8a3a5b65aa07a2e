package io.pinlog.cli.stream;

import com.google.auto.service.AutoService;
import io.pinlog.cli.TopLevelCommand;
import picocli.CommandLine.Command;

/** {@code pinlog stream}. */
@AutoService(TopLevelCommand.class)
@Command(
    name = "stream",
    description = "Read, append to, hand off and export streams.",
    subcommands = {
      ReadCommand.class,
      AppendCommand.class,
      HandoffCommand.class,
      ExportCommand.class
    })
public final class StreamCommand implements TopLevelCommand {}
