package io.pinlog.importer.state;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ImportDefinition;
import io.pinlog.api.v1.ImportNamespace;
import io.pinlog.api.v1.ImportProgress;
import io.pinlog.api.v1.MetadataEntry;
import io.pinlog.client.Futures;
import io.pinlog.client.internal.MetadataClient;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** Blocking access to the definitions and progress of imports in the metadata group. */
public final class ImportRegistry {
  /** Earlier releases wrote this version. */
  private static final int FIRST_FORMAT_VERSION = 1;

  /** Is written at feature level 3, where the importer of release 0.3.0 may resume an import. */
  public static final int THIRD_LEVEL_FORMAT_VERSION = 2;

  /** Is written at feature level 4, where the importer of release 0.4.0 may resume an import. */
  public static final int FOURTH_LEVEL_FORMAT_VERSION = 3;

  public static final int FORMAT_VERSION = 4;

  private static final String DEFINITION_PREFIX = Protocol.IMPORT_KEY_PREFIX + "definition/";
  private static final String PROGRESS_PREFIX = Protocol.IMPORT_PROGRESS_KEY_PREFIX;

  private final MetadataClient metadata;

  public ImportRegistry(RequestExecutor executor) {
    this.metadata = new MetadataClient(executor);
  }

  public Map<String, ImportProgress> listImports() {
    Map<String, ImportProgress> imports = new LinkedHashMap<>();
    for (MetadataEntry entry : Futures.await(metadata.listEntries(PROGRESS_PREFIX))) {
      imports.put(
          entry.getKey().substring(PROGRESS_PREFIX.length()),
          parseEntry(ImportProgress.parser(), entry));
    }
    return imports;
  }

  public Optional<ImportDefinition> findDefinition(String name) {
    return Futures.await(metadata.getEntry(DEFINITION_PREFIX + name))
        .map(
            entry -> {
              ImportDefinition definition = parseEntry(ImportDefinition.parser(), entry);
              if (definition.getFormatVersion() < FIRST_FORMAT_VERSION
                  || definition.getFormatVersion() > FORMAT_VERSION) {
                throw new PinlogException(
                    ErrorCode.UNKNOWN_VERSION,
                    "Import %s: expected format version %d, found %d"
                        .formatted(name, FORMAT_VERSION, definition.getFormatVersion()));
              }
              return definition;
            });
  }

  public ImportDefinition getDefinition(String name) {
    return findDefinition(name).orElseThrow(() -> createNotFoundError(name));
  }

  /** Does nothing if an import with that name exists. */
  public void createImport(ImportDefinition definition, String firstCutoverId) {
    String name = definition.getNamespace().getImportName();
    ImportProgress progress =
        ImportProgress.newBuilder()
            .setCheckpoint(definition.getSource().getStartOffset())
            .setFirstCutoverId(firstCutoverId)
            .build();
    writeUnlessChanged(
        List.of(
            MetadataEntry.newBuilder()
                .setKey(DEFINITION_PREFIX + name)
                .setValue(definition.toByteString())
                .build(),
            MetadataEntry.newBuilder()
                .setKey(PROGRESS_PREFIX + name)
                .setValue(progress.toByteString())
                .build()));
  }

  /** Throws unless {@code namespace} describes the import's current generation. */
  public static void requireGeneration(ImportNamespace namespace, int currentGeneration) {
    if (namespace.getGeneration() != currentGeneration) {
      throw new PinlogException(
          ErrorCode.STALE_EPOCH,
          "Import %s was resynchronized: expected generation %d, found %d"
              .formatted(namespace.getImportName(), namespace.getGeneration(), currentGeneration));
    }
  }

  /**
   * Atomically stores {@code next} and applies {@code update}, unless the import has left the
   * generation of {@code previous}.
   */
  public void replaceDefinition(
      ImportDefinition previous, ImportDefinition next, Consumer<ImportProgress.Builder> update) {
    String name = previous.getNamespace().getImportName();
    while (true) {
      MetadataEntry definitionEntry =
          Futures.await(metadata.getEntry(DEFINITION_PREFIX + name)).orElseThrow();
      MetadataEntry progressEntry = getProgressEntry(name);
      ImportProgress.Builder progress =
          parseEntry(ImportProgress.parser(), progressEntry).toBuilder();
      requireGeneration(previous.getNamespace(), progress.getGeneration());
      update.accept(progress);
      if (writeUnlessChanged(
          List.of(
              definitionEntry.toBuilder().setValue(next.toByteString()).build(),
              progressEntry.toBuilder().setValue(progress.build().toByteString()).build()))) {
        return;
      }
    }
  }

  public ImportProgress getProgress(String name) {
    return parseEntry(ImportProgress.parser(), getProgressEntry(name));
  }

  /** Applies {@code update} atomically. It may run more than once, and may throw to cancel. */
  public ImportProgress updateProgress(String name, Consumer<ImportProgress.Builder> update) {
    while (true) {
      MetadataEntry entry = getProgressEntry(name);
      ImportProgress.Builder builder = parseEntry(ImportProgress.parser(), entry).toBuilder();
      update.accept(builder);
      ImportProgress progress = builder.build();
      if (writeUnlessChanged(
          List.of(entry.toBuilder().setValue(progress.toByteString()).build()))) {
        return progress;
      }
    }
  }

  /** Must precede the closing of those fences. */
  public void recordLostFences(String name, int count) {
    updateProgress(
        name,
        progress -> progress.setLostFenceCount(Math.max(count, progress.getLostFenceCount())));
  }

  private boolean writeUnlessChanged(List<MetadataEntry> entries) {
    return Futures.await(metadata.writeUnlessChanged(entries));
  }

  private MetadataEntry getProgressEntry(String name) {
    return Futures.await(metadata.getEntry(PROGRESS_PREFIX + name))
        .orElseThrow(() -> createNotFoundError(name));
  }

  private static PinlogException createNotFoundError(String name) {
    return new PinlogException(ErrorCode.NOT_FOUND, "Import " + name + " does not exist");
  }

  static <T> T parseEntry(Parser<T> parser, MetadataEntry entry) {
    try {
      return parser.parseFrom(entry.getValue());
    } catch (InvalidProtocolBufferException e) {
      throw new PinlogException(
          ErrorCode.INTERNAL, "Metadata entry " + entry.getKey() + " is malformed", e);
    }
  }
}
