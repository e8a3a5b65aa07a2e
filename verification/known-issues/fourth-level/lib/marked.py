"""Releases whose handler, converters and projector each write a mark, so that a probe shows which code ran."""
import itertools, re
from fixture import *

REQUEST_IDS = itertools.count()


def create_source(
    stream_type,
    version,
    h="h0",
    up="u0",
    down="d0",
    p="p0",
    projection_version=1,
    refactoring=0,
    is_divergent=False,
    q=None,
    g=None,
    extra_source="",
    projector_members="",
    salt=0,
    second_version=0,
    second_h=None,
    n=None,
    timeout_ms=30000,
):
    """Version 1 reads Note schema 1. Later versions read schema 2. A mark of None omits that class or method.

    h and g are the handlers pay and audit, p and q the projectors TYPE-marks and TYPE-extra.
    """
    converters = ""
    if version > 1:
        converters += "static final int UNUSED = 0;"
        if up:
            converters += '@Upcaster static Note upcastNote(NoteV1 note) { return new Note("%s", 0); }' % up
        if down:
            converters += '@Downcaster static NoteV1 downcastNote(Note note) { return new NoteV1("%s"); }' % down
    source = """
sealed interface Event {}
record Add(long amount) implements Event {}
record Probe(String effect) implements Event {}
record Close() implements Event {}
@Internal record Paid(String mark) implements Event {}
record Pay(long amount) {}
record Seen(String mark) {}
record State(long total) {}
"""
    source += (
        "record Note(String mark) implements Event {}"
        if version == 1
        else """
@Schema(version = 2) record Note(String mark, int size) implements Event {}
@Schema(name = "Note", version = 1) record NoteV1(String mark) {}"""
    )
    source += """
@Workflow(application = "%(type)s", type = "%(type)s", version = %(version)d, startsOn = Add.class)
class Account implements Logic<State, Event> {
  %(converters)s
  %(migration)s
  public State createInitialState() { return new State(0); }
  public State applyEvent(State state, Event event, Context context) {
    if (state.total() == -%(refactoring)d - 1000L) throw context.rejectSignal("UNREACHABLE");
    if (event instanceof Add add) {
      %(divergence)s
      return new State(state.total() + add.amount());
    }
    if (event instanceof Probe probe) context.scheduleEffect(probe.effect(), new Pay(1));
    if (event instanceof Note note) context.emitEvent(new Seen(note.mark()));
    if (event instanceof Close) return context.completeWorkflow(state);
    return state;
  }
}
""" % dict(
        type=stream_type,
        version=version,
        converters=converters,
        refactoring=refactoring,
        migration="@Migration(from = 1, through = %d) static State migrateState(State old) { return old; }"
        % (version - 1)
        if version > 1
        else "",
        divergence='if (add.amount() == 666) context.emitEvent(new Seen("divergent"));' if is_divergent else "",
    )
    for name, mark in (("pay", h), ("audit", g)):
        if mark:
            source += """
@Effect(type = "%s", name = "%s", initialBackoffMs = 100, timeoutMs = %d) class Handler_%s implements EffectHandler<Pay, Paid> {
  public Paid runEffect(Pay pay, EffectContext context) { return new Paid("%s"); }
  public Paid createFailureEvent(Pay pay, String message) { return new Paid("failed %d: " + message); }
}""" % (
                stream_type,
                name,
                timeout_ms,
                name,
                mark,
                salt,
            )
    for name, mark, number in (("marks", p, projection_version), ("extra", q, 1)):
        if mark:
            source += """
@Projection(type = "%s", name = "%s-%s", version = %d) class Projector_%s implements Projector<Add, String> {
  public void applyEvent(Add add, RecordInfo record, Rows<String> rows) { rows.putRow(record.streamId().replace('/', '.') + "." + record.position(), "%s"); }
  public String mergeRows(String left, String right) { return left + "+" + right; }
  %s
}""" % (
                stream_type,
                stream_type,
                name,
                number,
                name,
                mark,
                projector_members,
            )
    if n:
        source += """
@Projection(type = "%s", name = "%s-notes") class NoteProjector implements Projector<Note, String> {
  public void applyEvent(Note note, RecordInfo record, Rows<String> rows) { rows.putRow(record.streamId().replace('/', '.') + "." + record.position(), "%s"); }
  public String mergeRows(String left, String right) { return left + "+" + right; }
}""" % (
            stream_type,
            stream_type,
            n,
        )
    if second_version:
        source += """
@Workflow(application = "%s", type = "%s-b", version = %d, startsOn = Add.class)
class Second implements Logic<State, Event> {
  public State applyEvent(State state, Event event, Context context) {
    if (event instanceof Probe) context.scheduleEffect("%s", new Pay(1));
    return new State(0);
  }
}""" % (
            stream_type,
            stream_type,
            second_version,
            "refund" if second_h else "pay",
        )
    if second_h:
        source += """
@Effect(type = "%s-b", name = "refund") class Refund implements EffectHandler<Pay, Paid> {
  public Paid runEffect(Pay pay, EffectContext context) { return new Paid("%s"); }
  public Paid createFailureEvent(Pay pay, String message) { return new Paid("failed: " + message); }
}""" % (
            stream_type,
            second_h,
        )
    return source + extra_source


