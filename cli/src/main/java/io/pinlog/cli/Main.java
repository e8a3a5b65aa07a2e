package io.pinlog.cli;

import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.server.http.ApiJson;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.Security;
import java.util.Comparator;
import java.util.List;
import java.util.ServiceLoader;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;

/** The {@code pinlog} command. It exits with 0 on success, 1 on failure and 2 on a usage error. */
@Command(
    name = "pinlog",
    description = "A replicated event store for long-running workflows.",
    mixinStandardHelpOptions = true,
    versionProvider = Main.VersionProvider.class,
    scope = ScopeType.INHERIT)
public final class Main {
  private Main() {}

  public static void main(String[] arguments) {
    for (int index = 0; index < arguments.length; index++) {
      if (!ArgumentEncoding.isIntact(arguments, index)) {
        System.err.printf(
            "%s: Expected arguments in UTF-8, found undecodable bytes in %.200s%n",
            ErrorCode.INVALID_ARGUMENT, arguments[index]);
        System.exit(CommandLine.ExitCode.USAGE);
      }
    }
    limitDnsCache();
    int exitCode = createCommandLine(arguments).execute(arguments);
    // PrintStream throws no IOException, so a truncated result would otherwise count as a success.
    if (exitCode == CommandLine.ExitCode.OK && System.out.checkError()) {
      System.err.println(
          ErrorCode.UNAVAILABLE
              + ": A write to standard output failed, so the output is incomplete");
      exitCode = CommandLine.ExitCode.SOFTWARE;
    }
    System.exit(exitCode);
  }

  /** A node may restart with a new IP address. The defaults are 30 s, and 10 s for a failure. */
  private static void limitDnsCache() {
    for (String name : List.of("ttl", "negative.ttl")) {
      Security.setProperty(
          "networkaddress.cache." + name, System.getProperty("sun.net.inetaddr." + name, "1"));
    }
  }

  /** Omits the commands that {@code arguments} do not select, which shortens every start. */
  public static CommandLine createCommandLine(String... arguments) {
    CommandLine commandLine = new CommandLine(new Main());
    var providers = ServiceLoader.load(TopLevelCommand.class).stream().toList();
    var selected =
        providers.stream()
            .filter(
                provider ->
                    arguments.length > 0
                        && provider.type().getAnnotation(Command.class).name().equals(arguments[0]))
            .toList();
    var subcommands = selected.isEmpty() ? providers : selected;
    subcommands.stream()
        .map(provider -> new CommandLine(provider.get()))
        .sorted(Comparator.comparing(CommandLine::getCommandName))
        .forEach(commandLine::addSubcommand);
    return commandLine
        .registerConverter(Path.class, Main::parsePath)
        .setExpandAtFiles(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExecutionExceptionHandler(Main::reportFailure);
  }

  /** {@link Path#of} would take the scheme of a URL for the name of a local directory. */
  static Path parsePath(String text) {
    if (text.matches("(?s)[A-Za-z][A-Za-z0-9+.-]*://.*")) {
      throw new CommandLine.TypeConversionException(
          "expected a local path, found the URL " + text.replaceFirst("//.*@", "//"));
    }
    return Path.of(text);
  }

  private static int reportFailure(Exception error, CommandLine command, ParseResult parsed) {
    PinlogException failure = classifyFailure(error);
    if (failure.getCode() == ErrorCode.INTERNAL) {
      LoggerFactory.getLogger(Main.class).error("Command failed", error);
    }
    // A second document would make standard output invalid JSON.
    boolean resultPrinted =
        command.getCommand() instanceof ClientCommand client && client.hasPrintedResult();
    if (!resultPrinted && command.getParseResult().hasMatchedOption("--json")) {
      JsonOutput.printJson(ApiJson.formatError(failure.getFailure()));
    }
    System.err.println(failure.getCode() + ": " + failure.getMessage());
    return 1;
  }

  private static PinlogException classifyFailure(Throwable error) {
    return switch (error) {
      case UncheckedIOException e when e.getCause() instanceof FileSystemException cause ->
          classifyFailure(cause);
      case NoSuchFileException e ->
          new PinlogException(ErrorCode.NOT_FOUND, "File " + e.getFile() + " does not exist");
      case FileSystemException e -> new PinlogException(ErrorCode.INVALID_ARGUMENT, e.toString());
      default -> PinlogException.from(error);
    };
  }

  static final class VersionProvider implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"pinlog " + FeatureLevels.CURRENT_BUILD.getVersion()};
    }
  }
}
