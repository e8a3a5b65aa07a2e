#!/usr/bin/env python3
"""`release retire` removes the release that supplies a handler's hotfix, if an older release supplies another handler.
Open workflows then run the older release's faulty handler again.

CONTROL=1 omits the other handler, and the retirement is refused.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from payments import *

LOGIC = """
import io.pinlog.sdk.*;
sealed interface Event {}
record Pay() implements Event {}
@Internal record Charged(long cents) implements Event {}
record Request() {}
record Total(long cents) {}
@Workflow(type = "account", version = %d, startsOn = Pay.class)
class AccountLogic implements Logic<Total, Event> {
  public Total createInitialState() { return new Total(0); }
  public Total applyEvent(Total total, Event event, Context context) {
    if (event instanceof Charged charged) return new Total(charged.cents());
    %s
    return new Total(0);
  }
}"""
HANDLER = """
@Effect(type = "account", name = "%(name)s")
class Handler_%(name)s implements EffectHandler<Request, Charged> {
  public Charged runEffect(Request request, EffectContext context) { return new Charged(%(cents)d); }
  public Charged createFailureEvent(Request request, String message) { return new Charged(-1); }
}"""


def build_effect_release(name, version, effect_name, cents_by_handler):
    statement = 'context.scheduleEffect("%s", new Request());' % effect_name
    handlers = [HANDLER % {"name": handler, "cents": cents} for handler, cents in cents_by_handler.items()]
    return build_jar(name, LOGIC % (version, statement) + "".join(handlers))


def run_effect(cluster, stream_id):
    cluster.send_signal(stream_id, "Pay")
    return wait_until(lambda: cluster.query_workflow(stream_id)["state"]["cents"], 60, "an effect's result")


def reproduce():
    cluster = Cluster(1).start_cluster(1)
    first_effect = "charge" if IS_CONTROL else "notify"
    cluster.run_checked("deploy", build_effect_release("first", 1, first_effect, {first_effect: 1, "charge": 50}))
    cluster.run_checked("deploy", build_effect_release("second", 2, "charge", {"charge": 50}))
    results = [run_effect(cluster, "account/a")]
    hotfix = build_effect_release("hotfix", 2, "charge", {"charge": 500})
    cluster.run_checked("deploy", hotfix)
    log_message(cluster.run_checked("deploy", build_effect_release("last", 3, "debit", {"debit": 2})))
    results.append(run_effect(cluster, "account/a"))
    cluster.run_logged("release", "retire", compute_release_hash(hotfix), "--dry-run")
    cluster.run_logged("release", "retire", compute_release_hash(hotfix))
    results.append(run_effect(cluster, "account/a"))
    return results == [50, 500, 500], [50, 500, 500], results


run_reproduction(reproduce)
