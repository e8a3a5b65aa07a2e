#!/usr/bin/env python3
"""One recent piece in the location is silently corrupt. The shipper must copy the partition again (standby.md, "Shipping")."""

# Intermittent: it is a race.
import os
import sys

sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from faults import *


def run_test(installation, directory):
    primary = Cluster(installation, directory + "/primary", BASE_PORT, 1).create_cluster(1)
    primary.run_checked("deploy", build_bank_jar(installation, directory), output_limit=80)
    location = directory + "/location"

    def send_signals():
        while True:
            send_event(
                primary,
                "account/a",
                "Note",
                id="note",
                padding=os.urandom(int(os.environ.get("PADDING_BYTES", 100))).hex(),
            )
            time.sleep(0.1)

    for index in range(200):
        send_event(primary, "account/old%d" % index, "Note", id="note", padding=os.urandom(20000).hex())
    start_thread(send_signals)
    shipper = start_shipper(primary, location)
    start_time = time.time()
    time.sleep(7)
    if not IS_CONTROL:
        # One bit of each piece of the last seconds changes. The sizes and modification times stay.
        for path in glob.glob(location + "/partition-*/*"):
            status = os.stat(path)
            if "." not in os.path.basename(path) and status.st_mtime > start_time:
                with open(path, "r+b") as file:
                    file.seek(status.st_size // 2)
                    value = file.read(1)[0]
                    file.seek(status.st_size // 2)
                    file.write(bytes([value ^ 1]))
                os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
    exits = []
    deadline = time.monotonic() + 45
    while time.monotonic() < deadline and len(exits) < 4:
        time.sleep(0.5)
        if shipper.poll() is not None:
            log_message("The shipper exited with", shipper.returncode, [line[:250] for line in shipper.lines])
            exits.append(shipper.returncode)
            shipper = start_shipper(primary, location, False)
    shipper.kill()
    shipper.wait()
    log_message("shipper:", shipper.lines)
    verify_status = primary.run_command("backup", "verify", location)[0]
    return (
        not exits and verify_status == 0,
        "no exit of the shipper, and an intact latest cut",
        "exit statuses %s, `backup verify` exits with %d" % (exits, verify_status),
    )


run_case(run_test)
