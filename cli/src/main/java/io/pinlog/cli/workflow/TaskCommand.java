package io.pinlog.cli.workflow;

import io.pinlog.cli.ClientCommand;
import picocli.CommandLine.Parameters;

/** A command on one pending task of a workflow. */
abstract class TaskCommand extends ClientCommand {
  @Parameters(index = "0", paramLabel = "STREAM", description = "The workflow, as TYPE/KEY.")
  String streamId = "";

  @Parameters(
      index = "1",
      paramLabel = "TASK",
      description = "The task's ID, as `pinlog workflow query` shows it.")
  String taskId = "";
}
