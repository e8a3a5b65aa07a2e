#!/usr/bin/env python3
"""Runs the load and checker of power/harness/power_load.py in REPRODUCTIONS_DIRECTORY, with its arguments.

In each round all nodes lose power during a split or a join. A minority of the replica count never returns, and is
declared lost. Empty nodes replace them.
"""
import os, sys

sys.dont_write_bytecode = True
OPERATION_SOURCE = """
def add_node():
    index = generator.choice(sorted(set(range(8)) - set(cluster.processes)))
    cluster.seeds = ",".join(map(cluster.get_address, cluster.processes))
    cluster.start_node(index)
    return index


def run_operation():
    operation = "transfer" if len(cluster.processes) == replica_count and generator.random() < 0.3 else "split"
    index, command = generator.choice(list(cluster.processes)), None
    if operation == "split":
        group_ids = [group["group"]["groupId"] for group in cluster.get_status()["groups"][1:]]
        command = cluster.start_command("cluster", "split", generator.choice(group_ids))
    else:
        index = add_node()
    disk = cluster.get_disk(index)
    pattern = generator.choice(["link *", "mkdir */groups/*"] if command else ["rename */manifest", "write */groups/*.run"])
    disk.set_rule(CUT_ALL, pattern, 0 if command else generator.randrange(4))
    deadline = get_time() + 30
    while get_time() < deadline and not disk.get_field("hit_count"):
        time.sleep(0.005)
    indexes = list(cluster.processes)
    lost_indexes = generator.sample(indexes, replica_count // 2)
    log_message(operation, index, disk.get_field("hit_count") and disk.get_last_hit(), "lost:", lost_indexes)
    counts["operation " + operation] += 1
    cluster.cut_power(indexes, generator.choice(["all", "prefix", "random", "data"]), generator)
    if command:
        command.kill()
    for index in indexes:
        if index in lost_indexes:
            shutil.rmtree(cluster.disks.pop(index).directory)
        else:
            cluster.start_node(index)
    for index in cluster.processes:
        wait_until(lambda: send_request(base_port + index, "/health/live")[0] == 200, 90, "a live node")
    time.sleep(3)
    # The removal of the first of two nodes has no quorum, and must be repeated.
    for index in lost_indexes + lost_indexes[:-1]:
        for _ in range(3):
            code, output = cluster.run_command("cluster", "remove", cluster.get_address(index), "--lost", "--yes", timeout_seconds=25)
            log_message("  remove", index, code, output[-300:])
            if code != 1:
                break
    while len(cluster.processes) < replica_count:
        add_node()
    # A cluster is also healthy while its groups lack a replica, until the replacements have joined.
    wait_until(lambda: len(cluster.get_status().get("nodes", [])) >= len(cluster.processes), 90, "all members")
    await_health(operation)
    check_logs()


"""
script_path = os.environ["REPRODUCTIONS_DIRECTORY"] + "/power/harness/power_load.py"
with open(script_path) as file:
    source = file.read().replace("writers_done = ", OPERATION_SOURCE + "writers_done = ")
exec(compile(source, script_path, "exec"), {"__file__": script_path, "__name__": "__main__"})
