package io.pinlog.simulator.workload;

import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.core.GroupStateMachine;
import io.pinlog.core.history.HistoryStore;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** The state machine, the clients and the reference model of one group. */
public interface Workload {
  /** A request, and the client's reaction to its response. */
  record Operation(Request request, Consumer<Response> onResponse) {}

  GroupStateMachine createStateMachine(HistoryStore store);

  /** Returns the slots that the group has now. */
  default SlotRange getSlots() {
    return SlotRange.getDefaultInstance();
  }

  default boolean isSplitAllowed() {
    return false;
  }

  /** Narrows the model to the lower half of its slots, and returns the child's workload. */
  default Workload splitWorkload(int childId) {
    throw new IllegalStateException("Only a partition can split");
  }

  /** Returns the source of one client's operations. Each is created when it is invoked. */
  Supplier<Operation> createClient();

  /** Checks a command against the model and applies it. Called once per command, in log order. */
  void onCommitted(long index, Request command, Response response);

  /** Checks that a replica that has applied the whole log holds exactly the model's state. */
  default void checkFinalState(Function<Request, Response> replica) {}
}
