#!/usr/bin/env python3
"""Version 2 ramps with a faulty handler, and `--ramp 0` pauses it. A hotfix of the handler then becomes the current
release, but the workflows of version 2 still pay -100 cents.

MODE=deploy   (default) Everything runs on the installation. CONTROL=1 ends the ramp with `rollback` instead of pausing it.
MODE=upgrade  The deploys run on RELEASE_0_2_0, where the hotfix works. The node then restarts on the installation.
              CONTROL=1 restarts it on RELEASE_0_2_0.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../records/lib"))
from cluster import *

SOURCE = """
import io.pinlog.sdk.*;
sealed interface Event {}
record Approve() implements Event {}
@Internal record Paid(int cents) implements Event {}
record Pay(int cents) {}
record Claim(int paidCents) {}
@Workflow(type = "claim", version = %d, startsOn = Approve.class)
class ClaimLogic implements Logic<Claim, Event> {
  public Claim createInitialState() { return new Claim(0); }
  public Claim applyEvent(Claim claim, Event event, Context context) {
    if (event instanceof Paid paid) return new Claim(paid.cents());
    context.scheduleEffect("pay", new Pay(100));
    return new Claim(0);
  }
}
@Effect(type = "claim", name = "pay")
class PayHandler implements EffectHandler<Pay, Event> {
  public Event runEffect(Pay pay, EffectContext context) { return new Paid(%spay.cents()); }
  public Event createFailureEvent(Pay pay, String message) { return new Paid(-1); }
}
"""


def reproduce(product_directory, directory, base_port, is_control):
    is_upgrade = os.environ.get("MODE") == "upgrade"
    first_directory = os.environ["RELEASE_0_2_0"] if is_upgrade else product_directory
    jar_paths = {
        name: build_jar(first_directory, directory, name, SOURCE % values)
        for name, values in dict(first=(1, "-"), ramping=(2, "-"), hotfix=(1, "")).items()
    }
    cluster = start_cluster(first_directory, directory, base_port)

    def pay_claim(stream_id, request_id):
        """Returns the stream's logic version and the paid cents."""
        version = send_checked(cluster, stream_id, request_id, "Approve")["logicVersion"]
        return version, wait_until(lambda: query_workflow(cluster, stream_id)["state"]["paidCents"], 60, "a payment")

    cluster.run_checked("deploy", jar_paths["first"])
    cluster.run_checked("deploy", jar_paths["ramping"], "--ramp", 50)
    stream_ids = ("claim/%d" % index for index in range(100))
    stream_id = next(stream_id for stream_id in stream_ids if pay_claim(stream_id, "first")[0] == 2)
    if is_control and not is_upgrade:
        cluster.run_checked("rollback", "claim")
    else:
        cluster.run_checked("deploy", jar_paths["ramping"], "--ramp", 0)
    log_message(cluster.run_checked("deploy", jar_paths["hotfix"]))
    assert pay_claim("claim/new", "first") == (1, 100), "Expected the hotfix for version 1"
    if is_upgrade:
        assert pay_claim(stream_id, "before") == (2, 100), "Expected the hotfix for version 2 before the upgrade"
        cluster.stop_cluster()
        if not is_control:
            cluster.launcher = product_directory + "/bin/pinlog"
        cluster.start_node(0)
        cluster.wait_until_healthy()
    cents = pay_claim(stream_id, "second")[1]
    return "100 cents paid", "%d cents paid" % cents, cents == 100


run_reproduction(reproduce)
