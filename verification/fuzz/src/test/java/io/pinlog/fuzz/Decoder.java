package io.pinlog.fuzz;

import io.pinlog.api.HistoryFileTarget;
import io.pinlog.core.LogEntryTarget;
import io.pinlog.core.history.StateChunkTarget;
import io.pinlog.core.history.keyvalue.StoreKeyTarget;
import io.pinlog.core.metadata.MetadataStateMachine;
import io.pinlog.core.replica.RaftFrameTarget;
import io.pinlog.engine.SnapshotTarget;
import io.pinlog.engine.json.CanonicalJsonTarget;
import io.pinlog.engine.loading.ReleaseArchiveTarget;
import io.pinlog.importer.config.ImportConfigurationTarget;
import io.pinlog.importer.connector.changelog.EnvelopeTarget;
import io.pinlog.importer.connector.postgres.PgoutputTarget;
import io.pinlog.importer.feed.SpoolPageTarget;
import io.pinlog.raft.CheckpointTarget;
import io.pinlog.server.http.HttpBodyTarget;
import io.pinlog.server.transport.PeerFrameTarget;
import io.pinlog.storage.runs.ManifestTarget;
import io.pinlog.storage.runs.RunFileTarget;
import io.pinlog.storage.runs.RunTransferTarget;
import io.pinlog.storage.wal.LogRecordTarget;
import io.pinlog.storage.wal.LogSegmentTarget;
import io.pinlog.storage.wal.NodeFileTarget;

/**
 * Every fuzz target. A target is in its decoder's package, because most decoders are not public.
 */
enum Decoder {
  RAFT_FRAME,
  CHECKPOINT,
  LOG_RECORD,
  LOG_SEGMENT,
  NODE_FILE,
  STATE_CHUNK,
  STORE_KEY,
  STORE_MANIFEST,
  RUN_FILE,
  RUN_TRANSFER,
  PARTITION_ENTRY,
  IMPORT_ENTRY,
  METADATA_ENTRY,
  PEER_FRAME,
  HTTP_BODY,
  HISTORY_FILE,
  CANONICAL_JSON,
  SNAPSHOT,
  RELEASE_ARCHIVE,
  PGOUTPUT,
  CHANGE_LOG_ENVELOPE,
  SPOOL_PAGE,
  IMPORT_CONFIGURATION;

  FuzzTarget createTarget() {
    return new AllocationLimit(
        switch (this) {
          case RAFT_FRAME -> new RaftFrameTarget();
          case CHECKPOINT -> new CheckpointTarget();
          case LOG_RECORD -> new LogRecordTarget();
          case LOG_SEGMENT -> new LogSegmentTarget();
          case NODE_FILE -> new NodeFileTarget();
          case STATE_CHUNK -> new StateChunkTarget();
          case STORE_KEY -> new StoreKeyTarget();
          case STORE_MANIFEST -> new ManifestTarget();
          case RUN_FILE -> new RunFileTarget();
          case RUN_TRANSFER -> new RunTransferTarget();
          case PARTITION_ENTRY ->
              new LogEntryTarget(LogEntryTarget::createPartition, "events.txtpb", "workflow.txtpb");
          case IMPORT_ENTRY -> new LogEntryTarget(LogEntryTarget::createPartition, "import.txtpb");
          case METADATA_ENTRY -> new LogEntryTarget(MetadataStateMachine::new, "metadata.txtpb");
          case PEER_FRAME -> new PeerFrameTarget();
          case HTTP_BODY -> new HttpBodyTarget();
          case HISTORY_FILE -> new HistoryFileTarget();
          case CANONICAL_JSON -> new CanonicalJsonTarget();
          case SNAPSHOT -> new SnapshotTarget();
          case RELEASE_ARCHIVE -> new ReleaseArchiveTarget();
          case PGOUTPUT -> new PgoutputTarget();
          case CHANGE_LOG_ENVELOPE -> new EnvelopeTarget();
          case SPOOL_PAGE -> new SpoolPageTarget();
          case IMPORT_CONFIGURATION -> new ImportConfigurationTarget();
        });
  }
}
