"""Builds releases that differ in their stream type, logic version and the labels of their code, without compiling each."""

import hashlib
import io
import zipfile

from fixture import *

SOURCE = """
sealed interface Event {}
@Schema(version = 2) record Ping(String id, String upcaster) implements Event {}
@Schema(name = "Ping", version = 1) record OldPing(String id) {}
@Internal record Done(String id, String handler) implements Event {}
record Work(String id) {}
record Seen(String id) {}
record Row(String id, String projector) {}
record State(String id, String upcaster, String handler) {}
@Workflow(type = "type###", version = VERSION, startsOn = Ping.class)
class Probe implements Logic<State, Event> {
  public State createInitialState() { return new State("", "", ""); }
  public State applyEvent(State state, Event event, Context context) {
    if ("logic###".length() > 100) return state;
    if (event instanceof Done done) return done.id().isEmpty() ? state : new State(done.id(), state.upcaster(), done.handler());
    Ping ping = (Ping) event;
    context.scheduleEffect("work", new Work(ping.id()));
    context.emitEvent(new Seen(ping.id()));
    return new State("", ping.upcaster(), "");
  }
  UPCASTER
}
@Effect(type = "type###", name = "work")
class Handler implements EffectHandler<Work, Done> {
  public Done runEffect(Work work, EffectContext context) { return new Done(work.id(), "handler###"); }
  public Done createFailureEvent(Work work, String message) { return new Done(work.id(), message); }
}
@Projection(type = "type###", name = "type###")
class Labels implements Projector<Seen, Row> {
  public void applyEvent(Seen seen, RecordInfo record, Rows<Row> rows) { rows.putRow(record.streamId(), new Row(seen.id(), "projector###")); }
  public Row mergeRows(Row left, Row right) { return right; }
}
"""
UPCASTER = '@Upcaster static Ping upcastPing(OldPing old) { return new Ping(old.id(), "upcaster###"); }'


class Variants:
    def __init__(self, cluster):
        self.cluster, self.templates, self.lock = cluster, {}, threading.Lock()

    def build_jar(self, type_number, version, logic, handler, upcaster, projector):
        """Each label is a number below 1,000. Without upcaster, the JAR has none."""
        key = version, upcaster is not None
        with self.lock:
            if key not in self.templates:
                source = SOURCE.replace("VERSION", str(version)).replace("UPCASTER", UPCASTER * key[1])
                self.templates[key] = self.cluster.build_jar(source, get_previous_installation())
        labels = {
            "type": type_number,
            "logic": logic,
            "handler": handler,
            "upcaster": upcaster or 0,
            "projector": projector,
        }
        output = io.BytesIO()
        with zipfile.ZipFile(self.templates[key]) as template, zipfile.ZipFile(output, "w") as jar:
            for name in sorted(template.namelist()):
                content = template.read(name)
                for label, number in labels.items():
                    content = content.replace(label.encode() + b"###", b"%s%03d" % (label.encode(), number))
                jar.writestr(zipfile.ZipInfo(name), content)
        return output.getvalue()


def write_jar(cluster, content):
    """Returns the path of a new file with content."""
    path = "%s/%s.jar" % (cluster.directory, hashlib.sha256(content).hexdigest()[:12])
    with open(path, "wb") as file:
        file.write(content)
    return path


def start_stream(cluster, stream_type, logic_version):
    """Starts workflows until one has logic_version, and returns its ID."""
    for _ in range(200):
        stream_id = "%s/%s" % (stream_type, uuid.uuid4().hex[:8])
        signal_body = {**create_signal("Ping", id="", upcaster=""), "schemaVersion": 2}
        if cluster.call_checked("/v1/workflows/%s/signals" % stream_id, signal_body)["logicVersion"] == logic_version:
            return stream_id
    raise RuntimeError("Expected a new workflow on logic version %d, found none" % logic_version)


def probe_stream(cluster, stream_id):
    """Returns the release of the logic, and the labels of the upcaster, the handler and the projector that a new signal meets."""
    probe_id = uuid.uuid4().hex[:8]
    response = cluster.call_api("/v1/workflows/%s/signals" % stream_id, create_signal("Ping", id=probe_id))
    if "code" in response:
        return response["code"]
    workflow = poll_until(
        lambda: (found := cluster.get_workflow(stream_id)).get("state", {}).get("id") == probe_id and found, 15
    )
    if not workflow:
        return "NO_RESULT %s" % cluster.get_workflow(stream_id)
    path = "/v1/projections/%s/rows/%s" % (stream_id.split("/")[0], stream_id)
    row = poll_until(
        lambda: next(
            (row["value"] for row in cluster.call_api(path).get("rows", []) if row["value"]["id"] == probe_id), None
        ),
        8,
    )
    release = cluster.call_checked("/v1/streams/%s?from=%d" % (stream_id, response["position"]))["records"][0][
        "release"
    ][:6]
    return release, workflow["state"]["upcaster"], workflow["state"]["handler"], row and row["projector"]
