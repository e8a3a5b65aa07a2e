package io.pinlog.importer.source;

/** The parameters with which a source is prepared for an import into one cluster. */
public record SourceSetup(String clusterId, int bucketCount, int chunkRowCount) {
  public SourceOwner getOwner() {
    return new SourceOwner(clusterId, bucketCount);
  }
}
