#!/usr/bin/env python3
"""Runs ../../records/harness/recorder.py, with its arguments, on the disks of power/lib in REPRODUCTIONS_DIRECTORY.

The faults `kill` and `power_off` then discard or tear unsynced writes. Do not use `kill_store`, which can end a process
between a disk operation and its journal entry.
"""
import os, random, runpy, subprocess, sys, time

sys.dont_write_bytecode = True
HARNESS_DIRECTORY = os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../records/harness")
MODEL_DIRECTORY = os.environ["REPRODUCTIONS_DIRECTORY"] + "/power/lib"
sys.path[:0] = [HARNESS_DIRECTORY, MODEL_DIRECTORY]
import cluster as cluster_module
from disk_model import Control, Disk

generator = random.Random(int(sys.argv[6]))


class PowerCluster(cluster_module.Cluster):
    def start_cluster(self, *arguments):
        disks_directory, library_path = os.path.realpath(self.directory) + "/disks", self.directory + "/disk_model.so"
        self.disks = [Disk("%s/%d" % (disks_directory, index)) for index in range(len(self.ports))]
        self.shared_control = Control(disks_directory)
        source_path = MODEL_DIRECTORY + "/disk_model.c"
        subprocess.run(["cc", "-O1", "-w", "-shared", "-fPIC", "-o", library_path, source_path, "-ldl"], check=True)
        for environment in self.node_environments.values():
            environment["LD_PRELOAD"] += ":" + library_path
            environment["DISK_MODEL_DIRECTORY"] = disks_directory
        for disk in self.disks:
            disk.set_fields(sync_delay_us=6000)
        return super().start_cluster(*arguments)

    def get_data_directory(self, index):
        return self.disks[index].root + "/data"

    def fail_power(self, indexes):
        for index in indexes:
            self.disks[index].set_fields(frozen=1)
        for index in indexes:
            self.disks[index].freeze_disk()
            super().kill_node(index)
        mode = generator.choice(["all", "prefix", "random", "data"])
        for index in indexes:
            self.disks[index].discard_unsynced(mode, generator)
            self.disks[index].set_fields(frozen=0)
        lost_write_count = sum(self.disks[index].lost_write_count for index in indexes)
        cluster_module.log_message("  power failure", indexes, mode, "lost writes:", lost_write_count)

    def kill_node(self, index):
        self.fail_power([index])

    def stop_cluster(self):
        if self.processes:
            self.fail_power(list(self.processes))

    def list_heads(self):
        # The recorder ends when two listings are equal, but a handler process can take 25 s to start on busy cores.
        time.sleep(25)
        return super().list_heads()

    def start_node(self, index):
        # recorder.py may have replaced or damaged files of the stopped node.
        self.disks[index].start_journal()
        super().start_node(index)


cluster_module.Cluster = PowerCluster
runpy.run_path(HARNESS_DIRECTORY + "/recorder.py", run_name="__main__")
