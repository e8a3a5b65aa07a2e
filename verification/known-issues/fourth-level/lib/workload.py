"""A ledger under load. Each stream has one writer, so the client's own record is an independent count of every projection."""
import collections, itertools, random
from fixture import *


def create_ledger_source(
    version, mark="a", projection_version=1, refactoring=0, forgets=False, has_jdbc=True, extra_source="", weight=None
):
    """The handler returns mark. Each projector adds weight (by default projection_version) to weightSum for each Add."""
    return (
        """
sealed interface Event {}
record Add(long amount, boolean pays, boolean delays, String receiver) implements Event {}
record Credit(long amount) implements Event {}
record Close() implements Event {}
@Internal record Paid(long amount, String mark) implements Event {}
@Internal record Fired(long amount) implements Event {}
record Pay(long amount) {}
record State(long addCount, long sum, long paidSum, long firedSum, long creditSum, long pendingCount, boolean closing) {}
record Total(long count, long sum, long weightSum) {}
@Workflow(application = "ledger", type = "ledger", version = %(version)d, startsOn = {Add.class, Credit.class})
class Ledger implements Logic<State, Event> {
  public State createInitialState() { return new State(0, 0, 0, 0, 0, 0, false); }
  public State applyEvent(State s, Event event, Context context) {
    if (s.sum() == -%(refactoring)d - 1000L) throw context.rejectSignal("UNREACHABLE");
    if (event instanceof Add add) {
      if (add.amount() < 0) throw context.rejectSignal("NEGATIVE");
      if (add.pays()) context.scheduleEffect("pay", new Pay(add.amount()));
      if (add.delays()) context.startTimer("t" + s.addCount(), Duration.ofMillis(700), new Fired(add.amount()));
      if (!add.receiver().isEmpty()) context.sendSignal(add.receiver(), new Credit(add.amount()));
      s = new State(s.addCount() + 1, s.sum() + add.amount(), s.paidSum(), s.firedSum(), s.creditSum(), s.pendingCount() + (add.pays() ? 1 : 0) + (add.delays() ? 1 : 0), s.closing());
    }
    if (event instanceof Paid paid) s = new State(s.addCount(), s.sum(), s.paidSum() + paid.amount(), s.firedSum(), s.creditSum(), s.pendingCount() - 1, s.closing());
    if (event instanceof Fired fired) s = new State(s.addCount(), s.sum(), s.paidSum(), s.firedSum() + fired.amount(), s.creditSum(), s.pendingCount() - 1, s.closing());
    if (event instanceof Credit credit) s = new State(s.addCount(), s.sum(), s.paidSum(), s.firedSum(), s.creditSum() + credit.amount(), s.pendingCount(), s.closing());
    if (event instanceof Close) s = new State(s.addCount(), s.sum(), s.paidSum(), s.firedSum(), s.creditSum(), s.pendingCount(), true);
    return s.closing() && s.pendingCount() == 0 ? context.completeWorkflow(s) : s;
  }
}
@Effect(type = "ledger", name = "pay", initialBackoffMs = 100, maxAttempts = 1000) class Payer implements EffectHandler<Pay, Paid> {
  public Paid runEffect(Pay pay, EffectContext context) { return new Paid(pay.amount(), "%(mark)s"); }
  public Paid createFailureEvent(Pay pay, String message) { return new Paid(0, "failed: " + message); }
}
@Projection(type = "ledger", name = "totals", version = %(projection_version)d, forgetsDeletedStreams = %(forgets)s)
class Totals implements Projector<Add, Total> {
  public void applyEvent(Add add, RecordInfo record, Rows<Total> rows) { rows.mergeRow(record.streamId().substring(7, 9), new Total(1, add.amount(), %(weight)d)); }
  public Total mergeRows(Total a, Total b) { return new Total(a.count() + b.count(), a.sum() + b.sum(), a.weightSum() + b.weightSum()); }
}
@Projection(type = "ledger", name = "balances", version = %(projection_version)d, forgetsDeletedStreams = %(forgets)s)
class Balances implements Projector<Add, Total> {
  public void applyEvent(Add add, RecordInfo record, Rows<Total> rows) {
    String key = record.streamId().substring(7);
    Total old = rows.findRow(key).orElse(new Total(0, 0, 0));
    rows.putRow(key, new Total(old.count() + 1, old.sum() + add.amount(), old.weightSum() + %(weight)d));
  }
  public void applyDeletion(Deletion deletion, RecordInfo record, Rows<Total> rows) { rows.deleteRow(record.streamId().substring(7)); }
  public Total mergeRows(Total a, Total b) { return new Total(-1, -1, -1); }
}
"""
        % (
            values := dict(
                version=version,
                mark=mark,
                projection_version=projection_version,
                refactoring=refactoring,
                forgets=str(forgets).lower(),
                weight=weight or projection_version,
            )
        )
        + (
            """
@Projection(type = "ledger", name = "report", version = %(projection_version)d, jdbcSecret = "reports", forgetsDeletedStreams = %(forgets)s)
class Report implements JdbcProjector<Add> {
  public void createTables(SqlBatch sql) { sql.addStatement("CREATE TABLE totals (key text PRIMARY KEY, count bigint, sum bigint, weight_sum bigint)"); }
  public void applyEvent(Add add, RecordInfo record, SqlBatch sql) {
    sql.addStatement("INSERT INTO totals VALUES (?, 1, ?, %(weight)d) ON CONFLICT (key) DO UPDATE SET count = totals.count + 1,"
        + " sum = totals.sum + excluded.sum, weight_sum = totals.weight_sum + excluded.weight_sum", record.streamId().substring(7, 9), add.amount());
  }
}"""
            % values
            if has_jdbc
            else ""
        )
        + extra_source
    )


