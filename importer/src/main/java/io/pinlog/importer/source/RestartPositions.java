package io.pinlog.importer.source;

import io.pinlog.api.v1.ImportDefinition;

/** Reads {@code restart_positions}, which holds no key, so that a purge need not change it. */
public final class RestartPositions {
  private RestartPositions() {}

  /** Returns 0 unless the stream of {@code key} was restarted in this generation. */
  public static long getPosition(ImportDefinition definition, String key) {
    return definition.getRestartPositionsCount() == 0
        ? 0
        : definition.getRestartPositionsOrDefault(computeId(key), 0);
  }

  public static long computeId(String key) {
    return RowSet.computeFingerprint(key);
  }
}
