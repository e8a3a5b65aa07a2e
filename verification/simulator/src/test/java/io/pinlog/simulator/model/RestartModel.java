package io.pinlog.simulator.model;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Searches every schedule of a model of the restart rule for a commit that loses an earlier one.
 *
 * <p>The model has three fixed voters, of which one at a time may be damaged. Any of them restarts,
 * gracefully or not, or loses its state, and node 0 returns with an earlier disk. An election and
 * an append are each one step among a subset of the nodes, and a commit includes the {@code
 * Recovered} entries of that subset. Delayed messages and membership are left to the simulator.
 */
final class RestartModel {
  /** What a mutated model omits. */
  enum Safeguard {
    DISTRUST_AFTER_RESTART,
    ONE_WITNESS,
    WITNESS_OR_HOLDER_LEADS,
    ONE_CONFIRMATION,
    TRUSTED_HOLDER,
    LOG_POSITION,
    LOSS_NEEDS_ALL_OTHERS
  }

  record Bounds(int termCount, int entryCount, int restartCount) {}

  record Result(boolean lossFound, int stateCount) {}

  private static final int NODE_COUNT = 3;
  private static final int ALL_NODES = (1 << NODE_COUNT) - 1;

  // A state is an array of small integers. These fields have one element for each node. A log is a
  // decimal number with one digit for each entry, which encodes its term and its leader.
  private static final int TERM = 0;
  private static final int LOG = 3;
  private static final int TRUSTED = 6;
  private static final int LEADING = 9;
  private static final int LOST = 12;
  private static final int DAMAGED = 15;
  private static final int GRANT = 18;

  private static final int COMMITTED_LOG = 21;
  private static final int RESTART_COUNT = 22;
  private static final int BACKUP_TERM = 23;
  private static final int BACKUP_LOG = 24;

  // A schedule has one token. Its file, once stored, may be combined with any disk of its holder.
  private static final int TOKEN_STATE = 25;
  private static final int TOKEN_HOLDER = 26;
  private static final int TOKEN_TERM = 27;
  private static final int TOKEN_LOG = 28;
  private static final int FIELD_COUNT = 29;

  // The values of TOKEN_STATE. CLAIMED: the running incarnation has started with a matching log.
  private static final int ABSENT = 0;
  private static final int HELD = 1;
  private static final int STORED = 2;
  private static final int CLAIMED = 3;

  // The values of GRANT, besides ABSENT. BOUND: the first new nonce seen is the running one's.
  private static final int UNUSED = 1;
  private static final int BOUND = 2;

  private final Bounds bounds;
  private final @Nullable Safeguard omitted;
  private final Set<String> visited = new HashSet<>();
  private final Deque<String> pending = new ArrayDeque<>();
  private boolean lossFound;

  private RestartModel(Bounds bounds, @Nullable Safeguard omitted) {
    this.bounds = bounds;
    this.omitted = omitted;
  }

  static Result searchSchedules(Bounds bounds, @Nullable Safeguard omitted) {
    RestartModel model = new RestartModel(bounds, omitted);
    int[] initial = new int[FIELD_COUNT];
    Arrays.fill(initial, TRUSTED, TRUSTED + NODE_COUNT, 1);
    model.addState(initial);
    while (!model.lossFound && !model.pending.isEmpty()) {
      model.expandState(model.pending.removeFirst().codePoints().toArray());
    }
    return new Result(model.lossFound, model.visited.size());
  }

  private void expandState(int[] state) {
    for (int node = 0; node < NODE_COUNT; node++) {
      for (int subset = 1; subset <= ALL_NODES; subset++) {
        if (contains(subset, node) && state[LOST + node] == 0) {
          runElection(state.clone(), node, subset);
          appendEntry(state.clone(), node, subset);
        }
      }
      for (int peer = 0; peer < NODE_COUNT; peer++) {
        if (peer != node) {
          grantToken(state.clone(), node, peer);
        }
      }
      confirmToken(state.clone(), node);
      if (state[RESTART_COUNT] < bounds.restartCount()) {
        restartNode(state.clone(), node);
        stopGracefully(state.clone(), node);
        loseState(state.clone(), node);
      }
    }
    if (state[RESTART_COUNT] < bounds.restartCount() && state[LOST] == 0) {
      saveBackup(state.clone());
      restoreBackup(state.clone());
    }
  }

