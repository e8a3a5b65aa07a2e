package io.pinlog.importer.source;

import io.pinlog.importer.config.Exemptions;

/**
 * The parameters with which a source is prepared for an import into one cluster.
 *
 * @param generation the registered generation, which a resynchronization is about to replace
 */
public record SourceSetup(
    String clusterId, int bucketCount, int generation, int chunkRowCount, Exemptions exemptions) {
  public SourceOwner getOwner() {
    return new SourceOwner(clusterId, bucketCount, generation);
  }
}