class Application:
    """One application of a shared cluster, with one probe stream for each logic version."""

    def __init__(self, cluster, name, sdk_installation=PREVIOUS_INSTALLATION):
        self.cluster, self.name, self.sdk_installation = cluster, name, sdk_installation
        self.jars, self.streams, self.versions = {}, {}, {}

    def build_release(self, label, version, **options):
        library_mark = options.pop("library", None)
        source, libraries = create_source(self.name, version, **options), None
        if library_mark:
            libraries = {"marks.jar": self.build_library(library_mark)}
            source = re.sub(r'new Paid\("(\w+)"\)', r'new Paid("\1" + Library.getMark())', source)
        self.jars[label] = build_jar(
            self.sdk_installation, self.cluster.directory, self.name + "-" + label, source, libraries
        )
        self.versions[label] = version
        return self.jars[label]

    def build_library(self, mark):
        path = "%s/library-%s.jar" % (self.cluster.directory, mark)
        return (
            path
            if os.path.exists(path)
            else build_jar(
                self.sdk_installation,
                self.cluster.directory,
                "library-" + mark,
                'class Library { static String getMark() { return "+%s"; } }' % mark,
            )
        )

    def replace_release_ids(self, text):
        for label, path in self.jars.items():
            text = re.sub(get_release_id(path)[:8] + "[0-9a-f]*", "<" + label + ">", text)
        return text

    def run_command(self, *arguments, **options):
        """Replaces a release's label by its JAR after deploy, and <label> by its ID."""
        arguments = [
            re.sub("<(\\w+)>", lambda match: get_release_id(self.jars[match[1]])[:12], str(item)) for item in arguments
        ]
        process = self.cluster.start_command(*[self.jars.get(item, item) for item in arguments], **options)
        try:
            output = process.communicate(timeout=120)[0]
        except subprocess.TimeoutExpired:
            process.kill()
            output = process.communicate()[0] + "\nTimeout after 120 s"
        if process.returncode and (flag := re.search(r"pass --undo (\d+)", output)):
            return self.run_command(*arguments, "--undo", flag[1], **options)
        self.raw_output = output
        output = self.replace_release_ids(output)
        limit = int(os.environ.get("OUTPUT_LIMIT", 160)) if process.returncode == 0 else 900
        log_message(
            self.name,
            "$ %s -> %d: %s"
            % (self.replace_release_ids(" ".join(arguments)), process.returncode, " ".join(output.split())[-limit:]),
        )
        return process.returncode, output

    def run_checked(self, *arguments, **options):
        exit_status, output = self.run_command(*arguments, **options)
        if exit_status:
            raise RuntimeError("%s: expected exit status 0, found %d" % (arguments, exit_status))
        return output

    def deploy_release(self, label, *flags, **options):
        exit_status, output = self.run_command("deploy", label, *flags, **options)
        if exit_status == 0 and "--dry-run" not in flags:
            self.create_stream(self.versions[label])
        return exit_status, output

    def create_stream(self, version):
        for _ in range(0 if version in self.streams else 40):
            stream_id = "%s/s%d" % (self.name, next(REQUEST_IDS))
            if self.send_signal(stream_id, "Add", {"amount": 1}).get("logicVersion") == version:
                self.streams[version] = stream_id
                return

    def send_signal(self, stream_id, event_type, data, schema_version=1):
        body = {
            "requestId": "r%d-%d" % (os.getpid(), next(REQUEST_IDS)),
            "type": event_type,
            "schemaVersion": schema_version,
            "data": data,
        }
        return self.cluster.call_api("/v1/workflows/%s/signals" % stream_id, body, timeout_seconds=10)

    def read_record(self, stream_id, position):
        records = self.cluster.call_api("/v1/streams/%s?from=%d&limit=1" % (stream_id, position)).get("records")
        return records[0] if records else None

    def probe_handler(self, version, effect="pay", timeout_seconds=20):
        stream_id = self.streams[version]
        response = self.send_signal(stream_id, "Probe", {"effect": effect})
        if "code" in response:
            return response["code"]
        deadline = time.monotonic() + timeout_seconds
        while time.monotonic() < deadline:
            for record in self.cluster.call_api("/v1/streams/%s?from=%d" % (stream_id, response["position"] + 1)).get(
                "records", []
            ):
                if str(record.get("taskId")).startswith("effect:%d:" % response["position"]):
                    return record["data"]["mark"]
            time.sleep(0.03)
        return "PENDING"

    def probe_converter(self, version):
        """Returns the mark of the downcaster for version 1, and that of the upcaster otherwise."""
        stream_id = self.streams[version]
        response = self.send_signal(
            stream_id, "Note", *(({"mark": "raw", "size": 1}, 2) if version == 1 else ({"mark": "raw"}, 1))
        )
        if "code" in response:
            return response["code"]
        return re.search(
            '"mark": "([^"]*)"', json.dumps(self.read_record(stream_id, response["position"])["decisions"])
        )[1]

    def probe_projector(self, version, projection="marks"):
        stream_id = self.streams[version]
        event = (
            ("Add", {"amount": 1})
            if projection != "notes"
            else ("Note", {"mark": "raw"}, 1)
            if version == 1
            else ("Note", {"mark": "raw", "size": 1}, 2)
        )
        response = self.send_signal(stream_id, *event)
        if "code" in response:
            return response["code"]
        path = "/v1/projections/%s-%s" % (self.name, projection)
        applied = self.cluster.call_api(
            "%s/applied/%s?position=%d&timeoutMs=6000" % (path, stream_id, response["position"]), timeout_seconds=1
        )
        if "code" in applied:
            return applied["code"]
        page = self.cluster.call_api(
            "%s/rows/%s.%d" % (path, stream_id.replace("/", "."), response["position"]), timeout_seconds=5
        )
        return page.get("code") or (page["rows"][0]["value"] if page["rows"] else "MISSING")

    def probe_logic(self, version):
        response = self.send_signal(self.streams[version], "Add", {"amount": 1})
        return response.get("code") or self.replace_release_ids(
            self.read_record(self.streams[version], response["position"])["release"]
        ).strip("<>")

    def probe_all(self):
        """Returns {version: "logic handler converter projector"}."""
        marks = {
            version: " ".join(
                probe(version)
                for probe in (self.probe_logic, self.probe_handler, self.probe_converter, self.probe_projector)
            )
            for version in sorted(self.streams)
        }
        log_message(self.name, "   =>", marks)
        return marks

    def get_generation(self):
        return len(self.cluster.call_checked("/v1/applications/%s/generations" % self.name)["generations"])

    def trigger_mismatch(self, version):
        """Returns whether a new generation follows the step on which a divergent release and its shadow differ."""
        generation = self.get_generation()
        log_message(self.name, "mismatch:", str(self.send_signal(self.streams[version], "Add", {"amount": 666}))[:150])
        try:
            wait_until(lambda: self.get_generation() > generation, 12, "a reversal")
        except TimeoutError:
            return False
        time.sleep(1.5)
        return True
