package io.pinlog.storage.runs;

import io.pinlog.api.v1.Request;
import io.pinlog.core.GroupStateMachine;
import io.pinlog.core.LogEntryTarget;
import io.pinlog.simulator.cluster.NodeStores;
import io.pinlog.simulator.kernel.SimulatedDirectory;
import java.io.IOException;

/** Creates the stores from which seeds are taken. */
final class SampleStores {
  private SampleStores() {}

  static RunStore createEmptyStore() {
    return (RunStore) NodeStores.openPassiveStore(new SimulatedDirectory());
  }

  /** Returns a store with one run of each kind. */
  static RunStore createFlushedStore() throws IOException {
    RunStore store = createEmptyStore();
    GroupStateMachine machine = LogEntryTarget.createPartition(store);
    for (Request request : LogEntryTarget.readBatch("events.txtpb").getRequestsList()) {
      LogEntryTarget.executeRequest(machine, request);
    }
    machine.requestFlush();
    store.flusher.flushAll();
    return store;
  }
}
