#!/usr/bin/env python3
"""A stream's signals wait while a reset reads its whole history.

docs/guarantees.md, P6: a change of ownership refuses a stream's writes for at most 2 s, and a reset raises the stream's epoch.
One workflow with a small state has RECORD_COUNT records, and gets 10 signals/s during a reset that discards the last few.
There is no fault. With CONTROL=1 those records belong to a closed workflow, and the reset one has 1,000.
STREAM_COUNT spreads the records and the load (RATE) over more workflows. With MODE=migrate the operation is a migration, which passes.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from cluster import *

SOURCE = """
import io.pinlog.sdk.*;
record Add(String note) {}
record Count(long count) {}
@Workflow(type = "counter", version = VERSION, startsOn = Add.class)
class Counter implements Logic<Count, Add> {
  public Count createInitialState() { return new Count(0); }
  public Count applyEvent(Count count, Add add, Context context) { return new Count(count.count() + 1); }
  MIGRATION
}"""
MIGRATION = "@Migration(from = 1, through = 1) static Count migrateState(Count old) { return old; }"
RECORD_COUNT, STREAM_COUNT, RATE = (
    int(os.environ.get(name, default))
    for name, default in (("RECORD_COUNT", 1_000_000), ("STREAM_COUNT", 1), ("RATE", 10))
)
EVENT = '{"note":"%s"}' % ("x" * 200)


def reproduce(product_directory, directory, base_port, is_control):
    cpu = CpuSampler()
    cluster = Cluster(product_directory, directory, base_port).start_cluster()
    cluster.run_checked(
        "deploy",
        build_jar(product_directory, directory, "counter1", SOURCE.replace("VERSION", "1").replace("MIGRATION", "")),
    )
    load = Load(product_directory, directory, cluster)
    load.fill_streams("counter/a", STREAM_COUNT, 1000, "Add", EVENT)
    peak = load.fill_streams(
        *(("counter/b", 1) if is_control else ("counter/a", STREAM_COUNT)), RECORD_COUNT, "Add", EVENT, concurrency=4096
    )
    if is_control:
        cluster.run_checked("workflow", "cancel", "counter/b0")
    cluster.run_checked(
        "deploy",
        build_jar(
            product_directory, directory, "counter2", SOURCE.replace("VERSION", "2").replace("MIGRATION", MIGRATION)
        ),
    )
    load.set_rate("load", "counter/a", STREAM_COUNT, RATE, "Add", EVENT)
    time.sleep(8)
    load.wait_until_current()
    start_time = time.time()
    if os.environ.get("MODE", "reset") == "reset":
        log_message(
            cluster.run_checked(
                "workflow", "reset", "counter/a0", "--to", 1000 + (0 if is_control else RECORD_COUNT)
            ).splitlines()[0]
        )
    else:
        log_message(cluster.run_checked("workflow", "migrate", "counter", "--from", 1, "--to", 2).splitlines()[-1])
    time.sleep(3)
    load.wait_until_current()
    top = load.get_worst_calls(start_time).get("load")
    return (
        "at most 2 s for each signal",
        "worst latency %.1f s at %d of a peak of %d signals/s; use of %d cores meanwhile %d%%"
        % (top.latency, RATE, peak, len(cpu.names), cpu.get_percent(top.sent_time, top.sent_time + top.latency))
        if top
        else "worst latency below 0.2 s",
        not top or top.latency <= 2,
    )


run_reproduction(reproduce)
