#!/usr/bin/env python3
"""Retries of one cancel-task overlap its first attempt, as after a pause. One gets a final NOT_FOUND, although that request
has cancelled the effect.

CONTROL=1 sends the retries after the first attempt has ended.
"""
import concurrent.futures, os, random, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../records/lib"))
from cluster import *

STREAM_COUNT, ATTEMPT_COUNT = 200, 4
SOURCE = """
import io.pinlog.sdk.*;
sealed interface Event {}
record Open() implements Event {}
@Internal record Failed() implements Event {}
record Payment() {}
record Wallet(boolean failed) {}
@Workflow(type = "wallet", version = 1, startsOn = Open.class)
class WalletLogic implements Logic<Wallet, Event> {
  public Wallet createInitialState() { return new Wallet(false); }
  public Wallet applyEvent(Wallet wallet, Event event, Context context) {
    if (event instanceof Open) context.scheduleEffect("pay", new Payment());
    return new Wallet(event instanceof Failed);
  }
}
@Effect(type = "wallet", name = "pay", maxAttempts = 1000, initialBackoffMs = 60000)
class PaymentHandler implements EffectHandler<Payment, Failed> {
  public Failed runEffect(Payment payment, EffectContext context) throws Exception { throw new java.io.IOException("Planned failure"); }
  public Failed createFailureEvent(Payment payment, String message) { return new Failed(); }
}
"""


def reproduce(product_directory, directory, base_port, is_control):
    cluster = start_cluster(product_directory, directory, base_port)
    deploy_checked(cluster, build_jar(product_directory, directory, "wallet", SOURCE))

    def cancel_task(stream_id):
        time.sleep(random.uniform(0, 0.008))
        return cluster.call_api("/v1/workflows/%s/cancel-task" % stream_id, {"requestId": "c", "taskId": "effect:0:0"})

    problems = []
    with concurrent.futures.ThreadPoolExecutor(1 if is_control else ATTEMPT_COUNT) as pool:
        for stream_id in ["wallet/%d" % index for index in range(STREAM_COUNT)]:
            send_checked(cluster, stream_id, "open", "Open")
            codes = [response.get("code", "OK") for _, response in pool.map(cancel_task, [stream_id] * ATTEMPT_COUNT)]
            kinds = [record["kind"] for record in cluster.read_records(stream_id)[1:]]
            if set(codes) != {"OK"} or kinds != ["EFFECT_FINISHED"]:
                problems.append((stream_id, codes, kinds))
    found = "%d of %d streams differ: %s" % (len(problems), STREAM_COUNT, problems[:3])
    return "status 200 for every attempt, and one failure event", found, not problems


run_reproduction(reproduce)
