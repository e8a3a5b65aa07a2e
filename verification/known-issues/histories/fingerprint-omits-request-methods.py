#!/usr/bin/env python3
"""A handler calls a method of its request record. A JAR that fixes that method counts as having the same handler.

MODE=ramp (default): the fix is deployed during a ramp, and the faulty code keeps paying.
MODE=kept: the faulty result has parked the workflow. After the fix the kept result parks it again.
CONTROL=1 has the faulty expression, and its fix, in the handler's class.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../records/lib"))
from cluster import *

SOURCE = """
import io.pinlog.sdk.*;
sealed interface Event {}
record Approve() implements Event {}
@Internal record Paid(long cents) implements Event {}
record Pay(long euros) { long computeCents() { return euros * %(request_factor)d; } }
record Claim(long paidCents) {}
@Workflow(type = "claim", version = %(version)d, startsOn = Approve.class)
class ClaimLogic implements Logic<Claim, Event> {
  public Claim createInitialState() { return new Claim(0); }
  public Claim applyEvent(Claim claim, Event event, Context context) {
    if (event instanceof Paid paid) {
      if (paid.cents() > %(limit)d) throw new IllegalStateException("unexpected amount");
      return new Claim(paid.cents());
    }
    context.scheduleEffect("pay", new Pay(5));
    return new Claim(0);
  }
}
@Effect(type = "claim", name = "pay")
class PayHandler implements EffectHandler<Pay, Event> {
  public Event runEffect(Pay pay, EffectContext context) { return new Paid(pay.computeCents() * %(handler_factor)d); }
  public Event createFailureEvent(Pay pay, String message) { return new Paid(-1); }
}
"""


def reproduce(product_directory, directory, base_port, is_control):
    is_ramp = os.environ.get("MODE", "ramp") == "ramp"

    def deploy_release(name, version, factor, *options):
        request_factor, handler_factor = (1, factor) if is_control else (factor, 1)
        fields = dict(request_factor=request_factor, handler_factor=handler_factor, limit=10000 if is_ramp else 1000)
        jar_path = build_jar(product_directory, directory, name, SOURCE % dict(fields, version=version))
        log_message(cluster.run_checked("deploy", jar_path, *options))

    def approve_claim(stream_id):
        return send_checked(cluster, stream_id, "approve", "Approve")["logicVersion"]

    cluster = start_cluster(product_directory, directory, base_port)
    if is_ramp:
        deploy_release("first", 1, 100)
        deploy_release("faulty", 2, 1000, "--ramp", 10)
        deploy_release("fixed", 2, 100, "--ramp", 50)
        stream_id = next(name for name in ("claim/%d" % index for index in range(100)) if approve_claim(name) == 2)
        wait_until(lambda: query_workflow(cluster, stream_id)["state"]["paidCents"], 60, "the effect's result")
    else:
        stream_id = "claim/a"
        deploy_release("faulty", 1, 1000)
        approve_claim(stream_id)
        wait_until(lambda: query_workflow(cluster, stream_id).get("parking"), 60, "a parked workflow")
        deploy_release("fixed", 1, 100)
        for _ in range(3):
            time.sleep(5)
            if query_workflow(cluster, stream_id).get("parking"):
                cluster.run_command("workflow", "unpark", stream_id)
        time.sleep(5)
    workflow = query_workflow(cluster, stream_id)
    cents = workflow["state"]["paidCents"]
    return "500 cents", "%d cents, parking: %s" % (cents, workflow.get("parking")), cents == 500


run_reproduction(reproduce)
