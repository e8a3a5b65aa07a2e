"""A change log import whose marker comes from a PostgreSQL server."""
import os, sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "..", "connectors", "lib"))
from importing import *


class ChangeLogFixture(Fixture):
    def load_snapshot(self, ddl, stream_key):
        """Runs ddl, which creates and fills the table claims, and logs its rows as a snapshot."""
        self.log_path = self.directory + "/changes.jsonl"
        self.start_postgres().execute_sql(ddl)
        for (row,) in self.postgres.execute_sql("SELECT to_json(claims) FROM claims"):
            append_change(self.log_path, "claims", "r", None, self.convert_row(json.loads(row)), 1)
        self.write_configuration({"claims": stream_key}, "{type: changelog, path: changes.jsonl, firstCutoverId: first}")

    def convert_row(self, row):
        return row

    def is_waiting_for_marker(self):
        return "fence marker" in (self.get_import_status().get("waitingFor") or "")

    def cut_over(self):
        """Returns the importer's exit code."""
        importer = self.start_importer("--cutover")
        wait_until(self.is_waiting_for_marker, 120, "the marker request")
        append_marker(self, self.log_path)
        return importer.wait(120)
