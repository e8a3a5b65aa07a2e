package io.pinlog.cli.deploy;

import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The decisions about the binding table that a command carries. */
final class BindOption {
  @Option(
      names = "--bind",
      paramLabel = "KEY[@VERSIONS]=RELEASE",
      description =
          "Run a handler, converter or projector from this release. KEY is one that `pinlog release list` shows, a prefix of it, or `all` for every conflict. RELEASE may be `keep` or `none`. In a deploy, library/FILE.jar accepts a library that was replaced. Repeatable.")
  List<String> values = new ArrayList<>();
}
