"""A workflow with a balance, timers, effects that call a local receiver, and signals to other workflows."""
import http.server, itertools
from fixture import *

SOURCE = """
sealed interface Event {}
record Add(long amount) implements Event {}
record Take(long amount) implements Event {}
record Pay(String name, String key) implements Event {}
record Paid(String name) implements Event {}
record Failed(String name) implements Event {}
record Arm(String name, long delayMs) implements Event {}
record Fired(String name) implements Event {}
record Send(String receiver, long amount) implements Event {}
record Refused() implements Event {}
record Close() implements Event {}
record Transfer(String name) {}
record State(long balance, String log) { State append(String entry) { return new State(balance, log + entry + ";"); } }
@Workflow(application = "payer", type = "payer", version = 1, startsOn = Add.class)
class Payer implements Logic<State, Event>, RefusalHandler<Event> {
  public State createInitialState() { return new State(0, ""); }
  public Event createRefusalEvent(SignalRefusal refusal) { return new Refused(); }
  public State applyEvent(State state, Event event, Context context) {
    if (event instanceof Add add) return new State(state.balance() + add.amount(), state.log());
    if (event instanceof Take take) {
      if (take.amount() > state.balance()) throw context.rejectSignal("NO_FUNDS");
      return new State(state.balance() - take.amount(), state.log());
    }
    if (event instanceof Pay pay) {
      if (pay.key().isEmpty()) context.scheduleEffect("bank", new Transfer(pay.name())); else SCHEDULE_WITH_KEY;
      return state.append("pay " + pay.name());
    }
    if (event instanceof Paid paid) return state.append("paid " + paid.name());
    if (event instanceof Failed failed) return state.append("failed " + failed.name());
    if (event instanceof Arm arm) { context.startTimer(arm.name(), Duration.ofMillis(arm.delayMs()), new Fired(arm.name())); return state.append("arm " + arm.name()); }
    if (event instanceof Fired fired) return state.append("fired " + fired.name());
    if (event instanceof Send send) { context.sendSignal(send.receiver(), new Take(send.amount())); return state.append("send"); }
    if (event instanceof Refused) return state.append("refused");
    return context.completeWorkflow(state);
  }
}
@Effect(type = "payer", name = "bank", maxAttempts = 1000, initialBackoffMs = 200, maxBackoffMs = 400)
class Bank implements EffectHandler<Transfer, Event> {
  public Event runEffect(Transfer transfer, EffectContext context) throws Exception {
    java.net.URI.create("http://127.0.0.1:RECEIVER_PORT/" + transfer.name() + "/" + context.getIdempotencyKey()).toURL().openStream().close();
    return new Paid(transfer.name());
  }
  public Event createFailureEvent(Transfer transfer, String message) { return new Failed(transfer.name()); }
}
@Projection(type = "payer", name = "added", forgetsDeletedStreams = true) class Added implements Projector<Add, Long> {
  public void applyEvent(Add add, RecordInfo record, Rows<Long> rows) { rows.mergeRow("all", add.amount()); }
  public Long mergeRows(Long left, Long right) { return left + right; }
}"""
BLOCKED_NAMES, KEYS_BY_NAME, REQUEST_NUMBERS = set(), {}, itertools.count()


class Receiver(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        _, name, key = self.path.split("/", 2)
        KEYS_BY_NAME.setdefault(name, []).append(key)
        self.send_response(503 if name in BLOCKED_NAMES else 200)
        self.send_header("Content-Length", "0")
        self.end_headers()

    def log_message(self, *_):
        pass


def build_payer(installation, directory, has_business_key=True):
    server = http.server.ThreadingHTTPServer(("127.0.0.1", BASE_PORT + 9), Receiver)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    call = 'context.scheduleEffect("bank", new Transfer(pay.name()), pay.key())' if has_business_key else "{}"
    return build_jar(
        installation,
        directory,
        "payer",
        SOURCE.replace("RECEIVER_PORT", str(BASE_PORT + 9)).replace("SCHEDULE_WITH_KEY", call),
    )


class Payer:
    def __init__(self, cluster, key, is_started=True):
        self.cluster, self.stream_id = cluster, "payer/" + key
        if is_started:
            self.send_signal("Add", amount=1)

    def send_signal(self, event_type, request_id=None, **data):
        return self.cluster.send_signal(self.stream_id, request_id or "r%d" % next(REQUEST_NUMBERS), event_type, data)

    def call_operation(self, operation, request_id=None, **fields):
        return self.cluster.call_api(
            "/v1/workflows/%s/%s" % (self.stream_id, operation),
            dict(fields, requestId=request_id or "r%d" % next(REQUEST_NUMBERS)),
            timeout_seconds=10,
        )

    def get_workflow(self):
        return self.cluster.call_api("/v1/workflows/" + self.stream_id)

    def get_summary(self):
        workflow = self.get_workflow()
        return workflow.get("status"), workflow.get("state"), [task.get("taskId") for task in workflow.get("tasks", [])]
