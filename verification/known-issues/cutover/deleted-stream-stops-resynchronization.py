#!/usr/bin/env python3
"""After `import abort --abandon` and the deletion of one of its streams, `import resync` succeeds, but the importer stops.
The source still has the row. CONTROL=1 omits the deletion."""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from importing import *


def reproduce():
    fixture = Fixture()
    cluster = fixture.cluster
    fixture.start_postgres()
    fixture.create_claims(100)
    fixture.write_configuration({"claims": "id"})
    fixture.start_importer()
    fixture.wait_until_verified()
    cluster.run_checked("import", "abort", "--abandon")
    fixture.importer.kill()
    if not IS_CONTROL:
        cluster.run_checked("workflow", "delete", "entity/legacy:7", "--yes")
    cluster.run_checked("import", "resync", fixture.configuration)
    importer = fixture.start_importer()
    wait_until(
        lambda: importer.poll() is not None or fixture.get_import_status().get("verificationPercent") == 100,
        60,
        "a verification or an exit",
    )
    exit_code, output = cluster.run_command("import", "cutover")
    return (
        exit_code == 0,
        "a completed import",
        "import cutover exits with %d: %s" % (exit_code, output.splitlines()[-1]),
    )


run_reproduction(reproduce)
