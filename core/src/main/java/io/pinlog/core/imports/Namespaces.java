package io.pinlog.core.imports;

import com.google.protobuf.ByteString;
import io.pinlog.api.EngineVersions;
import io.pinlog.api.Imports;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Slots;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.BucketState;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ImportNamespace;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.core.StoredFeatureLevel;
import io.pinlog.core.history.HistoryReader;
import io.pinlog.core.history.HistoryTransaction;
import io.pinlog.core.history.StoredMessages;
import io.pinlog.core.history.Table;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Declares and finds namespaces. No stream belongs to two, or existed before its namespace. */
final class Namespaces {
  private static final int MAX_CONFIGURATION_LENGTH = 256 << 10;

  private Namespaces() {}

  /** Fences all of the partition's buckets at once, so no workflow can start in one of them. */
  static void declareNamespace(ImportContext context, ImportNamespace namespace) {
    HistoryTransaction transaction = context.getTransaction();
    ImportNamespace previous = findNamespace(transaction, namespace.getImportName());
    if (namespace.equals(previous)) {
      return;
    }
    if (previous == null) {
      checkDeclaration(transaction, context.getPartitionSlots(), namespace);
      for (BucketState bucket :
          Bucket.listStates(transaction, context.getPartitionSlots(), namespace)) {
        context.fenceBucket(
            namespace.getStreamPrefix(),
            Imports.computeSlots(namespace.getBucketCount(), bucket.getBucket()));
      }
    } else {
      // The bucket count cannot change, and a split may have divided a completed bucket.
      validateNamespace(transaction, namespace, Slots.ALL);
      checkReplacement(previous, namespace);
    }
    transaction.putValue(
        Table.IMPORT_NAMESPACES, namespace.getImportNameBytes(), namespace.toByteString());
    context.raiseConfigurationIndex();
  }

  static void checkDeclaration(
      HistoryReader reader, SlotRange partitionSlots, ImportNamespace namespace) {
    validateNamespace(reader, namespace, partitionSlots);
    String name = namespace.getImportName();
    String prefix = namespace.getStreamPrefix();
    for (ImportNamespace other : listNamespaces(reader)) {
      if (other.getImportName().equals(name)
          || other.getStreamPrefix().startsWith(prefix)
          || prefix.startsWith(other.getStreamPrefix())) {
        throw new PinlogException(
            ErrorCode.CONFLICT,
            "Import %s with prefix %s overlaps import %s with prefix %s; pinlog import resync restarts an import under its own name"
                .formatted(name, prefix, other.getImportName(), other.getStreamPrefix()));
      }
    }
    if (reader.containsStreams(partitionSlots, prefix)) {
      throw new PinlogException(
          ErrorCode.CONFLICT,
          "Import %s: expected no streams with the prefix %s, found some in slots %d to %d"
              .formatted(name, prefix, partitionSlots.getStart(), partitionSlots.getEnd()));
    }
  }

  static List<ImportNamespace> listNamespaces(HistoryReader reader) {
    List<ImportNamespace> namespaces = new ArrayList<>();
    reader.scanRange(
        Table.IMPORT_NAMESPACES,
        ByteString.EMPTY,
        null,
        (_, value) -> namespaces.add(StoredMessages.parseMessage(ImportNamespace.parser(), value)));
    return namespaces;
  }

  static @Nullable ImportNamespace findNamespace(HistoryReader reader, String importName) {
    return reader.getMessage(
        Table.IMPORT_NAMESPACES, ByteString.copyFromUtf8(importName), ImportNamespace.parser());
  }

  static ImportNamespace getNamespace(HistoryReader reader, String importName) {
    ImportNamespace namespace = findNamespace(reader, importName);
    if (namespace == null) {
      throw new PinlogException(
          ErrorCode.NOT_FOUND,
          "Import %.200s is not declared in this partition".formatted(importName));
    }
    return namespace;
  }

  private static void checkReplacement(ImportNamespace previous, ImportNamespace next) {
    if (next.getGeneration() < previous.getGeneration()) {
      throw new PinlogException(
          ErrorCode.STALE_EPOCH,
          "Import %s was resynchronized: expected generation %d, found %d"
              .formatted(next.getImportName(), previous.getGeneration(), next.getGeneration()));
    }
    ImportNamespace.Builder allowed =
        previous.toBuilder().setConfiguration(next.getConfiguration());
    if (next.getGeneration() > previous.getGeneration()) {
      allowed
          .setGeneration(next.getGeneration())
          .setChunkCount(next.getChunkCount())
          .setPin(next.getPin());
    }
    if (!next.equals(allowed.build())) {
      throw new PinlogException(
          ErrorCode.CONFLICT,
          "Import %s: expected the prefix %s and %d buckets, and within generation %d the same chunks and pin"
              .formatted(
                  previous.getImportName(),
                  previous.getStreamPrefix(),
                  previous.getBucketCount(),
                  previous.getGeneration()));
    }
  }

  private static void validateNamespace(
      HistoryReader reader, ImportNamespace namespace, SlotRange partitionSlots) {
    StreamIds.validateName("import name", namespace.getImportName());
    StreamIds.validateStreamId(namespace.getStreamPrefix());
    int bucketCount = namespace.getBucketCount();
    int minBucketCount = Imports.computeMinBucketCount(partitionSlots);
    if (Integer.bitCount(bucketCount) != 1
        || bucketCount < minBucketCount
        || bucketCount > Slots.COUNT) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "Import %s: expected a bucket_count that is a power of two from %d to %d, found %d"
              .formatted(namespace.getImportName(), minBucketCount, Slots.COUNT, bucketCount));
    }
    if (namespace.getConfiguration().length() > MAX_CONFIGURATION_LENGTH) {
      throw new PinlogException(
          ErrorCode.LIMIT_EXCEEDED,
          "Import %s: expected a configuration of at most %d characters, found %d"
              .formatted(
                  namespace.getImportName(),
                  MAX_CONFIGURATION_LENGTH,
                  namespace.getConfiguration().length()));
    }
    int engineVersion = namespace.getPin().getEngineVersion();
    int latestVersion = EngineVersions.getLatestVersion(StoredFeatureLevel.readLevel(reader));
    if (engineVersion < EngineVersions.FIRST_VERSION || engineVersion > latestVersion) {
      throw new PinlogException(
          ErrorCode.UNKNOWN_VERSION,
          "Import %s: expected engine version %d, found %d"
              .formatted(namespace.getImportName(), latestVersion, engineVersion));
    }
  }
}
