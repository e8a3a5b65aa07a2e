#!/usr/bin/env python3
"""K58: a regular expression that backtracks without end in one application's logic restarts the workers of all applications.

Twelve signals with one malformed e-mail address reach the logic. Each fails with LOGIC_FAILED, as documented. 24 s later
every worker restarts at the same time, and the steps of another application wait for more than the 2 s of P13.
CONTROL=1 sends a valid address.
"""
import os, sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from bystander import *

LOGIC = r"""
import io.pinlog.sdk.*; import java.util.regex.Pattern;
record Register(String address) {}
record Account(boolean isValid) {}
@Workflow(type = "account", version = 1, startsOn = Register.class)
class AccountLogic implements Logic<Account, Register> {
  public Account applyEvent(Account account, Register register, Context context) {
    return new Account(Pattern.matches("([a-z]+\\.?){1,32}@example\\.com", register.address()));
  }
}
"""


def reproduce(product_directory, directory, base_port, is_control):
    cluster = Cluster(product_directory, directory, base_port, store_heap="384m", worker_heap="384m").start_cluster(8)
    cluster.deploy_checked(build_jar(product_directory, directory, "account", LOGIC))
    bystander = Bystander(cluster, product_directory, directory)
    list_workers = lambda: [cluster.get_worker_pids(index) for index in range(3)]
    initial_workers = list_workers()
    bystander.start_signals()
    address = "a" * 60 + ("@example.com" if is_control else "@example.org")
    codes = []
    senders = [
        threading.Thread(
            target=lambda key=key: codes.append(
                cluster.send_request(
                    "/v1/workflows/account/%d/signals" % key, create_signal("r", "Register", {"address": address})
                )[1].get("code", "OK")
            )
        )
        for key in range(12)
    ]
    for sender in senders:
        sender.start()
    end_time, restart_time = get_time() + 55, None
    while get_time() < end_time:
        if restart_time is None and list_workers() != initial_workers:
            restart_time = get_time()
        time.sleep(0.1)
    bystander.stop_signals()
    restart_count = sum(before != after for before, after in zip(initial_workers, list_workers()))
    log_message("results of the faulty application's signals:", {code: codes.count(code) for code in set(codes)})
    # Only the steps after a restart count, so that a busy machine alone cannot fail the check.
    delay = max(
        [duration for start, duration, _, _ in bystander.samples if restart_time and start + duration > restart_time],
        default=0,
    )
    return (
        "no worker restart that delays another application's step by more than 2 s",
        "%d of 3 workers restarted; longest step after that: %.1f s; %s"
        % (restart_count, delay, bystander.describe_samples()),
        delay <= 2,
    )


run_reproduction(reproduce)
