#!/usr/bin/env python3
"""An undo of the last Deposit discards a correct Deposit that arrives while it reads, and keeps the wrong one.

docs/repair.md: signals that arrive meanwhile count as later signals, which --undo-signal applies again.
Each step computes for about 0.5 ms, so that a history of 6,000 records takes seconds to replay.
CONTROL=1 sends the concurrent signal with another type. MODE=since undoes every Deposit since a time.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../retention/lib"))
from cluster import *
from concurrent.futures import ThreadPoolExecutor

SOURCE = """
import io.pinlog.sdk.*; import java.util.*;
sealed interface Event permits Scan, Deposit, Refund {}
record Scan() implements Event {}
record Deposit(String name) implements Event {}
record Refund(String name) implements Event {}
record Account(long checksum, List<String> entries) {}
@Workflow(type = "account", version = 1, startsOn = Scan.class)
class AccountLogic implements Logic<Account, Event> {
  public Account createInitialState() { return new Account(1, new ArrayList<>()); }
  public Account applyEvent(Account account, Event event, Context context) {
    long checksum = account.checksum();
    for (int index = 0; index < 60_000; index++) checksum = (checksum * 31 + index) % 1_000_003;
    if (event instanceof Deposit deposit) account.entries().add(deposit.name());
    if (event instanceof Refund refund) account.entries().add(refund.name());
    return new Account(checksum, account.entries());
  }
}"""
RECORD_COUNT = 6000


def reproduce():
    cluster = Cluster().start_cluster(1)
    cluster.run_checked("deploy", build_jar("account", SOURCE))
    with ThreadPoolExecutor(64) as pool:
        list(pool.map(lambda _: cluster.send_signal("account/a", "Scan"), range(RECORD_COUNT)))
        request = {"requestId": "undo", "undoSignal": "Deposit"}
        if os.environ.get("MODE") == "since":
            request["sinceTimeMs"] = int(time.time() * 1000) - 1000
        cluster.send_signal("account/a", "Deposit", name="wrong")
        log_message("Sending the reset")
        reset = pool.submit(cluster.call_checked, "/v1/workflows/account/a/reset", request)
        time.sleep(1)
        assert not reset.done(), "Expected a reset of more than 1 s, got %s" % reset.result()
        log_message(cluster.send_signal("account/a", "Refund" if IS_CONTROL else "Deposit", name="correct"))
        log_message(reset.result())
    entries = cluster.query_workflow("account/a")["state"]["entries"]
    return entries == ["correct"], "entries ['correct']", "entries %s" % entries


run_reproduction(reproduce)
