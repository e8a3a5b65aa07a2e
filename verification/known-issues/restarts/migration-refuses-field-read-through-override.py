#!/usr/bin/env python3
"""A migration copies a validated IBAN to another field through an overriding method. It is refused as a drop.

Each case is a stream type of its own. CONTROL=1 calls the method on the concrete class.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../records/lib"))
from cluster import *

IBAN = "NO9386011117947"
COMMON_SOURCE = """
import io.pinlog.sdk.*; import java.math.BigInteger;
record Open(String iban) {}
sealed interface Account { default String formatNumber() { return ""; } }
record Cash() implements Account {}
record Iban(String text) implements Account {
  Iban {
    BigInteger digits = new BigInteger(text.substring(4) + "2324" + text.substring(2, 4));
    if (!text.startsWith("NO") || digits.mod(BigInteger.valueOf(97)).intValue() != 1) {
      throw new IllegalArgumentException("Invalid IBAN " + text);
    }
  }
  public String formatNumber() { return text; }
}
record OldState(Account account) {}
record NewState(String accountNumber) {}
class StateMapper { NewState mapState(OldState old) { return new NewState(""); } }
class IbanMapper extends StateMapper {
  public NewState mapState(OldState old) { return new NewState(((Iban) old.account()).text()); }
}
"""
OLD_SOURCE = """
@Workflow(application = "claims", type = "%(name)s", version = 1, startsOn = Open.class)
class %(name)sLogic implements Logic<OldState, Open> {
  public OldState applyEvent(OldState state, Open open, Context context) { return new OldState(new Iban(open.iban())); }
}
"""
NEW_SOURCE = """
@Workflow(application = "claims", type = "%(name)s", version = 2, startsOn = Open.class)
class %(name)sLogic implements Logic<NewState, Open> {
  public NewState applyEvent(NewState state, Open open, Context context) { return new NewState(open.iban()); }
  @Migration(from = 1) static NewState migrateState(OldState old) { %(statements)s }
}
"""
# Maps each stream type to the migration's statements, the receiver's abstract type and its concrete class.
CASES = {
    "variant": ("return new NewState(((%s) old.account()).formatNumber());", "Account", "Iban"),
    "mapper": ("%s mapper = new IbanMapper(); return mapper.mapState(old);", "StateMapper", "IbanMapper"),
}


def create_source(template, is_control):
    return COMMON_SOURCE + "".join(
        template % dict(name=name, statements=statements % (concrete_class if is_control else abstract_type))
        for name, (statements, abstract_type, concrete_class) in CASES.items()
    )


def reproduce(product_directory, directory, base_port, is_control):
    cluster = start_cluster(product_directory, directory, base_port)
    deploy_checked(cluster, build_jar(product_directory, directory, "old", create_source(OLD_SOURCE, is_control)))
    for name in CASES:
        send_checked(cluster, name + "/a", "open", "Open", iban=IBAN)
    deploy_checked(cluster, build_jar(product_directory, directory, "new", create_source(NEW_SOURCE, is_control)))
    refused_types = []
    for name in CASES:
        arguments = ("workflow", "migrate", name, "--from", 1, "--to", 2)
        exit_code, output = cluster.run_command(*arguments)
        log_message(name, "exit code", exit_code, output)
        if exit_code != 0:
            assert "--drop-field" in output, "Expected a refusal that names --drop-field"
            refused_types.append(name)
            cluster.run_checked(*arguments, "--drop-field", "account")
        state = query_workflow(cluster, name + "/a")["state"]
        assert state == {"accountNumber": IBAN}, "Expected accountNumber %s, got state %s" % (IBAN, state)
    return "no refusal", "refusals of %s" % refused_types, not refused_types


run_reproduction(reproduce)
