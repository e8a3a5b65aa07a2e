#!/usr/bin/env python3
"""A deploy that full disks refuse makes every node ineligible, so no leadership moves any more.

All three disks have 100 MiB free, which is below the reserve. `deploy --dry-run` fails with DISK_FULL.
MODE=worker (default) then pauses the leader's worker, and measures a query. MODE=drain drains the leader.
CONTROL=1 omits the dry run. Needs a C compiler.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../maintenance/lib"))
from wallets import *


def reproduce():
    library, free_bytes_path = WORK_DIRECTORY + "/free_space.so", WORK_DIRECTORY + "/free-bytes"
    source = LIBRARY_DIRECTORY + "/../../retention/lib/free_space.c"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)
    first_jar, second_jar = build_release("first"), build_release("second", VERSION=2)
    cluster = Cluster(3)
    for index in range(3):
        cluster.node_environments[index] = {"LD_PRELOAD": library, "FREE_BYTES_PATH": free_bytes_path}
    cluster.start_cluster(1)
    cluster.run_checked("deploy", first_jar)
    cluster.send_signal("wallet/a", "Open", owner="owner")
    wait_until(lambda: cluster.call_checked("/v1/cluster")["balanced"], 60, "a balanced cluster")
    with open(free_bytes_path, "w") as file:
        file.write(str(100 << 20))
    time.sleep(5)
    if not IS_CONTROL:
        cluster.run_logged("deploy", second_jar, "--dry-run")
    time.sleep(5)
    status_text = cluster.run_checked("cluster", "status")
    print(status_text)
    address = next(line.split()[2] for line in status_text.splitlines() if "0-16383" in line)
    cluster.call_checked("/v1/workflows/wallet/a")
    if os.environ.get("MODE") == "drain":
        exit_code = cluster.run_logged("cluster", "drain", address, "--timeout", 40)[0]
        return exit_code == 0, "the drain exits 0", "exit code %s" % exit_code
    for pid in cluster.get_node_pids(cluster.addresses.split(",").index(address))[1:]:
        os.kill(pid, signal.SIGSTOP)
    start_time = get_time()
    cluster.call_checked("/v1/workflows/wallet/a")
    duration_seconds = get_time() - start_time
    return duration_seconds < 10, "a query within 10 s", "%.1f s" % duration_seconds


run_reproduction(reproduce)
