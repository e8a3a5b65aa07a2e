"""Text scenarios for a keyed and a JDBC projection of one total. Each scenario has its own cluster and database.

Lines: `== NAME [old] [nodes=N]`; `jar LABEL key=value...`; `add KEY AMOUNT`; `delete KEY`; `close KEY`; `expired KEY`; `upgrade`; `finalize-upgrade`;
`db stop|start|save|restore`; `restore`; `expect KEYED [JDBC]` (a pattern of the total, or FAIL); any pinlog command (`!` must fail, `?` may fail).
"""
import concurrent.futures, fnmatch, itertools, re, shlex
from workload import *

SOURCE = """
sealed interface Event {}
record Add(long amount) implements Event {}
record Close() implements Event {}
@Workflow(application = "sum", type = "sum", version = %(version)d, startsOn = Add.class)
class Sum implements Logic<Long, Event> {
  public Long applyEvent(Long state, Event event, Context context) { return event instanceof Close ? context.completeWorkflow(0L) : Long.valueOf(0); }
}
class Weights {
  static long weighAmount(Add add) {
    if (add.amount() == %(failing)d) throw new IllegalStateException("faulty projector");
    return add.amount() * %(weight)d;
  }
}"""
KEYED = """
@Projection(type = "sum", name = "keyed", version = %(pv)d, forgetsDeletedStreams = %(forgets)s) class Keyed implements Projector<Add, Long> {
  public void applyEvent(Add add, RecordInfo record, Rows<Long> rows) { rows.mergeRow("all", Weights.weighAmount(add)); }
  public Long mergeRows(Long left, Long right) { return left + right; }
}"""
JDBC = """
@Projection(type = "sum", name = "report", version = %(pv)d, jdbcSecret = "reports", forgetsDeletedStreams = %(forgets)s) class Report implements JdbcProjector<Add> {
  public void createTables(SqlBatch sql) { sql.addStatement("CREATE TABLE entries (amount bigint)"); }
  public void applyEvent(Add add, RecordInfo record, SqlBatch sql) { sql.addStatement("INSERT INTO entries VALUES (?)", Weights.weighAmount(add)); }
}"""


