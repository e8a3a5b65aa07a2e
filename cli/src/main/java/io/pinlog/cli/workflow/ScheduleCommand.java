package io.pinlog.cli.workflow;

import com.google.auto.service.AutoService;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Schedules;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ListSchedulesRequest;
import io.pinlog.api.v1.MissedRunRule;
import io.pinlog.api.v1.OverlapRule;
import io.pinlog.api.v1.PutScheduleRequest;
import io.pinlog.api.v1.ScheduleList;
import io.pinlog.api.v1.ScheduleStatus;
import io.pinlog.cli.ClientCommand;
import io.pinlog.cli.TopLevelCommand;
import io.pinlog.cli.retention.PeriodConverter;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.ScheduleClient;
import io.pinlog.server.http.ScheduleJson;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code pinlog schedule}. */
@AutoService(TopLevelCommand.class)
@Command(
    name = "schedule",
    description = "Start workflows at the times of a cron expression or an interval.",
    subcommands = {
      ScheduleCommand.CreateSchedule.class,
      ScheduleCommand.ListSchedules.class,
      ScheduleCommand.ShowSchedule.class,
      ScheduleCommand.PauseSchedule.class,
      ScheduleCommand.ResumeSchedule.class,
      ScheduleCommand.TriggerSchedule.class,
      ScheduleCommand.DeleteSchedule.class
    })
public final class ScheduleCommand implements TopLevelCommand {
  private static final String TIME_HELP = "With an offset, such as 2030-01-31T02:00:00+01:00.";

  abstract static class NamedScheduleCommand extends ClientCommand {
    @Parameters(index = "0", paramLabel = "TYPE", description = "The workflow type.")
    String streamType = "";

    @Parameters(index = "1", paramLabel = "NAME", description = "The schedule.")
    String name = "";

    void printStatus(ScheduleStatus status) {
      printResult(ScheduleJson.formatStatus(status), ScheduleText.formatStatus(status));
    }
  }

  @Command(
      name = "create",
      description = "Create a schedule, whose runs are the workflows TYPE/NAME-TIME.",
      footer =
          "Example: pinlog schedule create counter nightly Add '{\"amount\": 1}' --cron '0 2 * * MON-FRI' --time-zone Europe/Berlin")
  static final class CreateSchedule extends NamedScheduleCommand {
    @Parameters(index = "2", paramLabel = "SIGNAL", description = "The type of the start signal.")
    private String signalType = "";

    @Parameters(
        index = "3",
        arity = "0..1",
        paramLabel = "JSON",
        description = "The signal's data, or - to read it from standard input. Default: {}.")
    private String data = "{}";

    @Option(names = "--schema-version", paramLabel = "N", description = "Of the data. Default: 1.")
    private int schemaVersion = 1;

    @Option(
        names = "--cron",
        paramLabel = "EXPRESSION",
        description = "Minute, hour, day of the month, month and day of the week.")
    private String cron = "";

    @Option(names = "--time-zone", paramLabel = "ZONE", description = "Of --cron. Default: UTC.")
    private String timeZone = "";

    @Option(
        names = "--every",
        paramLabel = "DURATION",
        converter = PeriodConverter.class,
        description = "An interval in place of --cron, such as 30s, 90min or 12h.")
    private Duration interval = Duration.ZERO;

    @Option(
        names = "--overlap",
        paramLabel = "RULE",
        description =
            "While the previous run is open: skip (default), buffer-one, buffer-all, allow, request-cancel or terminate.")
    private String overlap = "skip";

    @Option(
        names = "--missed-runs",
        paramLabel = "RULE",
        description = "Which runs start after an outage: latest (default), skip or all.")
    private String missedRuns = "latest";

    @Option(
        names = "--tolerance",
        paramLabel = "DURATION",
        converter = PeriodConverter.class,
        description = "A run that is later than this counts as missed. Default: 1min.")
    private Duration tolerance = Duration.ZERO;

    @Option(
        names = "--time-field",
        paramLabel = "FIELD",
        description = "Add the run's time to the data, as this field.")
    private String timeField = "";

    @Option(names = "--start", paramLabel = "TIME", description = "The earliest run. " + TIME_HELP)
    private @Nullable String startTime;

    @Option(names = "--end", paramLabel = "TIME", description = "The latest run.")
    private @Nullable String endTime;

    @Option(names = "--paused", description = "Create it paused, or pause it with --replace.")
    private boolean paused;

    @Option(names = "--replace", description = "Replace the whole definition, if there is one.")
    private boolean replace;

