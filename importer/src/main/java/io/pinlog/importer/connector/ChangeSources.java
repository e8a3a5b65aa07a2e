package io.pinlog.importer.connector;

import io.pinlog.api.v1.ImportNamespace;
import io.pinlog.importer.config.ConfigurationParser;
import io.pinlog.importer.config.ImportMapping;
import io.pinlog.importer.connector.changelog.ChangeLogSource;
import io.pinlog.importer.connector.postgres.PostgresSource;
import io.pinlog.importer.source.ChangeSource;

/** Creates sources. None connects before its first use. */
public final class ChangeSources {
  private ChangeSources() {}

  public static ChangeSource createSource(ImportMapping mapping) {
    return switch (mapping.source()) {
      case ImportMapping.Postgres settings -> new PostgresSource(mapping, settings);
      case ImportMapping.ChangeLog settings -> new ChangeLogSource(mapping, settings);
    };
  }

  public static ChangeSource createSource(ImportNamespace namespace) {
    return createSource(ConfigurationParser.parseMapping(namespace.getConfiguration()));
  }

  public static boolean hasAutomaticFence(ImportNamespace namespace) {
    return ConfigurationParser.parseMapping(namespace.getConfiguration()).source()
        instanceof ImportMapping.Postgres;
  }
}