class Scenario:
    def __init__(self, installation, directory, base_port, header):
        self.name, *options = header.split()
        self.installation, self.directory, self.base_port = installation, directory + "/" + self.name, base_port
        self.build = PREVIOUS_INSTALLATION if "old" in options else installation
        self.node_count = 3 if "nodes=3" in options else 1
        os.makedirs(self.directory + "/archive")
        self.postgres, self.jars, self.lines, self.failures, self.request_ids = (
            Postgres(self.directory, base_port + 9),
            {},
            [],
            [],
            itertools.count(),
        )
        self.cluster = Cluster(
            installation, self.directory + "/cluster", base_port, self.node_count, create_secrets(self.postgres)
        ).create_cluster(2, self.build)

    def read_totals(self):
        page = self.cluster.call_api("/v1/projections/keyed/rows", timeout_seconds=1)
        keyed = "FAIL" if "code" in page else str(page["rows"][0]["value"] if page["rows"] else 0)
        report = self.postgres.run_sql(
            "SELECT coalesce(sum(amount), 0), (SELECT max(lag_ms) FROM report.pinlog_watermarks) FROM report.entries"
        ).split("|")[0]
        return keyed, report if report.isdigit() else "FAIL"

    def run_line(self, line):
        mode = line[0] if line[0] in "!?" else ""
        command, *words = shlex.split(line.lstrip("!?").replace("DIRECTORY", self.directory))
        cluster = self.cluster
        self.lines.append(line)
        if command == "jar":
            values = dict(version=1, pv=1, weight=1, failing=-1, forgets="false", keyed=1, jdbc=1)
            values.update(
                {
                    key: int(value) if value.isdigit() else value
                    for key, value in (word.split("=") for word in words[1:])
                }
            )
            self.jars[words[0]] = build_jar(
                PREVIOUS_INSTALLATION,
                self.directory,
                words[0],
                (SOURCE + KEYED * values["keyed"] + JDBC * values["jdbc"]) % values,
            )
        elif command in ("add", "close", "delete"):
            event = ("Add", {"amount": int(words[1])}) if command == "add" else ("Close", {})
            for key in words[0].split(","):
                response = cluster.send_signal("sum/" + key, "r%d" % next(self.request_ids), *event)
                if command == "delete":
                    response = cluster.call_api("/v1/workflows/sum/" + key, method="DELETE", timeout_seconds=15)
                if "code" in response and not mode:
                    raise RuntimeError(str(response))
        elif command == "expired":
            wait_until(
                lambda: all(
                    cluster.call_api("/v1/workflows/sum/" + key).get("code") == "STREAM_DELETED"
                    for key in words[0].split(",")
                ),
                80,
                "an expiry",
            )
        elif command == "sleep":
            time.sleep(float(words[0]))
        elif command == "upgrade":
            self.build = self.installation
            for index in range(self.node_count):
                cluster.replace_build(index, self.build)
        elif command == "upgrade-node":
            cluster.replace_build(int(words[0]), self.installation)
            time.sleep(12)
            self.lines.append("    " + cluster.run_command("cluster", "status", installation=self.build)[1])
        elif command == "restore":
            cluster.kill_nodes()
            self.build = self.installation
            self.cluster = Cluster(
                self.build,
                tempfile.mkdtemp(dir=self.directory),
                self.base_port,
                self.node_count,
                create_secrets(self.postgres),
            ).create_cluster(8)
            self.run_line("backup restore DIRECTORY/backup")
        elif command == "db":
            self.change_database(words[0])
        elif command == "sql":
            self.lines.append("    " + self.postgres.run_sql(words[0]))
        elif command == "expect":
            patterns, deadline = (words * 2)[:2], time.monotonic() + 25
            is_expected = lambda totals: all(
                any(fnmatch.fnmatch(total, option) for option in pattern.split("|"))
                for total, pattern in zip(totals, patterns)
            )
            while not is_expected(totals := self.read_totals()) and time.monotonic() < deadline:
                time.sleep(0.3)
            if not is_expected(totals):
                self.failures.append("%s: `%s` found %s" % (self.name, line, totals))
                self.lines += ["    FAILED: found %s" % (totals,)] + [
                    "    %s" % str(cluster.call_api("/v1/projections/" + name, timeout_seconds=1))[:1100]
                    for name in ("keyed", "report")
                ]
        else:
            arguments = [
                re.sub("<(\\w+)>", lambda match: get_release_id(self.jars[match[1]])[:12], word)
                for word in [command, *words]
            ]
            exit_status, output = cluster.run_command(
                *[self.jars.get(word, word) for word in arguments], installation=self.build, timeout_seconds=60
            )
            self.lines.append("    -> %d %s" % (exit_status, " ".join(output.split())[-450:]))
            if mode != "?" and bool(exit_status) != (mode == "!"):
                self.failures.append("%s: `%s` had exit status %d" % (self.name, line, exit_status))

    def change_database(self, action):
        data_directory = self.postgres.data_directory
        if action != "start":
            self.postgres.run_program("pg_ctl", "-w", "-m", "fast", "stop")
        if action == "save":
            subprocess.run(["cp", "-a", data_directory, data_directory + ".saved"], check=True)
        elif action == "restore":
            shutil.rmtree(data_directory)
            subprocess.run(["cp", "-a", data_directory + ".saved", data_directory], check=True)
        if action != "stop":
            self.postgres.run_program("pg_ctl", "-w", "-l", "server.log", "restart")


def run_total_scenarios(installation, directory, text, names=()):
    import fixture

    fixture.log_message = lambda *parts: None
    blocks = [
        block.strip().splitlines()
        for block in re.split(r"^== ", text, flags=re.M)[1:]
        if not names or block.split()[0] in names
    ]

    def run_block(index):
        scenario = Scenario(installation, directory, BASE_PORT + 10 * index, blocks[index][0])
        try:
            for line in blocks[index][1:]:
                for part in line.split("; "):
                    scenario.run_line(part)
        except Exception as error:
            scenario.failures.append("%s: %s: %r" % (scenario.name, scenario.lines[-1], error))
        scenario.cluster.kill_nodes()
        scenario.postgres.stop_server()
        if not os.environ.get("KEEP_WORK_DIRECTORY"):
            shutil.rmtree(scenario.directory, True)
        print(
            "== %s: %s" % (scenario.name, scenario.failures or "passed"),
            *(scenario.lines if scenario.failures or os.environ.get("VERBOSE") else []),
            sep="\n",
            flush=True,
        )
        return len(scenario.failures)

    with concurrent.futures.ThreadPoolExecutor(3) as pool:
        return 0, sum(pool.map(run_block, range(len(blocks))))
