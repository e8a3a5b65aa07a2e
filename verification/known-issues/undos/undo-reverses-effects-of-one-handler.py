#!/usr/bin/env python3
"""Two timers call one effect handler: the first grants access and the second revokes it. A wrong Hold cancels the first.
After the second has fired, --undo-signal Hold is accepted, and the grant follows the revocation.

CONTROL=1 sends a Hold that cancels no timer."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../records/lib"))
from cluster import *

SOURCE = """
import io.pinlog.sdk.*; import java.nio.file.*; import java.time.*;
sealed interface Event {}
record Open() implements Event {}
record Hold(boolean cancelsGrant) implements Event {}
@Internal record Due(String action) implements Event {}
@Internal record Updated() implements Event {}
record Update(String action) {}
record Booking(String room) {}
@Workflow(type = "booking", version = 1, startsOn = Open.class)
class BookingLogic implements Logic<Booking, Event> {
  public Booking createInitialState() { return new Booking("101"); }
  public Booking applyEvent(Booking booking, Event event, Context context) {
    if (event instanceof Open) {
      context.startTimer("grant", Duration.ofSeconds(4), new Due("grant"));
      context.startTimer("revoke", Duration.ofSeconds(12), new Due("revoke"));
    }
    if (event instanceof Hold hold && hold.cancelsGrant()) context.cancelTimer("grant");
    if (event instanceof Due due) context.scheduleEffect("access", new Update(due.action()));
    return booking;
  }
}
@Effect(type = "booking", name = "access")
class AccessHandler implements EffectHandler<Update, Updated> {
  public Updated runEffect(Update update, EffectContext context) throws Exception {
    Files.writeString(Path.of("%s"), update.action() + "\\n", StandardOpenOption.APPEND);
    return new Updated();
  }
  public Updated createFailureEvent(Update update, String message) { return new Updated(); }
}
"""


def read_actions(path):
    with open(path) as file:
        return file.read().split()


def reproduce(product_directory, directory, base_port, is_control):
    actions_path = directory + "/actions"
    open(actions_path, "w").close()
    os.chmod(actions_path, 0o666)
    cluster = start_cluster(product_directory, directory, base_port)
    deploy_checked(cluster, build_jar(product_directory, directory, "booking", SOURCE % actions_path))
    send_checked(cluster, "booking/a", "open", "Open")
    send_checked(cluster, "booking/a", "hold", "Hold", cancelsGrant=not is_control)
    wait_until(lambda: query_workflow(cluster, "booking/a")["taskCount"] == 0, 60, "the end of all tasks")
    exit_code, output = cluster.run_command("workflow", "reset", "booking/a", "--undo-signal", "Hold")
    log_message("exit code", exit_code, output)
    assert exit_code == 0 or "CONFLICT" in output, "Expected exit code 0 or CONFLICT"
    time.sleep(8)
    actions = read_actions(actions_path)
    return "revoke as the last action", actions, actions[-1] == "revoke"


run_reproduction(reproduce)
