package io.pinlog.importer;

import io.pinlog.api.v1.ImportDefinition;
import io.pinlog.api.v1.ImportNamespace;
import io.pinlog.importer.config.ConfigurationParser;
import io.pinlog.importer.config.ImportMapping;
import io.pinlog.importer.connector.changelog.ChangeLogSource;
import io.pinlog.importer.state.ImportRegistry;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Finds out whether a marker without an ID may be another import's void one. Neither the path nor
 * the content of a log rules that out: a log can be linked, copied or filtered, and a message event
 * reaches every connector of its database. Only the tables that the marker names do.
 */
final class SharedLogs {
  private SharedLogs() {}

  /** Returns the name of such an import. Empty {@code markerTables} match every change log's. */
  static Optional<String> findVoidingImport(
      ImportRegistry registry, String importName, List<String> markerTables) {
    return registry.listImports().entrySet().stream()
        .filter(entry -> !entry.getKey().equals(importName))
        .filter(entry -> VoidMarkers.hasEndedCutover(entry.getValue()))
        .map(Map.Entry::getKey)
        .filter(
            name ->
                streamConfigurations(registry.getDefinition(name))
                    .map(ConfigurationParser::parseMapping)
                    .anyMatch(other -> ChangeLogSource.mayOwnMarker(other, markerTables)))
        .findFirst();
  }

  /** Returns whether that holds even for the marker that the import's own SQL prints. */
  static boolean isEveryMarkerAmbiguous(ImportRegistry registry, ImportNamespace namespace) {
    List<String> tables =
        ConfigurationParser.parseMapping(namespace.getConfiguration()).tables().stream()
            .map(ImportMapping.Table::name)
            .toList();
    return findVoidingImport(registry, namespace.getImportName(), tables).isPresent();
  }

  /**
   * Returns a warning if the import will skip a marker with neither an ID nor tables. A program
   * stops the legacy writers as soon as a cutover asks, so its operator needs this earlier.
   */
  static Optional<String> findBareMarkerWarning(ImportRegistry registry, ImportMapping mapping) {
    if (!(mapping.source() instanceof ImportMapping.ChangeLog)) {
      return Optional.empty();
    }
    // No import has an empty name, so the import's own cutovers count too.
    return findVoidingImport(registry, /* importName= */ "", List.of())
        .map(
            name ->
                "A cutover will skip the marker {\"pinlog\":\"fence\"}, which may be a void one of import %s. Before the legacy writers stop, make sure that a program that appends it, as on source.fenceRequestPath, adds the cutoverId that pinlog import status --json has during the cutover, and appends it again if that changes. It may run pinlog import marker-sql at the request instead"
                    .formatted(name));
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

  private static Stream<String> streamConfigurations(ImportDefinition definition) {
    return Stream.concat(
        definition.getFormerLogConfigurationsList().stream(),
        Stream.of(definition.getNamespace().getConfiguration()));
  }
}
