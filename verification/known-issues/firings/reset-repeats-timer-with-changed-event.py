#!/usr/bin/env python3
"""Each signal restarts an inactivity timer, whose event contains the signal count and whose step pays a refund. After
the expiry, `reset --to 0 --exact` fires the timer again, and the refund runs under a second idempotency key.

CONTROL=1 restarts the timer with an equal event.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../retention/lib"))
from cluster import *

SOURCE = """
import io.pinlog.sdk.*; import java.nio.file.*; import java.time.*;
sealed interface Event {}
record Touch() implements Event {}
@Internal record Expire(int signalCount) implements Event {}
@Internal record Refunded() implements Event {}
record Refund() {}
record State(int signalCount) {}
@Effect(type = "claim", name = "refund")
class RefundHandler implements EffectHandler<Refund, Event> {
  public Event runEffect(Refund refund, EffectContext context) throws Exception {
    Files.writeString(
        Path.of("%s"), context.getIdempotencyKey() + "\\n", StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    return new Refunded();
  }
  public Event createFailureEvent(Refund refund, String message) { return new Refunded(); }
}
@Workflow(type = "claim", version = 1, startsOn = Touch.class)
class ClaimLogic implements Logic<State, Event> {
  public State createInitialState() { return new State(0); }
  public State applyEvent(State state, Event event, Context context) {
    if (event instanceof Touch) {
      context.startTimer("expiry", Duration.ofSeconds(5), new Expire(%s));
      return new State(state.signalCount() + 1);
    }
    if (event instanceof Expire) context.scheduleEffect("refund", new Refund());
    return state;
  }
}"""


def reproduce():
    keys_path = WORK_DIRECTORY + "/keys"
    cluster = Cluster().start_cluster()
    cluster.run_checked(
        "deploy", build_jar("claim", SOURCE % (keys_path, "0" if IS_CONTROL else "state.signalCount()"))
    )
    for _ in range(2):
        cluster.send_signal("claim/a", "Touch")
    wait_until(lambda: cluster.list_types("claim/a") == ["Touch", "Touch", "Expire", "Refunded"], 60, "one refund")
    exit_code, output = cluster.run_logged("workflow", "reset", "claim/a", "--to", 0, "--exact")
    assert exit_code == 0 or "CONFLICT" in output, "Expected a reset or CONFLICT, found %s" % output
    poll_until(lambda: cluster.list_types("claim/a").count("Refunded") > 1, 10)
    with open(keys_path) as file:
        keys = set(file.read().splitlines())
    return len(keys) == 1, "one idempotency key", sorted(keys)


run_reproduction(reproduce)
