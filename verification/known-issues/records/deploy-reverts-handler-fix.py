#!/usr/bin/env python3
"""A deploy brings back the faulty effect handler that an earlier deploy had fixed.

Release 1 pays twice the amount. Release 2 fixes the handler. Release 3 adds logic version 2, whose handler reads only a new request schema.
docs/deploys.md: the handler then comes from "the last current release that had it". CONTROL=1 gives the effect another name in release 3.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from cluster import *

SOURCE = """
import io.pinlog.sdk.*; import java.util.*;
sealed interface Event permits Open, Settle, Paid {}
record Open() implements Event {}
record Settle() implements Event {}
@Internal record Paid(long cents) implements Event {}
@Schema(version = VERSION) record Pay(long cents FIELDS) {}
record Claim(List<Long> payments) {}
@Workflow(type = "claim", version = VERSION, startsOn = Open.class)
class ClaimLogic implements Logic<Claim, Event> {
  public Claim createInitialState() { return new Claim(new ArrayList<>()); }
  public Claim applyEvent(Claim claim, Event event, Context context) {
    if (event instanceof Settle) context.scheduleEffect("NAME", new Pay(100 ARGUMENTS));
    if (event instanceof Paid paid) claim.payments().add(paid.cents());
    return claim;
  }
}
@Effect(type = "claim", name = "NAME")
class PayoutHandler implements EffectHandler<Pay, Paid> {
  public Paid runEffect(Pay pay, EffectContext context) { return new Paid(FACTOR * pay.cents()); }
  public Paid createFailureEvent(Pay pay, String message) { return new Paid(0); }
}
"""


def reproduce(product_directory, directory, base_port, is_control):
    def build_release(jar_name, version, factor, effect_name="payout"):
        return build_jar(
            product_directory,
            directory,
            jar_name,
            SOURCE.replace("VERSION", str(version))
            .replace("FACTOR", str(factor))
            .replace("NAME", effect_name)
            .replace("FIELDS", ", String currency" * (version - 1))
            .replace("ARGUMENTS", ', "EUR"' * (version - 1)),
        )

    jars = [
        build_release("faulty", 1, 2),
        build_release("fixed", 1, 1),
        build_release("next", 2, 1, "transfer" if is_control else "payout"),
    ]
    cluster = start_cluster(product_directory, directory, base_port)
    for index, jar in enumerate(jars):
        log_message("pinlog deploy %s:" % os.path.basename(jar), cluster.run_checked("deploy", jar))
        if index == 0:
            send_checked(cluster, "claim/a", "open", "Open")
        send_checked(cluster, "claim/a", "settle-%d" % index, "Settle")
        wait_until(lambda: not query_workflow(cluster, "claim/a")["tasks"], 60, "the result of the effect")
    payments = wait_until(lambda: query_workflow(cluster, "claim/a")["state"]["payments"], 10, "payments")
    return "payments after each deploy: [200, 100, 100]", payments, payments == [200, 100, 100]


run_reproduction(reproduce)
