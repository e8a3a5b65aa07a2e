#!/usr/bin/env python3
"""A migration stores a faulty takeover's value of an Optional that the view omits, and the rollback does not undo it.

The takeover has the same state class, and forgets to set the discount. The workflow then pays 100 cents instead of 70.
MODE=added: the takeover sets an Optional that must stay empty. MODE=variant: it sets another variant of a sealed interface.
CONTROL=1 makes the same mistake in a field of type long, for which the migration is refused.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../records/lib"))
from cluster import *

SOURCE = """
import io.pinlog.sdk.*; import java.util.*;
sealed interface Event {}
record Open() implements Event {}
record Discount() implements Event {}
record Pay() implements Event {}
sealed interface Adjustment {}
record Rebate(long cents) implements Adjustment {}
record Surcharge(long cents) implements Adjustment {}
record Claim(%(type)s discount, long paidCents) {}
record View(long paidCents) {}
@Workflow(application = "freight", type = "claim", version = %(version)d, startsOn = Open.class)
class ClaimLogic implements Logic<Claim, Event> {
  public Claim createInitialState() { return new Claim(%(initial)s, 0); }
  public Object createView(Claim claim) { return new View(claim.paidCents()); }
  public Claim applyEvent(Claim claim, Event event, Context context) {
    if (event instanceof Discount) return new Claim(%(value)s, 0);
    if (event instanceof Pay) return new Claim(claim.discount(), 100 - (%(cents)s));
    return claim;
  }
  %(migration)s
}
"""
MIGRATION = "@Migration(from = 1) static Claim migrateState(Claim old) { return old; }"
OPTIONAL = ("Optional<Long>", "Optional.empty()", "claim.discount().orElse(0L)")
VARIANT_CENTS = (
    "switch (claim.discount()) { case Rebate rebate -> rebate.cents(); case Surcharge fee -> -fee.cents(); }"
)
# The field's type, its initial value, its amount, the correct value, the faulty value, and the expected payment.
CASES = {
    "": (*OPTIONAL, "Optional.of(30L)", "Optional.empty()", 70),
    "added": (*OPTIONAL, "Optional.empty()", "Optional.of(30L)", 100),
    "variant": ("Adjustment", "new Rebate(0)", VARIANT_CENTS, "new Rebate(30)", "new Surcharge(30)", 70),
    "control": ("long", "0", "claim.discount()", "30", "0", 70),
}


def reproduce(product_directory, directory, base_port, is_control):
    field_type, initial, cents, correct, faulty, expected = CASES[
        "control" if is_control else os.environ.get("MODE", "")
    ]

    def build_claim_jar(name, version, value, migration=""):
        fields = dict(type=field_type, initial=initial, cents=cents, version=version, value=value, migration=migration)
        return build_jar(product_directory, directory, name, SOURCE % fields)

    cluster = start_cluster(product_directory, directory, base_port)
    deploy_checked(cluster, build_claim_jar("original", 1, correct))
    send_checked(cluster, "claim/a", "open", "Open")
    deploy_checked(cluster, build_claim_jar("next", 2, correct, MIGRATION))
    deploy_checked(cluster, build_claim_jar("faulty", 1, faulty), "takeover")
    send_checked(cluster, "claim/a", "discount", "Discount")
    log_message(*cluster.run_command("workflow", "migrate", "claim", "--from", 1, "--to", 2))
    log_message(cluster.run_checked("rollback", "freight"))
    send_checked(cluster, "claim/a", "pay", "Pay")
    paid_cents = query_workflow(cluster, "claim/a")["state"]["paidCents"]
    return "%d cents paid" % expected, "%d cents paid" % paid_cents, paid_cents == expected


run_reproduction(reproduce)
