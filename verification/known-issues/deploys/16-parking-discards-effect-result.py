#!/usr/bin/env python3
"""The effect result that parks a stream is not kept, so an effect that has finally failed runs again after the fix.

The handler has maxAttempts = 1 and throws NonRetryableException while the file "declined" exists. The logic throws
on the failure event, which parks the stream. A takeover fixes the logic. With CONTROL=1 the logic is correct at first.
"""
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from fixture import IS_CONTROL, check_equal, run_case
from fixture import wait_until

SOURCE = """
import java.nio.file.*;

sealed interface Event {}
record Approve() implements Event {}
sealed interface PayoutResult extends Event {}
@Internal record Paid() implements PayoutResult {}
@Internal record PayFailed() implements PayoutResult {}
record Pay() {}
record Claim(String status) {}

@Workflow(type = "claim", version = 1, startsOn = Approve.class)
class ClaimLogic implements Logic<Claim, Event> {
  public Claim applyEvent(Claim claim, Event event, Context context) {
    return switch (event) {
      case Approve approve -> { context.scheduleEffect("payout", new Pay()); yield new Claim("paying"); }
      case Paid paid -> new Claim("paid");
      case PayFailed failed -> %s;
    };
  }
}

@Effect(type = "claim", name = "payout", maxAttempts = 1)
class PayoutHandler implements EffectHandler<Pay, PayoutResult> {
  public PayoutResult runEffect(Pay pay, EffectContext context) throws Exception {
    Path directory = Path.of(context.findSecret("WORK_DIRECTORY").orElseThrow());
    Files.writeString(directory.resolve("attempts"), context.getAttempt() + " ", StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    if (Files.exists(directory.resolve("declined"))) throw new NonRetryableException("declined");
    return new Paid();
  }

  public PayoutResult createFailureEvent(Pay pay, String message) { return new PayFailed(); }
}
"""
FIXED_CASE = 'new Claim("failed")'


def test_effect_result(cluster):
    (cluster.work_directory / "declined").touch()
    cluster.deploy_source(
        "faulty", SOURCE % ('new Claim("failed".strip())' if IS_CONTROL else "throw new IllegalStateException()")
    )
    cluster.send_signal("claim/a", "Approve", {})
    print(wait_until(lambda: cluster.get_state("claim/a"), lambda state: state != {"status": "paying"}, 60))
    (cluster.work_directory / "declined").unlink()
    cluster.deploy_source("fixed", SOURCE % FIXED_CASE, "--takeover")
    cluster.run_command("finalize", "claim")
    state = wait_until(
        lambda: cluster.get_state("claim/a"), lambda state: state.get("status") in ("paid", "failed"), 60
    )
    check_equal("state", {"status": "failed"}, state)
    check_equal(
        "attempt numbers of the handler's calls", ["1"], (cluster.work_directory / "attempts").read_text().split()
    )


run_case(test_effect_result)
