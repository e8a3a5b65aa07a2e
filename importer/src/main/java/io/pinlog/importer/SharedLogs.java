package io.pinlog.importer;

import io.pinlog.api.v1.ImportDefinition;
import io.pinlog.api.v1.ImportNamespace;
import io.pinlog.api.v1.ImportPhase;
import io.pinlog.api.v1.ImportProgress;
import io.pinlog.importer.config.ConfigurationParser;
import io.pinlog.importer.config.ImportMapping;
import io.pinlog.importer.connector.changelog.ChangeLogSource;
import io.pinlog.importer.state.ImportRegistry;
import java.util.List;
import java.util.stream.Stream;

/** Finds out whether another import may have left a void marker in an import's change log. */
final class SharedLogs {
  private SharedLogs() {}

  static boolean mayContainVoidMarker(ImportRegistry registry, ImportNamespace namespace) {
    ImportMapping mapping = ConfigurationParser.parseMapping(namespace.getConfiguration());
    return registry.listImports().entrySet().stream()
        .filter(entry -> !entry.getKey().equals(namespace.getImportName()))
        .filter(entry -> VoidMarkers.hasEndedCutover(entry.getValue()))
        .flatMap(
            entry -> streamIncompleteLogs(registry.getDefinition(entry.getKey()), entry.getValue()))
        .map(ConfigurationParser::parseMapping)
        .anyMatch(other -> ChangeLogSource.mayShareLog(mapping, other));
  }

  /** Returns the {@code former_log_configurations} of the generation {@code next}. */
  static List<String> listFormerConfigurations(ImportDefinition previous, ImportNamespace next) {
    return streamConfigurations(previous)
        .filter(configuration -> !configuration.equals(next.getConfiguration()))
        .filter(
            configuration ->
                ConfigurationParser.parseMapping(configuration).source()
                    instanceof ImportMapping.ChangeLog)
        .distinct()
        .toList();
  }

  /** In a completed import's last log, the accepted marker supersedes the void ones. */
  private static Stream<String> streamIncompleteLogs(
      ImportDefinition definition, ImportProgress progress) {
    return progress.getPhase() == ImportPhase.IMPORT_PHASE_COMPLETED
        ? definition.getFormerLogConfigurationsList().stream()
        : streamConfigurations(definition);
  }

  private static Stream<String> streamConfigurations(ImportDefinition definition) {
    return Stream.concat(
        definition.getFormerLogConfigurationsList().stream(),
        Stream.of(definition.getNamespace().getConfiguration()));
  }
}
