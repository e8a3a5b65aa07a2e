"""A claim workflow whose effect handler writes one line for each attempt to a file."""
import os, sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../records/lib"))
from cluster import *

MODE = os.environ.get("MODE", "")
LOGIC_SOURCE = """
import io.pinlog.sdk.*; import java.nio.file.*;
sealed interface Event {}
record Approve(long cents) implements Event {}
@Internal record Paid(long cents) implements Event {}
@Internal record Declined() implements Event {}
@Schema(version = %(request_version)d) record Pay(long cents) {}
record Claim(long paidCents, boolean declined) {}
@Workflow(application = "freight", type = "%(stream_type)s", version = %(version)d, startsOn = Approve.class)
class ClaimLogic implements Logic<Claim, Event> {
  public Claim createInitialState() { return new Claim(0, false); }
  public Claim applyEvent(Claim claim, Event event, Context context) {
    %(statement)s
    if (event instanceof Approve approve) context.scheduleEffect("pay", new Pay(approve.cents()));
    if (event instanceof Paid paid) return new Claim(claim.paidCents() + paid.cents(), false);
    return new Claim(claim.paidCents(), event instanceof Declined);
  }
}
"""
HANDLER_SOURCE = """
@Effect(type = "%(stream_type)s", name = "pay", maxAttempts = %(max_attempt_count)d, timeoutMs = 120_000)
class PayHandler implements EffectHandler<Pay, Event> {
  public Event runEffect(Pay pay, EffectContext context) throws Exception {
    Path directory = Path.of("%(directory)s");
    boolean declines = Files.exists(directory.resolve("decline"));
    Files.writeString(
        directory.resolve("attempts"),
        "%(stream_type)s attempt " + context.getAttempt() + "\\n",
        StandardOpenOption.CREATE,
        StandardOpenOption.APPEND);
    while (Files.exists(directory.resolve("block"))) Thread.sleep(50);
    if (Files.deleteIfExists(directory.resolve("fail-once"))) throw new java.io.IOException("connection reset");
    if (declines) throw new NonRetryableException("declined");
    return new Paid(pay.cents() * %(factor)d);
  }
  public Event createFailureEvent(Pay pay, String message) { return new Declined(); }
}
"""


def build_payout_jar(
    product_directory,
    directory,
    name,
    version=1,
    statement="",
    factor=1,
    declaration="",
    stream_type="claim",
    max_attempt_count=1,
    request_version=1,
):
    """The logic runs statement first. The handler pays factor times the amount; factor None omits the handler."""
    source = (LOGIC_SOURCE + ("" if factor is None else HANDLER_SOURCE)) % locals()
    return build_jar(product_directory, directory, name, source + declaration)


def set_flag(directory, name, is_set):
    """The handler fails finally while "decline" is set, waits while "block" is set, and throws once after "fail-once"."""
    path = os.path.join(directory, name)
    open(path, "w").close() if is_set else os.remove(path)


def list_attempts(directory):
    if not os.path.exists(directory + "/attempts"):
        return []
    with open(directory + "/attempts") as file:
        return file.read().splitlines()


def wait_for_state(cluster, stream_id):
    """Returns the workflow's state once it has no pending task."""
    wait_until(lambda: query_workflow(cluster, stream_id).get("tasks") == [], 90, "no pending task of " + stream_id)
    return query_workflow(cluster, stream_id)["state"]
