#!/usr/bin/env python3
"""import-changelog.md tells the operator to time the marker's SQL beforehand, while the legacy writers still run. On
MySQL with a text stream key, that SQL takes a shared lock on every row, so their writes wait for its scan and sort.

MYSQL_HOME names a MySQL installation. CONTROL=1 omits the statement that computes ambiguousKey."""
import os, re, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from change_log import *

MYSQL_BIN = os.environ.get("MYSQL_HOME", "/usr") + "/bin/"
ROW_COUNT = 500_000
CLIENT = [MYSQL_BIN + "mysql", "--no-defaults", "-h127.0.0.1", "-P%d" % (BASE_PORT + 5), "-uroot", "-NBr"]


def execute_sql(sql):
    return subprocess.run(CLIENT, input=sql, text=True, capture_output=True)


def start_mysql(directory):
    command = [MYSQL_BIN + "mysqld", "--no-defaults", "--user=root", "--datadir=" + directory + "/data"]
    subprocess.run(command + ["--initialize-insecure"], check=True, capture_output=True)
    options = ["--port=%d" % (BASE_PORT + 5), "--bind-address=127.0.0.1", "--mysqlx=OFF"]
    server = subprocess.Popen(command + options + ["--socket=" + directory + "/socket"], stderr=subprocess.DEVNULL)
    atexit.register(lambda: (server.kill(), server.wait()))
    wait_until(lambda: execute_sql("SELECT 1").returncode == 0, 60, "a running MySQL server")


def check_writes():
    directory = create_work_directory("mysql")
    start_mysql(directory)
    execute_sql(
        "CREATE DATABASE legacy; USE legacy; SET cte_max_recursion_depth = %d;"
        "CREATE TABLE claims (code varchar(36) PRIMARY KEY, total int);"
        "INSERT INTO claims WITH RECURSIVE numbers (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < %d)"
        " SELECT CONCAT('claim-', n), 0 FROM numbers" % (ROW_COUNT, ROW_COUNT)
    ).check_returncode()
    with open(directory + "/import.yaml", "w") as file:
        file.write(
            'name: legacy\nstreamPrefix: "entity/legacy:"\nsource: {type: changelog, path: changes.jsonl}\n'
            "tables: [{name: claims, streamKey: code}]\n"
        )
    command = [sys.argv[1] + "/bin/pinlog", "import", "marker-sql", directory + "/import.yaml", "--dialect", "mysql"]
    marker_sql = subprocess.check_output(command, text=True, env=dict(os.environ, PINLOG_JAVA_OPTIONS="-Xmx256m"))
    if IS_CONTROL:
        marker_sql = re.sub(r"SET @pinlog_ambiguous_key = .*?;", "", marker_sql, flags=re.DOTALL)
    results = []
    marker_thread = threading.Thread(target=lambda: results.append(execute_sql("USE legacy;\n" + marker_sql)))
    marker_thread.start()
    errors, write_count = [], 0
    while marker_thread.is_alive():
        write = execute_sql(
            "SET innodb_lock_wait_timeout = 2; UPDATE legacy.claims SET total = total + 1 WHERE code = 'claim-1'"
        )
        write_count += 1
        errors += [write.stderr.strip()] if write.returncode else []
        time.sleep(0.2)
    results[0].check_returncode()
    log_message(results[0].stdout.strip())
    return (
        not errors,
        "no write waits 2 s for a row lock",
        "%d of %d failed: %s" % (len(errors), write_count, set(errors)),
    )


run_reproduction(check_writes)
