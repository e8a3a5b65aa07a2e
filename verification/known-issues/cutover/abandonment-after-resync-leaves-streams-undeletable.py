#!/usr/bin/env python3
"""The streams of an abandoned import can be deleted, and the nodes stop logging in to its source. The trigger is an import resync that
no importer has followed. CONTROL=1 omits it."""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from importing import *


def reproduce():
    fixture = Fixture()
    cluster, postgres = fixture.cluster, fixture.start_postgres("log_connections=on")
    fixture.create_claims(20)
    fixture.write_configuration({"claims": "id"})
    fixture.start_importer()
    fixture.wait_until_verified()
    if not IS_CONTROL:
        cluster.run_checked("import", "resync", fixture.configuration)
    for _ in range(2):
        cluster.run_checked("import", "abort", "--abandon")
    fixture.importer.wait(30)

    def count_logins():
        with open(postgres.directory + "/server.log") as file:
            return file.read().count("connection authorized")

    time.sleep(3)
    first_count = count_logins()
    time.sleep(15)
    login_count = count_logins() - first_count
    exit_code, output = cluster.run_command("workflow", "delete", "entity/legacy:7", "--yes")
    return (
        exit_code == 0 and login_count == 0,
        "a deletion, and no login to the source",
        "phase %s; workflow delete exits with %d: %s; %d logins in 15 s"
        % (fixture.get_import_status()["phase"], exit_code, output, login_count),
    )


run_reproduction(reproduce)
