"""The wallet application of the reproductions. create_source replaces its parameters."""
from cluster import *

SOURCE = """
import io.pinlog.sdk.*; import java.time.*; import java.util.*;
sealed interface Event permits Open, Pay, Credit, Charge, Remind, Close, Noted {}
record Open(String owner) implements Event {}
record Pay(String payee) implements Event {}
record Credit(long cents) implements Event {}
record Charge(boolean close) implements Event {}
record Remind(long seconds) implements Event {}
record Close() implements Event {}
@Internal record Noted(String text) implements Event {}
record Statement(String text) {}
record ChargeRequest() {}
record Wallet(String owner, List<String> entries) {}

@Workflow(type = "wallet", version = $VERSION, startsOn = Open.class)
class WalletLogic$VERSION implements Logic<Wallet, Event>$INTERFACES {
  public Wallet createInitialState() { return new Wallet("", new ArrayList<>()); }
  public Wallet applyEvent(Wallet wallet, Event event, Context context) {
    switch (event) {
      case Open open -> { $ON_OPEN return new Wallet(open.owner(), wallet.entries()); }
      case Pay pay -> { wallet.entries().add("paid"); context.sendSignal(pay.payee(), new Credit(100)); }
      case Credit credit -> { wallet.entries().add("credited"); $ON_CREDIT }
      case Charge charge -> {
        context.scheduleEffect("charge", new ChargeRequest());
        if (charge.close()) { context.emitEvent(new Statement($STATEMENT)); return context.completeWorkflow(wallet); }
      }
      case Remind remind -> context.startTimer("reminder", Duration.ofSeconds(remind.seconds()), new Noted("reminded"));
      case Noted noted -> wallet.entries().add(noted.text());
      case Close close -> { context.emitEvent(new Statement($STATEMENT)); return context.completeWorkflow(wallet); }
    }
    return wallet;
  }
  $METHODS
}

/** Fails until the file exists. */
@Effect(type = "wallet", name = "charge", maxAttempts = $MAX_ATTEMPTS, initialBackoffMs = $BACKOFF_MS)
class ChargeHandler implements EffectHandler<ChargeRequest, Noted> {
  public Noted runEffect(ChargeRequest request, EffectContext context) throws Exception {
    java.nio.file.Files.writeString(java.nio.file.Path.of("$DIRECTORY/attempts"), "attempt\\n",
        java.nio.file.StandardOpenOption.CREATE, java.nio.file.StandardOpenOption.APPEND);
    if (!new java.io.File("$DIRECTORY/bank-is-up").exists()) throw new java.io.IOException("The bank is down");
    return new Noted("charged");
  }
  public Noted createFailureEvent(ChargeRequest request, String message) { return new Noted("charge failed"); }
}
$CLASSES
"""

REFUND = {
    "INTERFACES": ", RefusalHandler<Event>",
    "METHODS": 'public Event createRefusalEvent(SignalRefusal refusal) { return new Noted("refunded"); }',
}

TOTALS = """
record Total(long cents) {}
@Projection(type = "wallet", name = "totals", version = %d)
class Totals implements Projector<Event, Total> {
  public void applyEvent(Event event, RecordInfo record, Rows<Total> rows) {
    if (event instanceof Credit credit) rows.mergeRow("all", new Total(credit.cents()));
  }
  public Total mergeRows(Total left, Total right) { return new Total(left.cents() + right.cents()); }
}"""


def create_source(**parameters):
    values = dict(
        VERSION=1,
        INTERFACES="",
        METHODS="",
        CLASSES="",
        ON_OPEN="",
        ON_CREDIT="",
        STATEMENT='"closed"',
        MAX_ATTEMPTS=1000,
        BACKOFF_MS=60000,
        DIRECTORY=WORK_DIRECTORY,
    )
    values.update(parameters)
    return re.sub(r"\$([A-Z_]+)", lambda match: str(values[match.group(1)]), SOURCE)


def build_release(name, product_directory=PRODUCT_DIRECTORY, **parameters):
    return build_jar(name, create_source(**parameters), product_directory)


def start_application(node_count=1, partition_count=2, **parameters):
    jar = build_release("first", **parameters)
    cluster = Cluster(node_count).start_cluster(partition_count)
    cluster.run_checked("deploy", jar)
    return cluster


def close_new_wallet(cluster, stream_id, cents=100):
    cluster.send_signal(stream_id, "Open", owner="owner")
    cluster.send_signal(stream_id, "Credit", cents=cents)
    cluster.send_signal(stream_id, "Close")


def start_bank():
    open(WORK_DIRECTORY + "/bank-is-up", "w").close()


def build_handler_release(version, result):
    source = create_source(VERSION=version).replace('"charged"', '"%s"' % result)
    return build_jar("%s-%d" % (result, version), source)


def open_ramped_wallets(cluster):
    """Opens 16 wallets, and returns the IDs of those on version 2."""
    stream_ids = ["wallet/%d" % index for index in range(16)]
    return [key for key in stream_ids if cluster.send_signal(key, "Open", owner="owner")["logicVersion"] == 2]


def collect_charge_results(cluster, stream_ids):
    start_bank()
    results = set()
    for stream_id in stream_ids:
        cluster.send_signal(stream_id, "Charge", close=False)
        results.update(wait_until(lambda: cluster.query_workflow(stream_id)["state"].get("entries"), 60, "a result"))
    return results


def count_attempts():
    path = WORK_DIRECTORY + "/attempts"
    return len(open(path).readlines()) if os.path.exists(path) else 0
