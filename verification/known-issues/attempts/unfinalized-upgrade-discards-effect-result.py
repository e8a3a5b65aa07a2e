#!/usr/bin/env python3
"""The logic throws on a failure event, which parks the workflow. Below feature level 3 that event is discarded, so after
the fix the effect runs beyond maxAttempts = 1.

CONTROL=1 finalizes the upgrade first.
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
  public Event createFailureEvent(Pay pay, String message) { return new Declined(message); }
}"""
FAULT = 'if (event instanceof Declined) throw new IllegalStateException("unexpected event");'


def reproduce():
    cluster = Cluster(product_directory=os.environ["PREVIOUS_RELEASE"]).start_cluster(1)
    cluster.stop_node(0)
    cluster.launcher = PRODUCT_DIRECTORY + "/bin/pinlog"
    cluster.start_node(0)
    cluster.wait_until_healthy()
    if IS_CONTROL:
        cluster.run_checked("cluster", "finalize-upgrade")
    cluster.run_checked("deploy", build_jar("faulty", SOURCE % (FAULT, WORK_DIRECTORY)))
    cluster.send_signal("claim/a", "Approve")
    wait_until(lambda: cluster.query_workflow("claim/a").get("parking"), 60, "a parked workflow")
    cluster.run_checked("deploy", build_jar("fixed", SOURCE % ("", WORK_DIRECTORY)), "--takeover")
    cluster.run_checked("finalize", "claim")
    wait_until(lambda: "Declined" in cluster.list_types("claim/a"), 120, "a stored failure event")
    return count_attempts() == 1, "1 attempt", "%d attempts" % count_attempts()


run_reproduction(reproduce)
