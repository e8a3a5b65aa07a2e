package io.pinlog.cli.imports;

import com.google.auto.service.AutoService;
import io.pinlog.cli.TopLevelCommand;
import picocli.CommandLine.Command;

/** Groups the import commands. */
@AutoService(TopLevelCommand.class)
@Command(
    name = "import",
    description = "Import a legacy database and cut over to workflows.",
    subcommands = {
      CheckCommand.class,
      StartCommand.class,
      StatusCommand.class,
      CutoverCommand.class,
      MarkerSqlCommand.class,
      AbortCommand.class,
      RollbackCommand.class,
      ResyncCommand.class,
      DetachCommand.class,
      VerifyCommand.class
    })
public final class ImportCommand implements TopLevelCommand {}
