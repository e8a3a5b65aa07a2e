package io.pinlog.cli.stream;

import com.google.auto.service.AutoService;
import io.pinlog.cli.TopLevelCommand;
import io.pinlog.cli.retention.DeleteCommand;
import picocli.CommandLine.Command;

/** {@code pinlog stream}. */
@AutoService(TopLevelCommand.class)
@Command(
    name = "stream",
    description = "Read, follow, append to, hand off, export and delete streams.",
    subcommands = {
      ReadCommand.class,
      FollowCommand.class,
      AppendCommand.class,
      HandoffCommand.class,
      ExportCommand.class,
      DeleteCommand.ForStream.class
    })
public final class StreamCommand implements TopLevelCommand {}
