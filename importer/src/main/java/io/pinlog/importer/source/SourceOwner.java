package io.pinlog.importer.source;

/** With the mapping, identifies the import to which the objects in a source belong. */
public record SourceOwner(String clusterId, int bucketCount) {}
