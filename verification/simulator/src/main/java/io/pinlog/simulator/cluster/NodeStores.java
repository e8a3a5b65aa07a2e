package io.pinlog.simulator.cluster;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.pinlog.core.history.HistoryStore;
import io.pinlog.core.history.HistoryView;
import io.pinlog.core.replica.CorruptDataException;
import io.pinlog.core.replica.ReplicaEvent;
import io.pinlog.simulator.kernel.Coverage;
import io.pinlog.simulator.kernel.Invariant;
import io.pinlog.simulator.kernel.SimulatedDirectory;
import io.pinlog.storage.runs.BackgroundExecutor;
import io.pinlog.storage.runs.RunEnvironment;
import io.pinlog.storage.runs.StoreOptions;
import io.pinlog.storage.runs.directory.RunDirectory;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Executor;

/** The production stores of one process, with sizes so small that they often flush and merge. */
public final class NodeStores {
  private static final StoreOptions OPTIONS =
      new StoreOptions(64 << 10, 32 << 10, 4 << 10, /* blockBytes= */ 128, /* recordFanIn= */ 4);

  private record SimulatedExecutor(Executor executor) implements BackgroundExecutor {
    @Override
    public void scheduleTask(long delayNanos, Runnable task) {
      executor.execute(task);
    }

    @Override
    public void delayCaller(long delayNanos) {}
  }

  private final Cluster cluster;
  private final Node node;
  private final RunEnvironment environment;
  private final Map<Integer, HistoryStore> stores = new TreeMap<>();

  NodeStores(Cluster cluster, Node node, Executor backgroundExecutor) {
    this.cluster = cluster;
    this.node = node;
    environment =
        new RunEnvironment(
            OPTIONS,
            new SimulatedExecutor(backgroundExecutor),
            cluster.scheduler.random,
            node::onFatalError);
  }

  /** Opens a store that runs no background task. It flushes only when a caller waits for that. */
  public static HistoryStore openPassiveStore(RunDirectory directory) {
    return new RunEnvironment(
            OPTIONS,
            new SimulatedExecutor(_ -> {}),
            new SplittableRandom(0),
            error -> {
              throw new AssertionError(error);
            })
        .openStore(directory);
  }

  HistoryStore openStore(int groupId) {
    SimulatedDirectory directory = node.disk.getStoreDirectory(groupId);
    HistoryStore store = environment.openStore(directory);
    stores.put(groupId, store);
    if (directory.listFiles().stream().anyMatch(name -> name.startsWith("corrupt"))) {
      cluster.coverage.incrementCount(Coverage.Path.STORE_QUARANTINED);
      Invariant.NO_UNEXPECTED_FAILURE.checkCondition(
          node.storeBitFlipped,
          () -> "the undamaged store " + groupId + " of node " + node.nodeId + " is corrupt");
    }
    return store;
  }

  /** A replica repairs whatever it takes for corruption, which would hide a bug of the store. */
  void checkEvent(ReplicaEvent event) {
    Invariant.NO_UNEXPECTED_FAILURE.checkCondition(
        event.kind() != ReplicaEvent.Kind.STATE_CORRUPT
            || node.storeBitFlipped
            || event.detail().contains(ObservedStateMachine.INJECTED_CORRUPTION),
        () -> "the undamaged node " + node.nodeId + " reports " + event);
  }

  void closeDeletedStore(int groupId) {
    requireNonNull(stores.remove(groupId)).close();
    node.disk.stores().remove(groupId);
  }

  /** Returns, by group ID, what a scrub would report. */
  Map<Integer, CorruptDataException> findDamage() {
    Map<Integer, CorruptDataException> damage = new TreeMap<>();
    if (node.storeBitFlipped) {
      stores.forEach(
          (groupId, store) -> {
            try (HistoryView view = store.openView()) {
              view.verifyFiles(_ -> {});
            } catch (CorruptDataException e) {
              damage.put(groupId, e);
            }
          });
    }
    return damage;
  }

  ByteString computeHash(int groupId) {
    try (HistoryView view = requireNonNull(stores.get(groupId)).openView()) {
      view.verifyFiles(_ -> {});
      return view.computeHash(_ -> {});
    }
  }
}
