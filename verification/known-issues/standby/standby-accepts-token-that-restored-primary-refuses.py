#!/usr/bin/env python3
"""The standby of a restored or promoted cluster accepts a token that this cluster refuses as unlisted. The token can promote, and is then valid again.

The token was created and revoked after the backup. CONTROL=1 takes the backup after the revocation.
"""

import os
import sys

sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from regions import *


def start_secured_cluster(installation, directory, name, port):
    with open(directory + "/security/admin.token") as file:
        cluster = Cluster(
            installation,
            directory + "/" + name,
            port,
            1,
            {"PINLOG_CA_FILE": directory + "/security/ca.pem", "PINLOG_TOKEN": file.read().strip()},
        )
    cluster.node_options = ["--security-dir", directory + "/security/nodes/127.0.0.1"]
    cluster.start_nodes()
    return cluster


def run_test(installation, directory):
    subprocess.run(
        [installation + "/bin/pinlog", "security", "init", directory + "/security", "127.0.0.1"],
        check=True,
        stdout=subprocess.DEVNULL,
    )
    original = start_secured_cluster(installation, directory, "original", BASE_PORT)
    original.run_checked("cluster", "init", "--partitions", 2)
    original.run_checked("deploy", build_bank_jar(installation, directory), output_limit=40)
    original.run_checked("backup", "create", directory + "/backup")
    token_path = directory + "/former.token"
    with open(token_path, "w") as file:
        file.write(
            max(original.run_checked("token", "create", "former", "--role", "admin", output_limit=1).split(), key=len)
        )
    original.run_checked("token", "list", "--token-file", token_path)
    original.run_checked("token", "revoke", "former")
    if IS_CONTROL:
        original.run_checked("backup", "create", directory + "/backup")
    original.kill_nodes()

    restored = start_secured_cluster(installation, directory, "restored", BASE_PORT + 1)
    restored.run_checked("cluster", "init", "--partitions", 2)
    restored.run_checked("backup", "restore", directory + "/backup", output_limit=100)
    restored.run_command("token", "revoke", "former")
    if restored.run_command("token", "list", "--token-file", token_path)[0] == 0:
        raise RuntimeError("Expected the restored cluster to refuse the token")

    start_shipper(restored, directory + "/location")
    standby = start_secured_cluster(installation, directory, "standby", BASE_PORT + 2)
    standby.run_checked("cluster", "init", "--partitions", 2, "--standby-of", directory + "/location")
    time.sleep(8)
    has_promoted = standby.run_command("cluster", "promote", "--token-file", token_path)[0] == 0
    standby.run_checked("cluster", "promote", output_limit=80)
    is_valid = standby.run_command("workflow", "list", "--token-file", token_path)[0] == 0
    return (
        not has_promoted and not is_valid,
        "the token neither promotes the standby nor works afterwards",
        "promoted: %s, valid afterwards: %s" % (has_promoted, is_valid),
    )


run_case(run_test)
