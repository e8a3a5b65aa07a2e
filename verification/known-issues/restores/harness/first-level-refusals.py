#!/usr/bin/env python3
"""Follows refusals of feature level 1 through expiry, splits, a mixed cluster, finalization, purges and restores.

Needs the unpacked releases 0.1.0 in PREVIOUS_RELEASE and 0.2.0 in PREVIOUS_INSTALLATION.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "..", "retention", "lib"))
from wallets import *

RECEIVER_COUNT = 24
violations = []


def upgrade_node(cluster, index, product_directory):
    cluster.stop_node(index)
    cluster.launcher = product_directory + "/bin/pinlog"
    cluster.start_node(index)
    cluster.wait_until_healthy()


def expire_receivers(cluster, remainder):
    stream_ids = ["wallet/receiver%d" % index for index in range(remainder, RECEIVER_COUNT, 4)]
    for stream_id in stream_ids:
        cluster.send_signal(stream_id, "Close")
    wait_until(lambda: all(map(cluster.is_deleted, stream_ids)), 90, "the receivers' expiry")


def check_command(cluster, *arguments):
    if cluster.run_logged(*arguments)[0] != 0:
        violations.append(arguments)


def check_purge(cluster, remainders):
    check_command(cluster, "cluster", "purge")
    for remainder in range(4):
        files = cluster.list_files_containing("OWNER%dEND" % remainder)
        log_message("Files with the owners of remainder %d:" % remainder, files)
        if files and remainder in remainders:
            violations.append((cluster.directory, remainder, files))


def reproduce():
    first_directory, second_directory = os.environ["PREVIOUS_RELEASE"], os.environ["PREVIOUS_INSTALLATION"]
    rejection = 'if (!wallet.owner().isEmpty()) throw context.rejectSignal("Frozen: " + wallet.owner());'
    cluster = Cluster(3, product_directory=first_directory).start_cluster()
    cluster.run_checked("deploy", build_release("first", first_directory, ON_CREDIT=rejection))
    for index in range(3):
        cluster.stop_node(index)
    cluster.launcher = second_directory + "/bin/pinlog"
    for index in range(3):
        cluster.start_node(index)
    cluster.wait_until_healthy()
    cluster.send_signal("wallet/sender", "Open", owner="sender")
    for index in range(RECEIVER_COUNT):
        cluster.send_signal("wallet/receiver%d" % index, "Open", owner="OWNER%dEND" % (index % 4))
        cluster.send_signal("wallet/sender", "Pay", payee="wallet/receiver%d" % index)
        cluster.send_signal("wallet/sender", "Pay", payee="wallet/unstarted%d" % index)
    wait_until(lambda: cluster.list_types("wallet/sender").count("SignalFailed") == 2 * RECEIVER_COUNT, 60, "refusals")
    check_command(cluster, "cluster", "finalize-upgrade")
    cluster.call_checked("/v1/retention/wallet", {"closedAfterMs": 1000, "noticePeriodMs": 1000}, "PUT")
    cluster.send_signal("wallet/sender", "Close")
    expire_receivers(cluster, 0)
    check_command(cluster, "cluster", "split", 1)
    upgrade_node(cluster, 0, PRODUCT_DIRECTORY)
    expire_receivers(cluster, 1)
    log_message("Deletion in a mixed cluster:", cluster.delete_workflow("wallet/unstarted0"))
    check_command(cluster, "cluster", "scrub")
    for index in (1, 2):
        upgrade_node(cluster, index, PRODUCT_DIRECTORY)
    check_command(cluster, "backup", "create", WORK_DIRECTORY + "/backup")
    check_command(cluster, "cluster", "split", 2)
    check_command(cluster, "cluster", "finalize-upgrade")
    expire_receivers(cluster, 2)
    statuses = [cluster.delete_workflow("wallet/unstarted%d" % index)[0] for index in range(RECEIVER_COUNT)]
    if set(statuses) != {200}:
        violations.append(statuses)
    check_command(cluster, "cluster", "scrub")
    check_purge(cluster, (0, 1, 2))
    cluster.stop_cluster()

    restored = Cluster(name="restored", port_offset=3).start_cluster(8)
    check_command(restored, "backup", "restore", WORK_DIRECTORY + "/backup")
    log_message("Deletion in the restored cluster:", restored.delete_workflow("wallet/unstarted1"))
    check_purge(restored, (0, 1))
    return not violations, "no violation", violations


run_reproduction(reproduce)
