package io.pinlog.worker.stream;

import io.pinlog.client.StoreClient;
import io.pinlog.worker.logic.HistoryReplayer;
import io.pinlog.worker.logic.LogicWatchdog;
import io.pinlog.worker.logic.ReleaseCache;

/** What the operations of all streams share. */
record StreamServices(
    StoreClient store,
    ReleaseCache releases,
    LogicWatchdog watchdog,
    HistoryReplayer replayer,
    SnapshotWriter snapshots,
    StreamListener listener) {}