class Workload:
    """Writer N owns the streams ledger/wN-*, and the row wN of totals, which must always be a prefix sum of its signals."""

    def __init__(self, cluster, postgres=None, writer_count=4, delay_seconds=0.02, seed=1, checks_weights=True):
        self.cluster, self.postgres, self.delay_seconds, self.seed, self.checks_weights = (
            cluster,
            postgres,
            delay_seconds,
            seed,
            checks_weights,
        )
        self.prefix_sums = {"w%d" % index: [0] for index in range(writer_count)}
        self.last_acknowledged, self.adds, self.closed, self.versions = {}, collections.defaultdict(list), set(), {}
        self.credits, self.violations, self.counters, self.floors = (
            collections.Counter(),
            [],
            collections.Counter(),
            collections.Counter(),
        )
        self.stream_numbers, self.open_streams = itertools.count(), collections.defaultdict(list)
        self.threads, self.max_wait_seconds, self.has_expiry = [], 0, False

    def report_violation(self, text):
        self.violations.append(text)
        if len(self.violations) < 12:
            log_message("VIOLATION", text[:700])

    def start_load(self):
        self.is_running = True
        self.threads = [
            threading.Thread(target=self.write_signals, args=(key,), daemon=True) for key in self.prefix_sums
        ]
        self.threads += [
            threading.Thread(target=self.check_reads, args=(name,), daemon=True)
            for name in ["totals", "balances"] + ["report"] * bool(self.postgres)
        ]
        for thread in self.threads:
            thread.start()

    def stop_load(self):
        self.is_running = False
        for thread in self.threads:
            thread.join(200)

    def send_until_final(self, stream_id, request_id, event_type, data):
        start_time = time.monotonic()
        while True:
            status, response = send_request(
                random.choice(self.cluster.ports),
                "/v1/workflows/%s/signals" % stream_id,
                {"requestId": request_id, "type": event_type, "schemaVersion": 1, "data": data},
                timeout_seconds=4,
            )
            if status == 200 or not response.get("retryable") or time.monotonic() - start_time > 180:
                self.max_wait_seconds = max(self.max_wait_seconds, time.monotonic() - start_time)
                return response
            time.sleep(0.05)

    def write_signals(self, key):
        generator, open_streams = (
            random.Random("%s-%s-%d" % (self.seed, key, len(self.prefix_sums[key]))),
            self.open_streams[key],
        )
        while self.is_running:
            while len(open_streams) < 12:
                open_streams.append("ledger/%s-%d" % (key, next(self.stream_numbers)))
            index = generator.randrange(len(open_streams))
            stream_id = open_streams[index]
            # The first three streams of a writer stay open for the whole run.
            if index > 2 and self.adds[stream_id] and generator.random() < 0.15:
                self.closed.add(open_streams.pop(index))
                response = self.send_until_final(stream_id, "close", "Close", {})
                if "code" in response and response["code"] != "STREAM_DELETED":
                    self.report_violation("Close of %s: %s" % (stream_id, response))
                continue
            add = {
                "amount": generator.randrange(1, 10**6),
                "pays": generator.random() < 0.2,
                "delays": generator.random() < 0.2,
                "receiver": "ledger/sink%d" % generator.randrange(3) if generator.random() < 0.1 else "",
            }
            self.adds[stream_id].append(add)
            self.prefix_sums[key].append(self.prefix_sums[key][-1] + add["amount"])
            response = self.send_until_final(stream_id, "a%d" % len(self.adds[stream_id]), "Add", add)
            if "code" in response:
                self.report_violation("Add to %s: %s" % (stream_id, response))
                return
            add["position"] = response["position"]
            self.versions[stream_id] = response["logicVersion"]
            self.credits[add["receiver"]] += add["amount"]
            self.last_acknowledged[key] = (stream_id, response["position"], len(self.adds[stream_id]))
            self.counters["signals"] += 1
            time.sleep(self.delay_seconds)

    def read_rows(self, name):
        """Returns {key: (count, sum, weight sum)}, or an error's code. A read that reports incomplete rows counts as an error."""
        if name == "report":
            text = self.postgres.run_sql("SELECT * FROM report.totals")
            return (
                "SQL"
                if "ERROR" in text or "psql:" in text or "FATAL" in text or "server" in text
                else {line.split("|")[0]: tuple(map(int, line.split("|")[1:])) for line in text.splitlines()}
            )
        rows, query = {}, ""
        while True:
            status, page = send_request(
                random.choice(self.cluster.ports),
                "/v1/projections/%s/rows?limit=1000%s" % (name, query),
                timeout_seconds=4,
            )
            if status != 200:
                self.last_read_error = page
                return page.get("code", "?")
            rows.update(
                {
                    row["key"]: (row["value"]["count"], row["value"]["sum"], row["value"]["weightSum"])
                    for row in page["rows"]
                }
            )
            if not page["next"]:
                return rows
            query = "&after=" + page["next"]

    def check_reads(self, name):
        while self.is_running:
            time.sleep(0.15)
            confirmed = None
            if name == "balances" and self.last_acknowledged:
                stream_id, position, count = random.choice(list(self.last_acknowledged.values()))
                if (
                    send_request(
                        random.choice(self.cluster.ports),
                        "/v1/projections/balances/applied/%s?position=%d&timeoutMs=1500" % (stream_id, position),
                    )[0]
                    == 200
                ):
                    confirmed = (stream_id, count)
            rows = self.read_rows(name)
            self.counters["%s %s" % (name, rows if isinstance(rows, str) else "read")] += 1
            if isinstance(rows, str):
                continue
            weights = {weight_sum / count for count, _, weight_sum in rows.values() if count > 0}
            if self.checks_weights and len(rows) < 1000 and (len(weights) > 1 or any(weight % 1 for weight in weights)):
                self.report_violation("%s mixes builds: weights %s" % (name, sorted(weights)[:5]))
            if name == "balances":
                if confirmed and confirmed[0] not in self.closed and rows.get(confirmed[0][7:], (0,))[0] < confirmed[1]:
                    self.report_violation(
                        "balances lacks confirmed signal %s: %s" % (confirmed, rows.get(confirmed[0][7:]))
                    )
                for key, (count, total, _) in rows.items():
                    adds = self.adds["ledger/" + key]
                    if not 0 < count <= len(adds) or total != sum(add["amount"] for add in adds[:count]):
                        self.report_violation(
                            "balances row %s is no prefix of %d signals: %s" % (key, len(adds), (count, total))
                        )
                        break
                continue
            for key, sums in self.prefix_sums.items():
                count = rows.get(key, (0,))[0]
                if count >= len(sums):
                    self.report_violation("%s row %s counts %d of %d signals" % (name, key, count, len(sums) - 1))
                if count < self.floors[name, key]:
                    self.report_violation("%s row %s fell from %d to %d" % (name, key, self.floors[name, key], count))
                self.floors[name, key] = count

    def check_totals(self, stage, expected_weight=None, timeout_seconds=60):
        """With the load stopped, every projection must converge to the client's count."""
        expected = {key: (len(sums) - 1, sums[-1]) for key, sums in self.prefix_sums.items()}
        for name in ["totals", "balances"] + ["report"] * bool(self.postgres):
            deadline = time.monotonic() + timeout_seconds
            while True:
                if name == "balances":
                    existing = (
                        {head["streamId"] for head in self.cluster.list_heads()} if self.has_expiry else self.adds
                    )
                    expected_rows = {
                        stream_id[7:]: (len(adds), sum(add["amount"] for add in adds))
                        for stream_id, adds in self.adds.items()
                        if adds and stream_id in existing
                    }
                else:
                    expected_rows = expected
                rows = self.read_rows(name)
                difference = (
                    rows + str(getattr(self, "last_read_error", ""))
                    if isinstance(rows, str)
                    else [
                        (key, expected_rows.get(key), rows.get(key))
                        for key in {*rows, *expected_rows}
                        if rows.get(key, ())[:2] != expected_rows.get(key, ())
                        or expected_weight
                        and rows[key][2] != rows[key][0] * expected_weight
                    ]
                )
                if not difference:
                    break
                if time.monotonic() > deadline:
                    self.report_violation(
                        "%s: %s differs (key, expected, found): %s; %s"
                        % (stage, name, str(difference)[:350], self.cluster.call_api("/v1/projections/" + name))
                    )
                    break
                time.sleep(0.5)
        log_message(
            stage,
            "checked:",
            dict(self.counters),
            "max wait %.1f s" % self.max_wait_seconds,
            "violations",
            len(self.violations),
        )

    def check_streams(self):
        for stream_id, adds in self.adds.items():
            if not adds:
                continue
            expected = {
                "addCount": len(adds),
                "sum": sum(add["amount"] for add in adds),
                "paidSum": sum(add["amount"] for add in adds if add["pays"]),
                "firedSum": sum(add["amount"] for add in adds if add["delays"]),
                "pendingCount": 0,
            }
            self.check_state(stream_id, expected)
        for stream_id, total in self.credits.items():
            if stream_id:
                self.check_state(stream_id, {"creditSum": total})

    def check_state(self, stream_id, expected):
        deadline = time.monotonic() + (30 if not self.violations else 0)
        while True:
            response = self.cluster.call_api("/v1/workflows/" + stream_id)
            if response.get("code") == "STREAM_DELETED" and self.has_expiry and stream_id in self.closed:
                return
            if "state" in response and all(response["state"][field] == value for field, value in expected.items()):
                return
            if time.monotonic() > deadline:
                return self.report_violation("%s: expected %s, found %s" % (stream_id, expected, response))
            time.sleep(0.3)

    def probe_handlers(self):
        """Returns {logic version: the mark of its handler}. The load must be stopped."""
        marks = {}
        for stream_id, version in list(self.versions.items()):
            if version not in marks and stream_id not in self.closed:
                add = {"amount": 1, "pays": True, "delays": False, "receiver": ""}
                self.adds[stream_id].append(add)
                self.prefix_sums[stream_id[7:9]].append(self.prefix_sums[stream_id[7:9]][-1] + 1)
                position = self.send_until_final(stream_id, "a%d" % len(self.adds[stream_id]), "Add", add)["position"]
                marks[version] = wait_until(
                    lambda: [
                        record["data"]["mark"]
                        for record in self.cluster.read_records(stream_id)
                        if str(record.get("taskId")).startswith("effect:%d:" % position)
                    ],
                    40,
                    "an effect's result",
                )[0]
        return marks


def inject_fault(cluster, generator, installations=None, postgres=None):
    """Kills or pauses one node, or crashes PostgreSQL, and waits for recovery."""
    index, kind = generator.randrange(len(cluster.ports)), generator.choice(
        ["kill", "pause"] + ["postgres"] * bool(postgres)
    )
    log_message("fault", kind, index)
    if kind == "kill":
        cluster.kill_node(index)
        time.sleep(2)
        cluster.start_node(index, (installations or {}).get(index))
    elif kind == "pause":
        cluster.signal_node(index, signal.SIGSTOP)
        time.sleep(generator.uniform(1, 4))
        cluster.signal_node(index, signal.SIGCONT)
    else:
        postgres.run_program("pg_ctl", "-w", "-l", "server.log", "-m", "immediate", "restart")
    wait_until(lambda: all(send_request(port, "/health/ready")[0] == 200 for port in cluster.ports), 180, "ready nodes")


def create_secrets(postgres):
    return {"PINLOG_SECRET_REPORTS": "jdbc:postgresql://127.0.0.1:%d/postgres?user=importer" % postgres.port}
