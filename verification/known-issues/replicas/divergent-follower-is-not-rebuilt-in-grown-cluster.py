#!/usr/bin/env python3
"""REP5: a replica that differs from the majority of its group must stop answering within seconds, and be rebuilt.

Three nodes grow to twelve. One follower gets a wrong epoch in one stream's head, with a valid checksum, as from faulty memory. It
therefore refuses an append that the other two replicas store. Twenty seconds later the other two nodes are drained.
The trigger is a group whose followers have no other reason to be connected. CONTROL=1 selects one whose followers have. Takes 2 to 3 minutes.
"""

import glob
import os
import struct
import sys
import time

sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from cluster import *

NODE_COUNT = 12
IDLE_CONNECTION_SECONDS = 66


def compute_crc32c(data):
    checksum = 0xFFFFFFFF
    for value in data:
        checksum ^= value
        for _ in range(8):
            checksum = checksum >> 1 ^ (0x82F63B78 if checksum & 1 else 0)
    return checksum ^ 0xFFFFFFFF


def change_epoch(group_directory, writers):
    """Changes the stored epoch of one of writers' streams, keeps the frame's checksum valid, and returns that writer."""
    for path in glob.glob(group_directory + "/*.state.run"):
        with open(path, "r+b") as file:
            content, offset = file.read(), 0
            while offset < len(content):
                checksum, length = struct.unpack_from(">II", content, offset)
                frame = content[offset + 4 : offset + 12 + length]
                for writer in writers:
                    match = (
                        frame.find(bytes([writer.epoch, 0x12, len(writer.owner)]) + writer.owner.encode())
                        if writer.epoch < 127
                        else -1
                    )
                    if match >= 0:
                        changed = frame[:match] + bytes([writer.epoch + 1]) + frame[match + 1 :]
                        file.seek(offset)
                        file.write(
                            struct.pack(">I", checksum ^ compute_crc32c(frame) ^ compute_crc32c(changed)) + changed
                        )
                        return writer
                offset += 12 + length
    return None


def list_busy_pairs(node_ids, groups):
    """Returns the pairs of nodes that exchange entries or reports, or are within three positions in the map."""
    pairs = {frozenset((group["leaderNodeId"], member_id)) for group in groups for member_id in group["replicaNodeIds"]}
    for index, node_id in enumerate(node_ids):
        pairs |= {frozenset((node_id, node_ids[(index + distance) % len(node_ids)])) for distance in (1, 2, 3)}
        pairs.add(frozenset((node_id, node_ids[max(0, index - 1) // 8])))
    return pairs | {frozenset((node_ids[0], member_id)) for member_id in groups[0]["replicaNodeIds"]}


def is_balanced(cluster):
    status = cluster.get_status()
    return len(status.get("nodes", ())) == NODE_COUNT and status["healthy"] and status["balanced"]


def main():
    cluster = create_cluster("divergence", heap="192m").start_cluster("--partitions", 16)
    cluster.run_checked("cluster", "configure", "--partitions", 16)
    writers = [StreamWriter(cluster, "ledger/%d" % index, os.urandom(6).hex()) for index in range(160)]
    for writer in writers:
        writer.append_checked()
    for index in range(3, NODE_COUNT):
        cluster.start_node(index)
    wait_until(lambda: is_balanced(cluster), 240, "a balanced cluster", 1)
    cluster.run_checked("cluster", "configure", "--rebalancing", "false")
    log_message("The cluster has grown")
    status = cluster.get_status()
    indexes = {
        node["node"]["nodeId"]: int(node["node"]["address"].split(":")[1]) - cluster.base_port
        for node in status["nodes"]
    }
    groups = [group["group"] for group in status["groups"]]
    busy_pairs = list_busy_pairs(list(indexes), groups)
    candidates = [(group, frozenset(group["replicaNodeIds"]) - {group["leaderNodeId"]}) for group in groups[1:]]
    log_message(
        "%d of %d partitions have followers without common traffic"
        % (sum(pair not in busy_pairs for _, pair in candidates), len(candidates))
    )
    selected = [(group, min(pair)) for group, pair in candidates if (pair in busy_pairs) == is_control_run()]
    if not selected:
        raise RuntimeError(
            "Expected a partition with such followers, found none; placement is random, so run this again"
        )
    group, follower_id = selected[0]
    cluster.stop_node(indexes[follower_id])
    writer = change_epoch(
        "%s/groups/%s" % (cluster.get_data_directory(indexes[follower_id]), group["groupId"]), writers
    )
    if not writer:
        raise RuntimeError("Expected a stream in group %s, found none" % group["groupId"])
    cluster.start_node(indexes[follower_id])
    wait_until(lambda: is_balanced(cluster), 120, "a balanced cluster", 1)
    time.sleep(IDLE_CONNECTION_SECONDS)
    writer.append_checked("acknowledged")
    time.sleep(20)
    for line in cluster.read_log(indexes[follower_id]).splitlines():
        if "other writes" in line:
            log_message("Follower:", line)
    other_addresses = [
        cluster.get_address(indexes[node_id]) for node_id in group["replicaNodeIds"] if node_id != follower_id
    ]
    log_message(cluster.run_command("cluster", "drain", *other_addresses)[1].splitlines()[-1])
    values = [record["data"] for record in cluster.call_checked(writer.path)["records"]]
    log_message("Records:", values)
    if values != ["x", "acknowledged"]:
        log_message("Scrub:", *cluster.run_command("cluster", "scrub"))
        log_message(
            "Records after the scrub:", [record["data"] for record in cluster.call_checked(writer.path)["records"]]
        )
        print("BUG: expected the acknowledged record; the replica that differed from the majority was never rebuilt")
        return 1
    print("OK: the acknowledged record is there")
    return 0


run_main(main)
