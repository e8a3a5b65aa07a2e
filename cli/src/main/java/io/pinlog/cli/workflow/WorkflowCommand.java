package io.pinlog.cli.workflow;

import com.google.auto.service.AutoService;
import io.pinlog.cli.TopLevelCommand;
import io.pinlog.cli.deploy.MigrateCommand;
import io.pinlog.cli.retention.DeleteCommand;
import picocli.CommandLine.Command;

/** Groups the workflow commands. */
@AutoService(TopLevelCommand.class)
@Command(
    name = "workflow",
    description = "Signal, inspect, repair and delete workflows.",
    subcommands = {
      MigrateCommand.class,
      SignalCommand.class,
      QueryCommand.class,
      ResultCommand.class,
      ListCommand.class,
      DeliveriesCommand.class,
      FailDeliveryCommand.class,
      RetryTaskCommand.class,
      CancelTaskCommand.class,
      ResetCommand.class,
      RequestCancelCommand.class,
      CancelCommand.class,
      DeleteCommand.ForWorkflow.class,
      UnparkCommand.class
    })
public final class WorkflowCommand implements TopLevelCommand {}