    @Override
    protected void runCommand(PinlogClient client) throws IOException {
      var request = PutScheduleRequest.newBuilder().setPaused(paused).setReplace(replace);
      request
          .getScheduleBuilder()
          .setStreamType(streamType)
          .setName(name)
          .setCron(cron)
          .setTimeZone(timeZone)
          .setIntervalMs(interval.toMillis())
          .setOverlap(Schedules.parseRule(OverlapRule.class, overlap))
          .setMissedRuns(Schedules.parseRule(MissedRunRule.class, missedRuns))
          .setToleranceMs(tolerance.toMillis())
          .setTimeField(timeField)
          .setStartTimeMs(startTime == null ? 0 : parseTime("--start", startTime).toEpochMilli())
          .setEndTimeMs(endTime == null ? 0 : parseTime("--end", endTime).toEpochMilli())
          .getSignalBuilder()
          .setType(signalType)
          .setSchemaVersion(schemaVersion)
          .setData(WorkflowOutput.readData(data));
      printStatus(new ScheduleClient(client).putSchedule(request.build()));
    }
  }

  @Command(name = "list", description = "List the schedules.")
  static final class ListSchedules extends ClientCommand {
    @Option(
        names = "--type",
        paramLabel = "TYPE",
        description = "Only those of this workflow type.")
    private String streamType = "";

    @Override
    protected void runCommand(PinlogClient client) {
      ScheduleClient schedules = new ScheduleClient(client);
      var request =
          ListSchedulesRequest.newBuilder()
              .setStreamType(streamType)
              .setMaxCount(Schedules.MAX_PAGE_COUNT);
      ScheduleList.Builder all = ScheduleList.newBuilder();
      do {
        ScheduleList page = schedules.listSchedules(request.build());
        all.addAllSchedules(page.getSchedulesList());
        request.setCursor(page.getCursor());
      } while (!request.getCursor().isEmpty());
      printResult(
          ScheduleJson.formatList(all.build()), ScheduleText.formatList(all.getSchedulesList()));
    }
  }

  @Command(name = "show", description = "Show a schedule, its next times and its recent runs.")
  static final class ShowSchedule extends NamedScheduleCommand {
    @Override
    protected void runCommand(PinlogClient client) {
      printStatus(new ScheduleClient(client).getSchedule(streamType, name));
    }
  }

  @Command(name = "pause", description = "Start no more runs. Open workflows continue.")
  static final class PauseSchedule extends NamedScheduleCommand {
    @Option(names = "--reason", paramLabel = "TEXT", description = "Shown with the schedule.")
    private String reason = "";

    @Override
    protected void runCommand(PinlogClient client) {
      printStatus(new ScheduleClient(client).pauseSchedule(streamType, name, reason));
    }
  }

  @Command(name = "resume", description = "End a pause. The times that it covered have no runs.")
  static final class ResumeSchedule extends NamedScheduleCommand {
    @Override
    protected void runCommand(PinlogClient client) {
      printStatus(new ScheduleClient(client).resumeSchedule(streamType, name));
    }
  }

  @Command(name = "trigger", description = "Add one run, even to a paused schedule.")
  static final class TriggerSchedule extends NamedScheduleCommand {
    @Option(
        names = "--time",
        paramLabel = "TIME",
        description = "The run's time, which has one workflow at most. Default: now. " + TIME_HELP)
    private @Nullable String time;

    @Override
    protected void runCommand(PinlogClient client) {
      Instant runTime =
          (time == null ? Instant.now() : parseTime("--time", time))
              .truncatedTo(ChronoUnit.SECONDS);
      printProgress(
          "Triggering %s/%s-%s. To repeat this safely, pass --time %3$s"
              .formatted(streamType, name, runTime));
      printStatus(new ScheduleClient(client).triggerSchedule(streamType, name, runTime));
    }
  }

  @Command(name = "delete", description = "Delete a schedule. Its workflows stay.")
  static final class DeleteSchedule extends NamedScheduleCommand {
    @Override
    protected void runCommand(PinlogClient client) {
      ScheduleClient schedules = new ScheduleClient(client);
      // A mistyped name must not look like a schedule that has stopped.
      schedules.getSchedule(streamType, name);
      schedules.deleteSchedule(streamType, name);
      printResult(Map.of(), "Deleted schedule %s/%s".formatted(streamType, name));
    }
  }

  private static Instant parseTime(String option, String text) {
    try {
      return OffsetDateTime.parse(text.strip().replace(' ', 'T')).toInstant();
    } catch (DateTimeParseException e) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "%s: expected a date, a time and an offset, such as 2030-01-31T02:00:00Z, found %s"
              .formatted(option, text),
          e);
    }
  }
}
