#!/usr/bin/env python3
"""Runs ../../records/harness/recorder.py, with its arguments, on a cluster of PREVIOUS_INSTALLATION.

Each restart of a node chooses that build or the installation under test at random, until FINALIZE_AFTER_SECONDS have
passed. From then on nodes restart on the new build, and the upgrade is finalized under load. Reports can be known bugs
of the previous build.
"""
import os, random, runpy, sys, threading, time

sys.dont_write_bytecode = True
HARNESS_DIRECTORY = os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../records/harness")
sys.path.insert(0, HARNESS_DIRECTORY)
import cluster as cluster_module

NEW_LAUNCHER, OLD_LAUNCHER = (path + "/bin/pinlog" for path in (sys.argv[1], os.environ["PREVIOUS_INSTALLATION"]))
FINALIZATION_TIME = cluster_module.get_time() + int(os.environ.get("FINALIZE_AFTER_SECONDS", 150))
launchers_by_index, original_start_node = {}, cluster_module.Cluster.start_node


class LauncherView:
    """Gives Cluster.start_node another launcher without changing that of concurrent commands."""

    def __init__(self, cluster, launcher):
        self.cluster, self.launcher = cluster, launcher

    def __getattr__(self, name):
        return getattr(self.cluster, name)


def finalize_upgrade(cluster):
    while cluster_module.get_time() < FINALIZATION_TIME or OLD_LAUNCHER in launchers_by_index.values():
        time.sleep(1)
    while cluster.run_command("cluster", "finalize-upgrade")[0] != 0:
        time.sleep(1)
    cluster_module.log_message("The upgrade is finalized")


def start_node(cluster, index):
    if not launchers_by_index:
        threading.Thread(target=finalize_upgrade, args=(cluster,), daemon=True).start()
    may_be_old = cluster_module.get_time() < FINALIZATION_TIME
    is_old = index not in launchers_by_index or (may_be_old and random.random() < 0.3)
    launchers_by_index[index] = OLD_LAUNCHER if is_old else NEW_LAUNCHER
    cluster_module.log_message("  node", index, "starts on the", "old" if is_old else "new", "build")
    original_start_node(LauncherView(cluster, launchers_by_index[index]), index)


cluster_module.Cluster.start_node = start_node
runpy.run_path(HARNESS_DIRECTORY + "/recorder.py", run_name="__main__")
