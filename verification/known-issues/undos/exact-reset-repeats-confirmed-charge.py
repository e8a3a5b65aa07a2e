#!/usr/bin/env python3
"""A timer charges an invoice and restarts itself as a retry. The charge succeeds. `reset --to 0 --exact` treats the retry
as a periodic timer, so the invoice is charged again under a new idempotency key.

By default the bank's signal Confirm cancels the retry. With MODE=result the effect's result only marks the invoice as
paid. With MODE=operator, `cancel-task` cancels the retry. CONTROL=1 starts no retry."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../records/lib"))
from cluster import *

MODE = os.environ.get("MODE", "signal")
RETRY_SECONDS = 20
SOURCE = """
import io.pinlog.sdk.*; import java.nio.file.*; import java.time.*;
sealed interface Event {}
record Open(boolean hasRetry) implements Event {}
record Confirm() implements Event {}
@Internal record Due(boolean hasRetry) implements Event {}
@Internal record Charged(boolean succeeded) implements Event {}
record Charge() {}
record Invoice(boolean paid) {}
@Workflow(type = "invoice", version = 1, startsOn = Open.class)
class InvoiceLogic implements Logic<Invoice, Event> {
  public Invoice createInitialState() { return new Invoice(false); }
  public Invoice applyEvent(Invoice invoice, Event event, Context context) {
    if (event instanceof Open open) context.startTimer("due", Duration.ofSeconds(1), new Due(open.hasRetry()));
    if (event instanceof Due due && !invoice.paid()) {
      context.scheduleEffect("charge", new Charge());
      if (due.hasRetry()) context.startTimer("due", Duration.ofSeconds(%d), due);
    }
    if (event instanceof Confirm) context.cancelTimer("due");
    return event instanceof Charged charged ? new Invoice(charged.succeeded()) : invoice;
  }
}
@Effect(type = "invoice", name = "charge")
class ChargeHandler implements EffectHandler<Charge, Charged> {
  public Charged runEffect(Charge charge, EffectContext context) throws Exception {
    Files.writeString(Path.of("%s"), context.getIdempotencyKey() + "\\n", StandardOpenOption.APPEND);
    return new Charged(true);
  }
  public Charged createFailureEvent(Charge charge, String message) { return new Charged(false); }
}
"""


def read_keys(path):
    with open(path) as file:
        return sorted(set(file.read().split()))


def reproduce(product_directory, directory, base_port, is_control):
    keys_path = directory + "/keys"
    open(keys_path, "w").close()
    os.chmod(keys_path, 0o666)
    cluster = start_cluster(product_directory, directory, base_port)
    deploy_checked(cluster, build_jar(product_directory, directory, "invoice", SOURCE % (RETRY_SECONDS, keys_path)))
    send_checked(cluster, "invoice/a", "open", "Open", hasRetry=not is_control)
    wait_until(lambda: query_workflow(cluster, "invoice/a")["state"]["paid"], 60, "the first charge")
    if MODE == "signal":
        send_checked(cluster, "invoice/a", "confirm", "Confirm")
    elif MODE == "operator" and not is_control:
        cluster.run_checked("workflow", "cancel-task", "invoice/a", "timer:due")
    log_message("taskCount before the reset:", query_workflow(cluster, "invoice/a")["taskCount"])
    assert len(read_keys(keys_path)) == 1, "Expected one charge before the reset"
    log_message(cluster.run_checked("workflow", "reset", "invoice/a", "--to", 0, "--exact"))
    time.sleep(RETRY_SECONDS + 5)
    keys = read_keys(keys_path)
    return "one idempotency key", keys, len(keys) == 1


run_reproduction(reproduce)
