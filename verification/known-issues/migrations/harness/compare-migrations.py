#!/usr/bin/env python3
"""Prints the verdict and the state of each migration in CASES. Compare the output of two installations."""
import os, sys
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../records/lib"))
from cluster import *

COMMON_SOURCE = """
import io.pinlog.sdk.*; import java.util.*; import java.math.*; import java.time.*;
record Open() {}
enum Tier { GOLD, BASIC }
interface Converter { String convertCode(String code); }
class UpperConverter implements Converter { public String convertCode(String code) { return code.toUpperCase(Locale.ROOT); } }
class Codes {
  static boolean isValid(String code) { return code != null && code.matches("[A-Z]{3}"); }
  static void checkIban(String text) {
    if (!text.startsWith("NO") || new BigInteger(text.substring(4) + "2324" + text.substring(2, 4)).mod(BigInteger.valueOf(97)).intValue() != 1) throw new IllegalArgumentException("Invalid IBAN " + text);
  }
  static String selectCode(String... codes) { for (String code : codes) if (isValid(code)) return code; return null; }
}
"""
SOURCE = """
@Workflow(application = "cases", type = "%(name)s", version = %(version)d, startsOn = Open.class)
class %(name)sLogic implements Logic<%(name)sLogic.State, Open> {
  static class State { String owner = ""; %(field)s; State copyState() { State copy = new State(); copy.owner = owner; copy.value = value; return copy; } }
  public State createInitialState() { return new State(); }
  public State applyEvent(State state, Open open, Context context) { state.owner = "ann"; state.value = %(value)s; return state; }
  %(migration)s
}
"""
MIGRATION = """@Migration(from = 1) static State migrateState(State old) {
  State next = new State(); next.owner = old.owner; %s return next; } %s"""
CODE = 'String value = "EUR"'
IBAN = '"NO9386011117947"'
# Maps each stream type to (field declaration, stored value, migration statements, other members).
CASES = {
    "keepif": (CODE, "null", "if (Codes.isValid(old.value)) next.value = old.value;", ""),
    "keepternary": (CODE, "null", 'next.value = Codes.isValid(old.value) ? old.value : "EUR";', ""),
    "keepreturnold": (CODE, "null", "if (Codes.isValid(old.value)) return old;", ""),
    "keepreturnoldnull": (CODE, "null", "if (old.value != null) return old;", ""),
    "keepreturnoldminimum": ("int value = 30", "0", "if (old.value >= 30) return old;", ""),
    "keepreturnoldplain": ("int value", "0", "if (old.value >= 30) return old; next.value = 30;", ""),
    "keepinplace": (CODE, "null", 'if (!Codes.isValid(old.value)) old.value = "EUR"; next = old;', ""),
    "keepsetter": (
        CODE,
        "null",
        "if (!Codes.isValid(old.value)) setDefault(old); next = old;",
        'static void setDefault(State state) { state.value = "EUR"; }',
    ),
    "keepcopy": (CODE, "null", 'next = old.copyState(); if (!Codes.isValid(old.value)) next.value = "EUR";', ""),
    "keepoptional": (
        CODE,
        "null",
        'next.value = Optional.ofNullable(old.value).filter(Codes::isValid).orElse("EUR");',
        "",
    ),
    "keepifpresent": (
        CODE,
        "null",
        "Optional.ofNullable(old.value).filter(Codes::isValid).ifPresent(code -> next.value = code);",
        "",
    ),
    "keepinterface": (
        CODE,
        "null",
        "Converter converter = new UpperConverter(); if (Codes.isValid(old.value)) next.value = converter.convertCode(old.value);",
        "",
    ),
    "keepformat": (
        CODE,
        "null",
        'if (Codes.isValid(old.value)) next.value = String.format(Locale.ROOT, "ISO-%s", old.value);',
        "",
    ),
    "keepconcat": (CODE, "null", 'if (Codes.isValid(old.value)) next.value = "ISO-" + old.value;', ""),
    "keepbuilder": (
        CODE,
        "null",
        "if (Codes.isValid(old.value)) { StringBuilder text = new StringBuilder(); text.append(old.value); next.value = text.toString(); }",
        "",
    ),
    "keepvarargs": (CODE, "null", 'next.value = Codes.selectCode(old.value, "EUR");', ""),
    "keepswitch": (CODE, '""', 'next.value = switch (old.value) { case "dollar" -> "USD"; default -> "EUR"; };', ""),
    "keeplist": (
        'List<String> value = new ArrayList<>(List.of("EUR"))',
        "new ArrayList<>()",
        'if (old.value.isEmpty()) old.value.add("EUR"); next = old;',
        "",
    ),
    "dropplain": (CODE, "null", "", ""),
    "dropguard": (
        CODE,
        "null",
        'if (old.value != null && !Codes.isValid(old.value)) throw new IllegalStateException("Invalid value");',
        "",
    ),
    "dropguardlong": (
        "Long value = 500L",
        "null",
        'if (old.value != null && old.value < 0) throw new IllegalStateException("Invalid value " + old.value);',
        "",
    ),
    "dropguardminimum": (
        "Long value = 500L",
        "null",
        'if (old.value != null && old.value < 100) throw new IllegalStateException("Invalid value");',
        "",
    ),
    "droperrorlist": (
        "Long value = 500L",
        "null",
        'List<String> errors = new ArrayList<>(); if (old.value != null && old.value < 0) errors.add("Invalid value " + old.value); if (!errors.isEmpty()) throw new IllegalStateException(errors.get(0));',
        "",
    ),
    "dropstaticvalidator": ("String value", IBAN, "Codes.checkIban(old.value);", ""),
    "dropvalidator": (
        "String value",
        IBAN,
        "new Validator().checkState(old);",
        "static class Validator { void checkState(State state) { Codes.checkIban(state.value); } }",
    ),
    "dropmapper": (
        "String value",
        IBAN,
        "new Mapper().copyOwner(old, next);",
        "static class Mapper { void copyOwner(State old, State next) { next.owner = old.owner; } }",
    ),
}


def create_source(version):
    return COMMON_SOURCE + "".join(
        SOURCE
        % dict(
            name=name,
            version=version,
            field=field,
            value=value,
            migration=MIGRATION % (statements, members) if version == 2 else "",
        )
        for name, (field, value, statements, members) in CASES.items()
    )


def compare_migrations(product_directory, directory, base_port, is_control):
    cluster = start_cluster(product_directory, directory, base_port)
    deploy_checked(cluster, build_jar(product_directory, directory, "old", create_source(1)))
    for name in CASES:
        send_checked(cluster, name + "/a", "open", "Open")
    deploy_checked(cluster, build_jar(product_directory, directory, "new", create_source(2)))

    def check_migration(name):
        exit_code, output = cluster.run_command("workflow", "migrate", name, "--from", 1, "--to", 2)
        verdict = "migrated" if exit_code == 0 else "refused" if "--drop-field" in output else output
        return name, verdict, query_workflow(cluster, name + "/a")["state"]

    results = list(ThreadPoolExecutor(2).map(check_migration, CASES))
    for result in results:
        print(*result)
    wrong_names = [name for name, verdict, _ in results if (verdict == "migrated") != name.startswith("keep")]
    return "refusals of only the drop cases", "wrong verdicts for %s" % wrong_names, not wrong_names


run_reproduction(compare_migrations)
