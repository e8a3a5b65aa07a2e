#!/usr/bin/env python3
"""K59: row projectors that are stuck in a regular expression take a thread for each partition, and stop every application.

One node leads 64 partitions. An application has three projections that validate an e-mail address. Its workflows accept
a malformed address, on which the expression backtracks without end. The script then measures the steps of another
application, and deploys the fix that docs/workers.md recommends. CONTROL=1 sends a valid address.
"""
import os, sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from bystander import *

PROJECTION_COUNT = int(os.environ.get("PROJECTION_COUNT", 3))
PARTITION_COUNT = int(os.environ.get("PARTITION_COUNT", 64))
NODE_COUNT = int(os.environ.get("NODE_COUNT", 1))
LOGIC = r"""
import io.pinlog.sdk.*; import java.util.regex.Pattern;
record Register(String address) {}
record Account(String address) {}
@Workflow(type = "account", version = VERSION, startsOn = Register.class)
class AccountLogic implements Logic<Account, Register> {
  public Account applyEvent(Account account, Register register, Context context) { return new Account(register.address()); }
}
"""
PROJECTION = r"""
@Projection(type = "account", name = "addresses-INDEX")
class AddressesINDEX implements Projector<Register, Long> {
  public void applyEvent(Register register, RecordInfo record, Rows<Long> rows) {
    rows.mergeRow(Pattern.matches("EXPRESSION@example\\.com", register.address()) ? "valid" : "invalid", 1L);
  }
  public Long mergeRows(Long left, Long right) { return left + right; }
}
"""


def create_source(version, expression):
    return LOGIC.replace("VERSION", str(version)) + "".join(
        PROJECTION.replace("INDEX", str(index)).replace("EXPRESSION", expression) for index in range(PROJECTION_COUNT)
    )


def reproduce(product_directory, directory, base_port, is_control):
    cluster = Cluster(product_directory, directory, base_port, node_count=NODE_COUNT).start_cluster(PARTITION_COUNT)
    cluster.deploy_checked(build_jar(product_directory, directory, "faulty", create_source(1, r"([a-z]+\\.?){1,32}")))
    fixed_jar = build_jar(product_directory, directory, "fixed", create_source(2, r"[a-z.]+"))
    bystander = Bystander(cluster, product_directory, directory)
    address = "a" * 60 + ("@example.com" if is_control else "@example.org")

    def register_accounts(first_key):
        for key in range(first_key, 6 * PARTITION_COUNT, 48):
            if (
                cluster.send_signal("account/%d" % key, "r", "Register", {"address": address}, timeout_seconds=0)[0]
                != 200
            ):
                return

    senders = [threading.Thread(target=register_accounts, args=(key,), daemon=True) for key in range(48)]
    for sender in senders:
        sender.start()
    time.sleep(15)
    bystander.start_signals(timeout_seconds=10)
    time.sleep(10)
    bystander.stop_signals()
    log_message(
        "other application:", bystander.describe_samples(), "; readiness:", cluster.send_request("/health/ready")
    )
    exit_code, output = cluster.run_command("deploy", fixed_jar, timeout_seconds=45)
    log_message("deploy of the fix:", exit_code, output[-200:])
    return (
        "each step of the other application succeeds, and the fix can be deployed",
        "%s; the deploy's exit code is %d" % (bystander.describe_samples(), exit_code),
        bystander.get_failure_count() == 0 and exit_code == 0,
    )


run_reproduction(reproduce)