  private void runElection(int[] state, int candidate, int subset) {
    int term = state[TERM + candidate] + 1;
    if (term > bounds.termCount()) {
      return;
    }
    for (int voter : listMembers(subset)) {
      if (state[TERM + voter] >= term || isNewer(state[LOG + voter], state[LOG + candidate])) {
        return;
      }
      followNode(state, voter, candidate, term);
    }
    state[LEADING + candidate] = isQuorum(state, subset) ? 1 : 0;
    addState(state);
  }

  private void appendEntry(int[] state, int leader, int subset) {
    int term = state[TERM + leader];
    if (state[LEADING + leader] == 0 || countEntries(state[LOG + leader]) == bounds.entryCount()) {
      return;
    }
    int log = state[LOG + leader] * 10 + (term - 1) * NODE_COUNT + leader + 1;
    boolean committed = isQuorum(state, subset);
    for (int node : listMembers(subset)) {
      if (state[TERM + node] > term) {
        return;
      }
      followNode(state, node, leader, term);
      if (state[LOST + node] == 0) {
        state[LOG + node] = log;
        state[TRUSTED + node] |= committed ? 1 : 0;
        state[DAMAGED + node] &= committed ? 0 : 1;
      }
    }
    state[LEADING + leader] = 1;
    if (committed) {
      lossFound |= !startsWith(log, state[COMMITTED_LOG]);
      state[COMMITTED_LOG] = log;
    }
    addState(state.clone());
    for (int node : listMembers(subset)) {
      if (committed && state[LOST + node] == 1) {
        // The commit permits a state transfer, which leaves the replica recovering.
        state[LOG + node] = log;
        state[LOST + node] = 0;
        addState(state);
      }
    }
  }

  private void grantToken(int[] state, int holder, int witness) {
    if (state[TOKEN_STATE] == ABSENT
        && state[TERM + holder] == state[TERM + witness]
        && state[LOST + holder] + state[LOST + witness] == 0
        && (state[TRUSTED + holder] == 1 || omitted == Safeguard.TRUSTED_HOLDER)
        && (state[LEADING + holder] + state[LEADING + witness] > 0
            || omitted == Safeguard.WITNESS_OR_HOLDER_LEADS)) {
      state[TOKEN_STATE] = HELD;
      state[TOKEN_HOLDER] = holder;
      state[TOKEN_TERM] = state[TERM + holder];
      state[GRANT + witness] = UNUSED;
      if (omitted == Safeguard.ONE_WITNESS) {
        state[GRANT + NODE_COUNT - holder - witness] = UNUSED;
      }
      addState(state);
    }
  }

  private void stopGracefully(int[] state, int node) {
    if (state[TOKEN_STATE] == HELD
        && state[TOKEN_HOLDER] == node
        && state[TOKEN_TERM] == state[TERM + node]) {
      state[TOKEN_STATE] = STORED;
      state[TOKEN_LOG] = state[LOG + node];
      restartNode(state, node);
    }
  }

  private void confirmToken(int[] state, int witness) {
    int holder = state[TOKEN_HOLDER];
    if (state[TOKEN_STATE] == CLAIMED
        && state[GRANT + witness] != ABSENT
        && state[TERM + witness] == state[TOKEN_TERM]) {
      state[GRANT + witness] = BOUND;
      state[TRUSTED + holder] = 1;
      addState(state);
    }
  }

  private void saveBackup(int[] state) {
    state[BACKUP_TERM] = state[TERM];
    state[BACKUP_LOG] = state[LOG];
    addState(state);
  }

  private void restoreBackup(int[] state) {
    if (damageNode(state, 0)) {
      state[TERM] = state[BACKUP_TERM];
      state[LOG] = state[BACKUP_LOG];
      restartNode(state, 0);
    }
  }

  private void loseState(int[] state, int node) {
    if (damageNode(state, node)) {
      state[TERM + node] = 0;
      state[LOG + node] = 0;
      state[LOST + node] = 1;
      restartNode(state, node);
    }
  }

