#!/usr/bin/env python3
"""Many workflows are parked with a large kept effect result. After the fix is deployed, all of them must continue.

CONTROL=1 uses results of 1 KB.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../retention/lib"))
from cluster import *

SOURCE = """
import io.pinlog.sdk.*;
sealed interface Event permits Open, Fetched {}
record Open() implements Event {}
@Internal record Fetched(String document) implements Event {}
record Fetch() {}
record Claim(int length) {}
@Workflow(type = "claim", version = 1, startsOn = Open.class)
class ClaimLogic implements Logic<Claim, Event> {
  public Claim createInitialState() { return new Claim(0); }
  public Claim applyEvent(Claim claim, Event event, Context context) {
    if (event instanceof Fetched fetched) { %s }
    context.scheduleEffect("fetch", new Fetch());
    return claim;
  }
}
@Effect(type = "claim", name = "fetch", maxConcurrency = 2)
class FetchHandler implements EffectHandler<Fetch, Event> {
  public Event runEffect(Fetch fetch, EffectContext context) throws Exception {
    Thread.sleep(20);
    return new Fetched("x".repeat(%d));
  }
  public Event createFailureEvent(Fetch fetch, String message) { return new Fetched(""); }
}"""
FAULT = 'throw new IllegalStateException("unexpected event");'
FIX = "return context.completeWorkflow(new Claim(fetched.document().length()));"
RESULT_BYTES = 1000 if IS_CONTROL else int(os.environ.get("RESULT_BYTES", 1_000_000))
WORKFLOW_COUNT = int(os.environ.get("WORKFLOW_COUNT", 400))


def count_workflows(cluster, status):
    return len(cluster.call_checked("/v1/streams?type=claim&limit=10000&status=" + status)["streams"])


def reproduce():
    cluster = Cluster(java_options="-Xmx768m").start_cluster(2)
    cluster.run_checked("deploy", build_jar("faulty", SOURCE % (FAULT, RESULT_BYTES)))
    for index in range(WORKFLOW_COUNT):
        cluster.send_signal("claim/%d" % index, "Open")
        if index % 10 == 9:
            wait_until(lambda: count_workflows(cluster, "parked") > index, 60, "parked workflows", 0.05)
    log_message("All workflows are parked")
    cluster.run_logged("deploy", build_jar("fixed", SOURCE % (FIX, RESULT_BYTES)), "--takeover")
    cluster.run_logged("finalize", "claim")
    poll_until(lambda: count_workflows(cluster, "completed") == WORKFLOW_COUNT, 60, 1)
    completed_count = count_workflows(cluster, "completed")
    log_message(completed_count, "workflows have completed")
    with open(cluster.directory + "/node0.log") as log_file:
        error_count = log_file.read().count("OutOfMemoryError")
    return (
        completed_count == WORKFLOW_COUNT and not error_count,
        "%d completed workflows, and no OutOfMemoryError" % WORKFLOW_COUNT,
        "%d completed, %d parked, %d OutOfMemoryErrors"
        % (completed_count, count_workflows(cluster, "parked"), error_count),
    )


run_reproduction(reproduce)
