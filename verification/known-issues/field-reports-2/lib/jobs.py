"""Deploys the workflow type job, and loads the installation's Python and TypeScript clients."""

import atexit
import glob
import itertools
import json
import os
import subprocess
import sys
import tarfile
import urllib.parse
from fixture import *

LIBRARY_DIRECTORY = os.path.dirname(os.path.abspath(__file__))
REQUEST_NUMBERS = itertools.count()
PROXY_OFFSET = 10


class JobCluster(Cluster):
    def deploy_jobs(self, source_suffix=""):
        with open(LIBRARY_DIRECTORY + "/Job.java.txt") as file:
            self.jar_path = build_jar(self.installation, self.directory, "job", file.read() + source_suffix)
        self.run_checked("deploy", self.jar_path, output_limit=80)
        return self

    def send_event(self, key, event_type, **data):
        return self.send_checked(
            "job/" + urllib.parse.quote(key, safe=""), "request-%d" % next(REQUEST_NUMBERS), event_type, data
        )

    def get_workflow(self, key):
        return self.call_api("/v1/workflows/job/" + urllib.parse.quote(key, safe=""))

    def start_partition_proxy(self):
        self.proxy = subprocess.Popen(
            [sys.executable, LIBRARY_DIRECTORY + "/partition_proxy.py", str(PROXY_OFFSET), *map(str, self.ports)],
            stdin=subprocess.PIPE,
            text=True,
        )
        atexit.register(self.proxy.kill)


def create_job_cluster(
    installation, work_directory, node_count=1, partition_count=2, has_proxy=False, base_port=BASE_PORT, **options
):
    cluster = JobCluster(
        installation,
        work_directory + "/cluster-%d" % base_port,
        base_port,
        node_count,
        advertise_offset=PROXY_OFFSET if has_proxy else 0,
        **options,
    )
    if has_proxy:
        cluster.start_partition_proxy()
    return cluster.create_cluster(partition_count).deploy_jobs()


def start_thread(function, *arguments, **options):
    thread = threading.Thread(target=function, args=arguments, kwargs=options, daemon=True)
    thread.start()
    return thread


def collect_lines(process):
    """Returns a list to which a thread appends each output line of process."""
    lines = []
    start_thread(lambda: [lines.append(line.strip()) for line in process.stdout])
    return lines


def start_shipper(primary, location):
    """Returns the process and its output lines, after the first cut."""
    process = primary.start_command("backup", "create", location, "--continuous")
    lines = collect_lines(process)
    wait_until(lambda: any("Shipped cut" in line for line in lines), 60, "the first cut")
    return process, lines


def create_standby(installation, work_directory, base_port, location, partition_count=2, **options):
    standby = JobCluster(installation, work_directory + "/cluster-%d" % base_port, base_port, 1, **options)
    standby.start_nodes()
    standby.run_checked("cluster", "init", "--nodes", 1, "--partitions", partition_count, "--standby-of", location)
    return standby
