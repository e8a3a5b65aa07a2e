"""A claim workflow whose faulty releases pay a claim above 1,000 cents twice."""
import hashlib, os, sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../records/lib"))
from cluster import *

MODE = os.environ.get("MODE", "")
SOURCE = """
import io.pinlog.sdk.*;
record Approve(long cents) {}
record Paid(long cents) {}
record Claim(long paidCents) {}
@Workflow(type = "claim", version = %d, startsOn = Approve.class)
class ClaimLogic implements Logic<Claim, Approve> {
  public Claim createInitialState() { return new Claim(0); }
  public Claim applyEvent(Claim claim, Approve approve, Context context) {
    long cents = approve.cents() * (approve.cents() > 1000 ? %d : 1);
    context.emitEvent(new Paid(cents));
    return new Claim(claim.paidCents() + cents);
  }
}
"""


def build_claim_jar(product_directory, directory, version, is_faulty):
    name = "v%d-%s" % (version, "faulty" if is_faulty else "correct")
    return build_jar(product_directory, directory, name, SOURCE % (version, 2 if is_faulty else 1))


def compute_release(jar_path):
    with open(jar_path, "rb") as file:
        return hashlib.sha256(file.read()).hexdigest()


def cause_reversal(cluster, stream_id):
    """Sends a claim on which a fix and its faulty shadow disagree, and waits for the next generation."""
    history = cluster.run_checked("release", "history", "claim")
    log_message(cluster.send_signal(stream_id, "large", "Approve", {"cents": 5000}))
    wait_until(lambda: cluster.run_checked("release", "history", "claim") != history, 60, "the reversal")
    time.sleep(2)
    log_message(cluster.run_checked("release", "history", "claim"))
