package io.pinlog.importer.source;

import io.pinlog.api.v1.ImportNamespace;

/**
 * With the mapping, identifies the import to which the objects in a source belong.
 *
 * @param generation the import's generation when the caller read it. A source that has recorded a
 *     later one refuses to install or remove anything
 */
public record SourceOwner(String clusterId, int bucketCount, int generation) {
  public SourceOwner(String clusterId, ImportNamespace namespace) {
    this(clusterId, namespace.getBucketCount(), namespace.getGeneration());
  }
}
