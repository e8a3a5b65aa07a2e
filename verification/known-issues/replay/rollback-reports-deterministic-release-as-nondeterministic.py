#!/usr/bin/env python3
"""A rollback must not make the background replay report a deterministic release (DEP13; a diverged stream is no mismatch).

The faulty release completes a claim that has a pending effect, which finishes after the rollback. It also starts a
reminder, whose timer an operator cancels after the rollback. CONTROL=1 leaves both tasks pending.
"""

# Intermittent: it is a race.
import os
import sys

sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from fixture import *

SOURCE = """
record Approve(long cents) {}
record Pay(long cents) {}
record Total(long cents) {}
@Workflow(application = "freight", type = "claim", version = 1, startsOn = Approve.class)
class ClaimLogic implements Logic<Total, Approve> {
  public Total applyEvent(Total total, Approve approve, Context context) {
    context.scheduleEffect("pay", new Pay(approve.cents() - FEE));
    return context.completeWorkflow(new Total(approve.cents()));
  }
}
@Effect(type = "claim", name = "pay", timeoutMs = 120000)
class PayHandler implements EffectHandler<Pay, Approve> {
  public Approve runEffect(Pay pay, EffectContext context) throws Exception {
    while (pay.cents() > 0 && !new java.io.File("GATE").exists()) Thread.sleep(20);
    return null;
  }
  public Approve createFailureEvent(Pay pay, String message) { return null; }
}
@Workflow(application = "freight", type = "reminder", version = 1, startsOn = Approve.class)
class ReminderLogic implements Logic<Total, Approve> {
  public Total applyEvent(Total total, Approve approve, Context context) {
    context.startTimer("remind", Duration.ofDays(20 + FEE), approve);
    return new Total(approve.cents());
  }
}
"""


def list_mismatches(cluster):
    return [
        mismatch
        for application in cluster.call_checked("/v1/applications")["applications"]
        for mismatch in application["replayMismatches"]
    ]


def test_rollback(installation, directory):
    gate_path = directory + "/gate"
    jars = build_jars(
        installation,
        directory,
        {
            name: SOURCE.replace("FEE", fee).replace("GATE", gate_path)
            for name, fee in (("correct", "0"), ("faulty", "10"))
        },
    )
    cluster = Cluster(installation, directory + "/cluster").create_cluster()
    cluster.run_checked("deploy", jars["correct"])
    cluster.run_checked("deploy", jars["faulty"], "--takeover")
    cluster.run_checked("finalize", "freight")
    cluster.send_checked("claim/warm-up", "Approve", {"cents": 0})
    wait_until(lambda: cluster.query_workflow("claim/warm-up")["taskCount"] == 0, 30, "a started handler process")
    cluster.send_checked("claim/a", "Approve", {"cents": 100})
    cluster.send_checked("reminder/a", "Approve", {"cents": 100})
    cluster.call_checked("/v1/applications/freight/rollback", {})
    if not IS_CONTROL:
        open(gate_path, "w").close()
        cluster.call_checked("/v1/workflows/reminder/a/cancel-task", {"requestId": "cancel", "taskId": "timer:remind"})
    poll_until(lambda: len(list_mismatches(cluster)) == 2, 12)
    mismatches = list_mismatches(cluster)
    cluster.run_checked("replay")
    log_message(cluster.run_checked("release", "list"))
    return not mismatches, "no reported mismatch, as in `pinlog replay`", mismatches


run_case(test_rollback)
