#!/usr/bin/env python3
"""Runs core/harness/fault_load.py of REPRODUCTIONS_DIRECTORY, with its arguments, on the disks of power/lib.

Every kill is a power failure that discards or tears unsynced writes. Half of the kills in interrupt_operation also cut
the power of all other nodes. Other kills do not: after an empty disk, the groups would wait for `remove --lost`.
"""
import os, sys

sys.dont_write_bytecode = True
REPRODUCTIONS_DIRECTORY = os.environ["REPRODUCTIONS_DIRECTORY"]
sys.path.insert(0, REPRODUCTIONS_DIRECTORY + "/power/lib")
import random, runpy, traceback
import cluster as cluster_module
from disk_model import DiskCluster

generator = random.Random(int(sys.argv[4]))


class PowerCluster(DiskCluster):
    def fail_power(self, indexes):
        mode = generator.choice(["all", "prefix", "random", "data"])
        self.cut_power(indexes, mode, generator)
        lost_write_count = sum(self.disks[index].lost_write_count for index in indexes)
        cluster_module.log_message("  power failure", indexes, mode, "lost writes:", lost_write_count)

    def kill_node(self, index):
        others = [other for other in self.processes if other != index]
        is_interruption = any(frame.name == "interrupt_operation" for frame in traceback.extract_stack())
        if not is_interruption or generator.random() < 0.5:
            others = []
        self.fail_power([index] + others)
        for other in others:
            self.start_node(other)

    def stop_cluster(self):
        self.fail_power(list(self.processes))

    def start_node(self, index):
        # fault_load.py may have replaced or damaged files of the stopped node.
        self.get_disk(index).start_journal()
        # The check of a purge searches this path.
        link_path = "%s/node%d" % (self.directory, index)
        if not os.path.islink(link_path):
            os.symlink(self.get_data_directory(index), link_path)
        super().start_node(index)


cluster_module.Cluster = PowerCluster
runpy.run_path(REPRODUCTIONS_DIRECTORY + "/core/harness/fault_load.py", run_name="__main__")