  private void restartNode(int[] state, int node) {
    state[RESTART_COUNT]++;
    state[LEADING + node] = 0;
    state[TRUSTED + node] &=
        omitted == Safeguard.DISTRUST_AFTER_RESTART && state[LOST + node] == 0 ? 1 : 0;
    state[GRANT + node] = ABSENT;
    if (state[TOKEN_STATE] == HELD && state[TOKEN_HOLDER] == node) {
      discardToken(state);
    } else if (state[TOKEN_STATE] != ABSENT && state[TOKEN_HOLDER] == node) {
      boolean matching =
          state[LOST + node] == 0
              && state[TERM + node] == state[TOKEN_TERM]
              && (startsWith(state[LOG + node], state[TOKEN_LOG])
                  || omitted == Safeguard.LOG_POSITION);
      state[TOKEN_STATE] = matching ? CLAIMED : STORED;
      for (int witness = 0; witness < NODE_COUNT; witness++) {
        if (state[GRANT + witness] == BOUND && omitted != Safeguard.ONE_CONFIRMATION) {
          state[GRANT + witness] = ABSENT;
        }
      }
    }
    addState(state);
  }

  private boolean isQuorum(int[] state, int subset) {
    int trustedCount = 0;
    int lostCount = 0;
    for (int node : listMembers(subset)) {
      trustedCount += state[TRUSTED + node];
      lostCount += state[LOST + node];
    }
    return trustedCount >= 2
        || subset == ALL_NODES
        || (lostCount > 0 && omitted == Safeguard.LOSS_NEEDS_ALL_OTHERS);
  }

  private void addState(int[] state) {
    // A token without a grant has no effect, and another one may follow it.
    if (state[GRANT] + state[GRANT + 1] + state[GRANT + 2] == ABSENT) {
      discardToken(state);
    }
    if (state[RESTART_COUNT] == bounds.restartCount()) {
      Arrays.fill(state, BACKUP_TERM, BACKUP_LOG + 1, 0);
      Arrays.fill(state, DAMAGED, DAMAGED + NODE_COUNT, 0);
    }
    String key = new String(state, 0, state.length);
    if (visited.add(key)) {
      pending.add(key);
    }
  }

  /** The two nodes exchange messages, and so see each other's nonces. */
  private static void followNode(int[] state, int node, int requester, int term) {
    state[TERM + node] = term;
    state[LEADING + node] = 0;
    observeNonce(state, node, requester);
    observeNonce(state, requester, node);
  }

  private static void observeNonce(int[] state, int witness, int sender) {
    if (state[TOKEN_STATE] >= STORED
        && state[TOKEN_HOLDER] == sender
        && state[GRANT + witness] == UNUSED) {
      state[GRANT + witness] = BOUND;
    }
  }

  private static void discardToken(int[] state) {
    Arrays.fill(state, GRANT, GRANT + NODE_COUNT, ABSENT);
    Arrays.fill(state, TOKEN_STATE, TOKEN_LOG + 1, 0);
  }

  /** Returns false if another node is damaged. */
  private static boolean damageNode(int[] state, int node) {
    state[DAMAGED + node] = 1;
    return state[DAMAGED] + state[DAMAGED + 1] + state[DAMAGED + 2] == 1;
  }

  private static boolean isNewer(int log, int otherLog) {
    int termDifference = getLastTerm(log) - getLastTerm(otherLog);
    return termDifference > 0
        || (termDifference == 0 && countEntries(log) > countEntries(otherLog));
  }

  private static int getLastTerm(int log) {
    return (log % 10 + NODE_COUNT - 1) / NODE_COUNT;
  }

  private static int countEntries(int log) {
    return log == 0 ? 0 : 1 + countEntries(log / 10);
  }

  private static boolean startsWith(int log, int prefix) {
    return log == prefix || (log > prefix && startsWith(log / 10, prefix));
  }

  private static boolean contains(int subset, int node) {
    return (subset >> node & 1) == 1;
  }

  private static List<Integer> listMembers(int subset) {
    List<Integer> nodes = new ArrayList<>();
    for (int node = 0; node < NODE_COUNT; node++) {
      if (contains(subset, node)) {
        nodes.add(node);
      }
    }
    return nodes;
  }
}
