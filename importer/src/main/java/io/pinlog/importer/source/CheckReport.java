package io.pinlog.importer.source;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import java.util.List;

/**
 * The result of checking a source.
 *
 * @param errors the reasons why the import cannot start
 * @param sql what starting the import would execute in the source
 */
public record CheckReport(List<String> errors, List<String> warnings, String sql) {
  public void requireNoErrors() {
    if (!errors.isEmpty()) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT, "The import cannot start:\n  " + String.join("\n  ", errors));
    }
  }
}
