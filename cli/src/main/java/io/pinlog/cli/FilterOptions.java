package io.pinlog.cli;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import java.util.List;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;

/** Checks the filters of the commands that change many workflows. */
public final class FilterOptions {
  private FilterOptions() {}

  /** An empty filter, as from an unset shell variable, would select every workflow of a type. */
  public static void requireValues(CommandSpec command) {
    for (String name : List.of("--prefix", "--logic-version")) {
      OptionSpec option = command.commandLine().getParseResult().matchedOption(name);
      if (option != null && option.stringValues().stream().allMatch(String::isEmpty)) {
        throw new PinlogException(
            ErrorCode.INVALID_ARGUMENT,
            name + ": expected a value, found none. Omit the option to select every workflow");
      }
    }
  }
}
