#!/usr/bin/env python3
"""A one-core node reports more CPU use than its core has, because it counts its unniced store threads twice.

Three nodes have one core each (the script needs four). A TCP proxy in front of each node reads cpu_percent from
its heartbeats, which no metric exposes. The reference is all non-idle time of that core in /proc/stat, niced time included.
CONTROL=1 tells the JVMs that they have two processors, so that no thread is reniced. They still run on one core.
"""

# Intermittent: it depends on the speed of the machine.
import os
import socket
import statistics
import sys
import threading
import time

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from fixture import *

PROXY_OFFSET = 10
RATE = int(os.environ.get("RATE", 900))
TOLERANCE_PERCENT = 3
HEARTBEAT_FRAME_TYPE, LEADERSHIP_FIELD, CPU_PERCENT_FIELD = 2, 170, 290
reports = [[], [], []]


def read_varint(data, offset):
    value = shift = 0
    while True:
        value |= (data[offset] & 127) << shift
        offset, shift = offset + 1, shift + 7
        if data[offset - 1] < 128:
            return value, offset


def parse_fields(data):
    fields, offset = {}, 0
    while offset < len(data):
        tag, offset = read_varint(data, offset)
        if tag & 7 in (0, 2):
            value, offset = read_varint(data, offset)
            if tag & 7 == 2:
                value, offset = data[offset : offset + value], offset + value
            fields[tag >> 3] = value
        else:
            offset += 8 if tag & 7 == 1 else 4
    return fields


def forward_bytes(source, destination, node_index=None):
    """With node_index, records the heartbeats of that node."""
    buffer = b""
    try:
        while data := source.recv(1 << 16):
            destination.sendall(data)
            buffer += data if node_index is not None else b""
            while len(buffer) >= 9 and len(buffer) >= (end := 9 + int.from_bytes(buffer[:4], "big")):
                if buffer[8] == HEARTBEAT_FRAME_TYPE:
                    report = parse_fields(parse_fields(buffer[9:end]).get(LEADERSHIP_FIELD, b""))
                    reports[node_index].append((get_time_ms(), report.get(CPU_PERCENT_FIELD, 0)))
                buffer = buffer[end:]
    except OSError:
        pass
    source.close()
    destination.close()


def serve_connection(caller, node_index):
    try:
        node = socket.create_connection(("127.0.0.1", BASE_PORT + node_index))
        is_peer = caller.recv(4, socket.MSG_PEEK | socket.MSG_WAITALL) == b"PLOG"
    except OSError:
        return caller.close()
    for connection in (caller, node):
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    threading.Thread(target=forward_bytes, args=[caller, node], daemon=True).start()
    forward_bytes(node, caller, node_index if is_peer else None)


def run_proxy(node_index):
    listener = socket.create_server(("127.0.0.1", BASE_PORT + PROXY_OFFSET + node_index))
    while True:
        threading.Thread(target=serve_connection, args=[listener.accept()[0], node_index], daemon=True).start()


def read_core_ticks(core):
    """Returns the non-idle and the total ticks."""
    with open("/proc/stat") as file:
        ticks = next(list(map(int, line.split()[1:9])) for line in file if line.startswith("cpu%s " % core))
    return sum(ticks) - ticks[3] - ticks[4], sum(ticks)


def test_cpu_use(installation, work_directory):
    cores = [str(core) for core in sorted(os.sched_getaffinity(0))]
    if len(cores) < 4:
        raise RuntimeError("Expected at least 4 cores, found %d" % len(cores))
    os.sched_setaffinity(0, map(int, cores[:-3]))
    for index in range(3):
        threading.Thread(target=run_proxy, args=[index], daemon=True).start()
    cluster = Cluster(
        installation,
        work_directory,
        3,
        "-XX:ActiveProcessorCount=2" if IS_CONTROL else "",
        core_lists=cores[-3:],
        advertise_offset=PROXY_OFFSET,
    ).create_cluster(4)
    load = Load(cluster, RATE, 1000)
    time.sleep(int(os.environ.get("WARM_UP_SECONDS", 30)))
    start_ms, initial_ticks = get_time_ms(), [read_core_ticks(core) for core in cores[-3:]]
    time.sleep(10)
    excesses = []
    for index, core in enumerate(cores[-3:]):
        busy_ticks, total_ticks = (last - first for first, last in zip(initial_ticks[index], read_core_ticks(core)))
        samples = [percent for time_ms, percent in reports[index] if time_ms >= start_ms + 500]
        if samples:
            excesses.append(round(statistics.mean(samples) - 100 * busy_ticks / total_ticks))
            log_message(
                "Node %d reports %.0f%%, and its core is %.0f%% busy"
                % (index, statistics.mean(samples), 100 * busy_ticks / total_ticks)
            )
    load.stop_load()
    return (
        max(excesses) <= TOLERANCE_PERCENT,
        "reports at most %d points above the core's use" % TOLERANCE_PERCENT,
        "%s points" % excesses,
    )


run_case(test_cpu_use)
