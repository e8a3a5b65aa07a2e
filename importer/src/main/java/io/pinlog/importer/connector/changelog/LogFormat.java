package io.pinlog.importer.connector.changelog;

import io.pinlog.api.FeatureLevels;
import io.pinlog.api.v1.ImportDefinition;

/**
 * How lines become records. It is fixed for an import's generation, because a line that is read
 * again must yield the same record.
 */
enum LogFormat {
  /** Rows are stored as they are logged, and the partitions keep no totals. */
  VERSION_1,
  VERSION_2,
  /**
   * The totals also count the values of each column that are not NULL and have exact checksums of
   * floating-point numbers, and fingerprints allow for the rounding of a DOUBLE(M,D).
   */
  VERSION_3;

  static final String UPGRADE_ADVICE =
      "this import started at feature level 1, so finalize the cluster's upgrade and run pinlog import resync";

  static LogFormat selectFormat(ImportDefinition definition) {
    if (definition.getFeatureLevel() >= FeatureLevels.THIRD_LEVEL) {
      return VERSION_3;
    }
    return definition.getFeatureLevel() >= FeatureLevels.SECOND_LEVEL ? VERSION_2 : VERSION_1;
  }
}
