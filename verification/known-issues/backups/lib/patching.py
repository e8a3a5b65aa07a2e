"""Builds releases with a nested library, for `pinlog release patch`."""
import os, sys, zipfile

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../maintenance/lib"))
from wallets import *

LIBRARY_NAME = "rates.jar"


def build_library(name, members):
    """Returns a JAR with the class Rates."""
    return build_jar(name, "import java.util.*;\nclass Rates { %s }" % members)


def build_nested_release(name, source, library_members, product_directory=PRODUCT_DIRECTORY):
    """Returns a release that has the class Rates only in lib/LIBRARY_NAME."""
    flat_path = build_jar(name + "-flat", source + "\nclass Rates { %s }" % library_members, product_directory)
    release_path = os.path.join(WORK_DIRECTORY, name + ".jar")
    with zipfile.ZipFile(flat_path) as flat, zipfile.ZipFile(release_path, "w") as release:
        for entry_name in flat.namelist():
            if not entry_name.startswith("Rates"):
                release.writestr(entry_name, flat.read(entry_name))
        release.write(build_library(name + "-library", library_members), "lib/" + LIBRARY_NAME)
    return release_path


def list_patch_arguments(application, library_path):
    return "release", "patch", application, "--replace", LIBRARY_NAME, "--with", library_path


def restart_on_build(cluster, product_directory):
    """Restarts each node, one at a time, from product_directory."""
    cluster.launcher = product_directory + "/bin/pinlog"
    for index, port in enumerate(cluster.ports):
        cluster.stop_node(index)
        cluster.start_node(index)
        wait_until(lambda: send_request(port, "/health/ready")[0] == 200, 180, "a ready node %d" % index)
