package io.pinlog.cli.deploy;

import java.util.Optional;
import picocli.CommandLine.Option;

/** The option that makes a deploy or a rollback a compare-and-set. */
final class ExpectedGeneration {
  @Option(
      names = "--expected-generation",
      paramLabel = "N",
      description =
          "Refuse if the application's code has changed since this generation. 0: it is not deployed.")
  Optional<Long> value = Optional.empty();
}
