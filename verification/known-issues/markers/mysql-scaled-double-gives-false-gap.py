#!/usr/bin/env python3
"""MySQL stores 1.36 in a DOUBLE(10,2) as 1.3599999999999999. A query returns 1.36, as in Debezium's snapshot, while the
marker's SQL and the binlog use the stored value. A complete log therefore stops with IMPORT_GAP at every marker, or
(MODE=update) at the row's first update. The log is written from the server's own output, without Debezium.

MYSQL_HOME names a MySQL installation. CONTROL=1 declares the column as DOUBLE."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "connectors", "lib"))
from importing import *

MYSQL_BIN = os.environ.get("MYSQL_HOME", "/usr") + "/bin/"
CLIENT = [MYSQL_BIN + "mysql", "--no-defaults", "-h127.0.0.1", "-P%d" % (BASE_PORT + 5), "-uroot", "-NBr"]


def execute_sql(sql):
    return subprocess.run(CLIENT, input=sql, text=True, capture_output=True)


def start_mysql(directory):
    command = [MYSQL_BIN + "mysqld", "--no-defaults", "--user=root", "--datadir=" + directory + "/mysql"]
    subprocess.run(command + ["--initialize-insecure"], check=True, capture_output=True)
    options = ["--port=%d" % (BASE_PORT + 5), "--bind-address=127.0.0.1", "--mysqlx=OFF"]
    server = subprocess.Popen(command + options + ["--socket=" + directory + "/socket"], stderr=subprocess.DEVNULL)
    atexit.register(lambda: (server.kill(), server.wait()))
    wait_until(lambda: execute_sql("SELECT 1").returncode == 0, 60, "a running MySQL server")


def check_cutover():
    fixture = Fixture()
    start_mysql(fixture.directory)
    queried_price, stored_price = execute_sql(
        "CREATE DATABASE legacy; USE legacy; CREATE TABLE claims (id int PRIMARY KEY, status text, price %s);"
        "INSERT INTO claims VALUES (1, 'OPEN', 1.36); SELECT price, price + 0e0 FROM claims"
        % ("double" if IS_CONTROL else "double(10,2)")
    ).stdout.split()
    log_message("queried", queried_price, "stored", stored_price)
    fixture.write_configuration({"claims": "id"}, "{type: changelog, path: changes.jsonl}")
    changes = [("r", None, {"id": 1, "status": "OPEN", "price": float(queried_price)})]
    if os.environ.get("MODE") == "update":
        execute_sql("UPDATE legacy.claims SET status = 'PAID'").check_returncode()
        before = {"id": 1, "status": "OPEN", "price": float(stored_price)}
        changes.append(("u", before, dict(before, status="PAID")))
    marker_sql = fixture.cluster.run_checked("import", "marker-sql", fixture.configuration, "--dialect", "mysql")
    marker = execute_sql("USE legacy;\n" + marker_sql)
    marker.check_returncode()
    with open(fixture.directory + "/changes.jsonl", "w") as file:
        for position, (operation, before, after) in enumerate(changes, 4):
            source = {"db": "legacy", "table": "claims", "file": "binlog.000001", "pos": position, "row": 0}
            file.write(json.dumps({"before": before, "after": after, "op": operation, "source": source}) + "\n")
        file.write(marker.stdout)
    return fixture.start_importer("--cutover").wait(120) == 0, "a cutover", fixture.read_importer_log(1)


run_reproduction(check_cutover)
