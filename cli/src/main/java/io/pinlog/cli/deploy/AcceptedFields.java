package io.pinlog.cli.deploy;

import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The option that names the query result fields which a takeover may change. */
final class AcceptedFields {
  @Option(
      names = "--accept-change",
      split = ",",
      paramLabel = "FIELD",
      description =
          "Let the takeover change or remove this field of query results, such as items.price.")
  List<String> paths = new ArrayList<>();
}
