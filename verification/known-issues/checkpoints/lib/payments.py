"""Releases of an account application whose upcaster converts a payment from euros to cents."""
import hashlib, os, sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../suppliers/lib"))
from accounts import *

MODE = os.environ.get("MODE", "")
PAYMENT_SOURCE = """
import io.pinlog.sdk.*;
@Schema(name = "Pay", version = 1) record PayEuros(long euros) {}
sealed interface Event {}
@Schema(name = "Pay", version = 2) record Pay(long cents) implements Event {}
%(classes)s
record Total(long cents) {}
@Workflow(type = "account", version = %(version)d, startsOn = Pay.class)
class AccountLogic implements Logic<Total, Event> {
  public Total createInitialState() { return new Total(0); }
  public Total applyEvent(Total total, Event event, Context context) {
    return event instanceof Pay pay ? new Total(total.cents() + pay.cents()) : total;
  }
  %(upcaster)s
}"""


def create_payment_source(version, cents_expression=None, classes=""):
    """Omits the upcaster if cents_expression is None."""
    upcaster = "@Upcaster static Pay upcast(PayEuros pay) { return new Pay(%s); }" % cents_expression
    return PAYMENT_SOURCE % {"version": version, "upcaster": upcaster if cents_expression else "", "classes": classes}


def pay_five_euros(cluster, stream_id):
    """Returns the stream's balance in cents."""
    cluster.send_signal(stream_id, "Pay", euros=5)
    return cluster.query_workflow(stream_id)["state"]["cents"]
