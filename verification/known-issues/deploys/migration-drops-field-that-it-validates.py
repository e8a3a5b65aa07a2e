#!/usr/bin/env python3
"""A migration checks a non-empty IBAN and then discards it. It throws on altered values, so the field counts as used,
and the workflow loses it without --drop-field.

CONTROL=1 omits the check, so the migration is refused.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../retention/lib"))
from cluster import *

SOURCE = """
import io.pinlog.sdk.*; import java.math.BigInteger;
record Report(long cents, String iban) {}
record Claim(long cents, String iban) {}
@Workflow(type = "claim", version = %d, startsOn = Report.class)
class ClaimLogic implements Logic<Claim, Report> {
  public Claim createInitialState() { return new Claim(0, ""); }
  public Claim applyEvent(Claim claim, Report report, Context context) { return new Claim(report.cents(), report.iban()); }
  %s
}"""
MIGRATION = """
  static void checkIban(String iban) {
    BigInteger number = new BigInteger(iban.substring(4) + "2324" + iban.substring(2, 4));
    if (!iban.startsWith("NO") || number.mod(BigInteger.valueOf(97)).intValue() != 1) {
      throw new IllegalArgumentException("Expected a Norwegian IBAN, found " + iban);
    }
  }
  @Migration(from = 1)
  static Claim migrateState(JsonValue old) {
    String iban = old.getField("iban").asString();
    %s
    return new Claim(old.getField("cents").asLong(), "");
  }"""
STATE = {"cents": 250, "iban": "NO9386011117947"}


def reproduce():
    cluster = Cluster().start_cluster(1)
    cluster.run_checked("deploy", build_jar("first", SOURCE % (1, "")))
    cluster.send_signal("claim/a", "Report", **STATE)
    statement = "" if IS_CONTROL else "if (!iban.isEmpty()) checkIban(iban);"
    cluster.run_checked("deploy", build_jar("second", SOURCE % (2, MIGRATION % statement)))
    exit_code, output = cluster.run_logged("workflow", "migrate", "claim", "--from", 1, "--to", 2)
    assert exit_code == 0 or "--drop-field" in output, "Expected exit code 0 or a dropped field: " + output
    state = cluster.query_workflow("claim/a")["state"]
    return state == STATE, "a refused migration, and the state %s" % STATE, state


run_reproduction(reproduce)
