#!/usr/bin/env python3
"""The logic throws on a failure event of 40 KB, which parks the workflow. A restart discards that event, so after the fix
the effect runs beyond maxAttempts = 1.

CONTROL=1 uses an event of 1 KB.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../retention/lib"))
from wallets import *

SOURCE = """
import io.pinlog.sdk.*; import java.nio.file.*;
sealed interface Event permits Approve, Declined {}
record Approve() implements Event {}
@Internal record Declined(String details) implements Event {}
record Pay() {}
record Claim(boolean declined) {}
@Workflow(type = "claim", version = 1, startsOn = Approve.class)
class ClaimLogic implements Logic<Claim, Event> {
  public Claim createInitialState() { return new Claim(false); }
  public Claim applyEvent(Claim claim, Event event, Context context) {
    %s
    if (event instanceof Approve) context.scheduleEffect("pay", new Pay());
    return new Claim(event instanceof Declined);
  }
}
@Effect(type = "claim", name = "pay", maxAttempts = 1)
class PayHandler implements EffectHandler<Pay, Event> {
  public Event runEffect(Pay pay, EffectContext context) throws Exception {
    Files.writeString(Path.of("%s/attempts"), "attempt\\n", StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    throw new NonRetryableException("declined");
  }
  public Event createFailureEvent(Pay pay, String message) { return new Declined("x".repeat(%d)); }
}"""
FAULT = 'if (event instanceof Declined) throw new IllegalStateException("unexpected event");'
EVENT_BYTES = 1000 if IS_CONTROL else 40000


def reproduce():
    cluster = Cluster().start_cluster(1)
    cluster.run_checked("deploy", build_jar("faulty", SOURCE % (FAULT, WORK_DIRECTORY, EVENT_BYTES)))
    cluster.send_signal("claim/a", "Approve")
    wait_until(lambda: cluster.query_workflow("claim/a").get("parking"), 60, "a parked workflow")
    # The owner stores a small event with its task after it has parked the stream.
    time.sleep(3)
    cluster.stop_node(0)
    cluster.start_node(0)
    cluster.wait_until_healthy()
    cluster.run_checked("deploy", build_jar("fixed", SOURCE % ("", WORK_DIRECTORY, EVENT_BYTES)), "--takeover")
    cluster.run_checked("finalize", "claim")
    wait_until(lambda: "Declined" in cluster.list_types("claim/a"), 120, "a stored failure event")
    return count_attempts() == 1, "1 attempt", "%d attempts" % count_attempts()


run_reproduction(reproduce)
