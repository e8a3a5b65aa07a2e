package io.pinlog.core.imports;

import io.pinlog.api.Imports;
import io.pinlog.api.v1.ImportNamespace;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.SourceProbe;
import io.pinlog.core.history.HistoryReader;
import io.pinlog.core.history.KeyBuilder;
import io.pinlog.core.history.StoredMessages;
import io.pinlog.core.history.Table;
import java.util.ArrayList;
import java.util.List;

/** Stores the last result of each replica's attempt to reach an import's source. */
final class SourceProbes {
  private SourceProbes() {}

  static void storeProbe(ImportContext context, SourceProbe probe) {
    ImportNamespace namespace =
        Namespaces.getNamespace(context.getTransaction(), probe.getImportName());
    context
        .getTransaction()
        .putValue(
            Table.IMPORT_SOURCE_PROBES,
            startKey(namespace, context.getPartitionSlots()).addLong(probe.getNodeId()).build(),
            probe.toByteString());
  }

  static List<SourceProbe> listProbes(
      HistoryReader reader, SlotRange partitionSlots, ImportNamespace namespace) {
    List<SourceProbe> probes = new ArrayList<>();
    reader.scanPrefix(
        Table.IMPORT_SOURCE_PROBES,
        startKey(namespace, partitionSlots).build(),
        (_, value) -> probes.add(StoredMessages.parseMessage(SourceProbe.parser(), value)));
    return probes;
  }

  private static KeyBuilder startKey(ImportNamespace namespace, SlotRange partitionSlots) {
    return ImportTables.startBucketKey(
        namespace, Imports.computeBucket(namespace.getBucketCount(), partitionSlots.getStart()));
  }
}
