package io.pinlog.importer.source;

import io.pinlog.importer.config.Exemptions;

/** The parameters with which a source is prepared for an import into one cluster. */
public record SourceSetup(
    String clusterId, int bucketCount, int chunkRowCount, Exemptions exemptions) {
  public SourceOwner getOwner() {
    return new SourceOwner(clusterId, bucketCount);
  }
}
