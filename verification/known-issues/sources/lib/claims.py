"""A change log import of the table claims, whose cutover waits for its marker."""
import os, sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "..", "connectors", "lib"))
from importing import *

KEYS = range(1, 51)


class ClaimsFixture(Fixture):
    def request_cutover(self):
        self.log_path = self.directory + "/changes.jsonl"
        self.start_postgres().execute_sql(
            "CREATE TABLE claims (id int PRIMARY KEY, status text);"
            "INSERT INTO claims SELECT generate_series(1, %d), 'OPEN'" % len(KEYS)
        )
        for key in KEYS:
            append_change(self.log_path, "claims", "r", None, {"id": key, "status": "OPEN"}, 1)
        self.write_configuration({"claims": "id"}, "{type: changelog, path: changes.jsonl}")
        self.marker_sql = self.cluster.run_checked("import", "marker-sql", self.configuration, "--dialect", "postgres")
        self.start_importer()
        self.wait_until_verified()
        self.cluster.start_command("import", "cutover")
        wait_until(self.is_waiting_for_marker, 90, "the marker request")

    def is_waiting_for_marker(self):
        return "fence marker" in (self.get_import_status().get("waitingFor") or "")

    def compute_marker(self):
        return self.postgres.execute_sql(self.marker_sql)[-1][0]

    def append_line(self, line):
        with open(self.log_path, "a") as file:
            file.write(line + "\n")

    def log_payments(self):
        for key in KEYS:
            before, after = {"id": key, "status": "OPEN"}, {"id": key, "status": "PAID"}
            append_change(self.log_path, "claims", "u", before, after, 1 + key)

    def count_open_claims(self):
        return sum(self.query_entity(key)["state"]["rows"]["claims/%d" % key]["status"] != "PAID" for key in KEYS)

    def describe_import(self):
        return "phase %(phase)s, %(liveBucketCount)d live buckets, verified %(verified)s" % self.get_import_status()
