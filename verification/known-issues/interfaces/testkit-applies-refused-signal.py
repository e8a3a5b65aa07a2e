#!/usr/bin/env python3
"""A transfer's credit is finally refused, and its RefusalHandler throws, which parks it. The account is then opened, and
the transfer migrates to a fix. The cluster keeps the refusal and refunds; WorkflowTester applies the refused credit.

CONTROL=1 uses a RefusalHandler that does not throw."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from comparison import *

SOURCE = """
import io.pinlog.sdk.*;
sealed interface AccountEvent {}
record Open() implements AccountEvent {}
record Credit(long cents) implements AccountEvent {}
record Account(long balance) {}
@Workflow(application = "bank", type = "account", version = 1, startsOn = Open.class)
class AccountLogic implements Logic<Account, AccountEvent> {
  public Account createInitialState() { return new Account(0); }
  public Account applyEvent(Account account, AccountEvent event, Context context) {
    return event instanceof Credit credit ? new Account(account.balance() + credit.cents()) : account;
  }
}
sealed interface TransferEvent {}
record Send() implements TransferEvent {}
@Internal record Refund() implements TransferEvent {}
record Transfer(String status) {}
@Workflow(application = "bank", type = "transfer", version = %d, startsOn = Send.class)
class TransferLogic implements Logic<Transfer, TransferEvent>, RefusalHandler<TransferEvent> {
  public Transfer applyEvent(Transfer transfer, TransferEvent event, Context context) {
    if (event instanceof Refund) return new Transfer("REFUNDED");
    context.sendSignal("account/1", new Credit(100));
    return new Transfer("SENT");
  }
  public TransferEvent createRefusalEvent(SignalRefusal refusal) { %s }
  %s
}"""
REFUND = "return new Refund();"
SOURCES = [
    SOURCE % (1, REFUND if CONTROL else 'throw new IllegalStateException("defect in createRefusalEvent");', ""),
    SOURCE % (2, REFUND, "@Migration(from = 1) static Transfer migrateState(Transfer old) { return old; }"),
]
STATEMENTS = """
tester.sendSignal("transfer/1", "Send", 1, "{}");
runTasks(tester);
tester.sendSignal("account/1", "Open", 1, "{}");
tester.deployRelease(second);
tester.migrateWorkflow("transfer/1", 2);
tester.runDueTasks();
System.out.println(tester.getStateJson("transfer/1"));
System.out.println(tester.getStateJson("account/1"));"""


def compare_states(product_directory):
    fixture = Fixture(product_directory, SOURCES)
    require_success(fixture.cluster.send_signal("transfer/1", "r1", "Send", {}))
    fixture.wait_for_outcome("transfer/1")
    require_success(fixture.cluster.send_signal("account/1", "r2", "Open", {}))
    fixture.migrate_workflows("transfer")
    wait_until(lambda: len(fixture.cluster.read_records("transfer/1")) == 3, 60, "3 records in transfer/1")
    expected = [fixture.get_workflow(stream_id)["state"] for stream_id in ("transfer/1", "account/1")]
    found = fixture.run_tester(STATEMENTS)
    return found == expected, "the cluster's states, %s" % expected, found


run_reproduction(compare_states)
