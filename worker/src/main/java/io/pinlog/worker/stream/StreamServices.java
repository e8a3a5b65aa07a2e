package io.pinlog.worker.stream;

import io.pinlog.client.StoreClient;
import io.pinlog.worker.link.StoreLink;
import io.pinlog.worker.logic.HistoryReplayer;
import io.pinlog.worker.logic.LogicWatchdog;
import io.pinlog.worker.logic.ReleaseCache;
import io.pinlog.worker.logic.ReplayThrottle;
import io.pinlog.worker.standby.StandbyStates;

/** What the operations of all streams share. */
record StreamServices(
    StoreLink link,
    StoreClient store,
    ReleaseCache releases,
    LogicWatchdog watchdog,
    HistoryReplayer replayer,
    ReplayThrottle throttle,
    SnapshotWriter snapshots,
    StandbyRegistry standbys,
    RollbackSnapshots rollbackSnapshots,
    StandbyStates standbyStates,
    StreamListener listener) {}
