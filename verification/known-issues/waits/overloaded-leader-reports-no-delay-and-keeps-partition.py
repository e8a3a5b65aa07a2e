#!/usr/bin/env python3
"""P6: a restarted one-core node takes its partition back, cannot serve it, and does not give it up.

Four nodes have one core each (the script needs five). Node 0 restarts with a JVM option that keeps one
workflow's code interpreted, as it is before its compilation. Its peers could serve that partition, and just did.
The load has two stream types. CONTROL=1 deploys them as one application instead of two, and changes nothing else.
The node sheds the partition in time if its delay happens to fall once, so the restart is repeated.
ITERATION_COUNT must make the interpreted steps need somewhat more than a core; 450,000 take about 20 ms each.
"""

# Intermittent: it depends on the speed of the machine.
import os
import sys
import time

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from fixture import *

ITERATION_COUNT = int(os.environ.get("ITERATION_COUNT", 450_000))
RATE = int(os.environ.get("RATE", 1600))
OBSERVATION_SECONDS = 10
ROUND_COUNT = 3
COMMON_SOURCE = "record Add(long amount, Optional<String> note) {} record Total(long total) {}\n"
LOGIC_SOURCE = """
@Workflow(type = "%(type)s", version = 1, startsOn = Add.class, application = "%(application)s")
final class %(name)s implements Logic<Total, Add> {
  public Total createInitialState() { return new Total(0); }
  public Total applyEvent(Total state, Add add, Context context) {
    long hash = state.total();
    for (int index = 0; index < %(iterations)d; index++) { hash = hash * 31 + index; }
    return new Total(hash);
  }
}
"""


def time_return(cluster, load):
    """Starts node 0, stops it after the observation, and returns the longest wait since its partition returned."""
    restart_ms = get_time_ms()
    acquisition_count = cluster.read_log(0).count("Acquired heavy generation")
    cluster.start_node(0)
    wait_until(lambda: send_request(cluster.ports[0], "/health/ready")[0] == 200, 120, "a ready node 0")
    try:
        wait_until(lambda: cluster.read_log(0).count("Acquired heavy generation") > acquisition_count, 20, "a return")
    except TimeoutError:
        log_message("Node 0 leaves its partition with its peers")
    return_ms = get_time_ms()
    for _ in range(OBSERVATION_SECONDS // 5):
        start_ms, delays = get_time_ms(), []
        while get_time_ms() < start_ms + 5000:
            delays.append(cluster.read_metric(0, "pinlog_queue_delay_seconds"))
            time.sleep(0.5)
        finished = [delay for delay in list(load.delays) if delay.start_ms + delay.duration_ms >= start_ms]
        log_message(
            "Longest wait:",
            {
                stream_type: max([delay.duration_ms for delay in finished if delay.stream_type == stream_type] + [0])
                for stream_type in ("heavy", "light")
            },
            "ms; node 0's pinlog_queue_delay_seconds:",
            " ".join("%.2f" % delay for delay in delays),
        )
    cluster.print_events(restart_ms)
    cluster.stop_node(0)
    time.sleep(1)
    return load.get_max_wait_ms(return_ms)


def test_return(installation, work_directory):
    cores = [str(core) for core in sorted(os.sched_getaffinity(0))]
    if len(cores) < 5:
        raise RuntimeError("Expected at least 5 cores, found %d" % len(cores))
    heavy = LOGIC_SOURCE % dict(type="heavy", application="heavy", name="HeavyLogic", iterations=ITERATION_COUNT)
    light = LOGIC_SOURCE % dict(
        type="light", application="heavy" if IS_CONTROL else "light", name="LightLogic", iterations=1
    )
    sources = [heavy + light] if IS_CONTROL else [heavy, light]
    jar_paths = [
        build_jar(installation, work_directory, "release%d" % index, COMMON_SOURCE + source)
        for index, source in enumerate(sources)
    ]
    # The warm-up runs only a built-in workflow, so omitting it only saves time.
    cluster = Cluster(installation, work_directory, 4, "-Dpinlog.warmUp.maxSeconds=0", core_lists=cores[-4:])
    cluster.create_cluster(4, jar_paths)
    cluster.stop_node(0)
    cluster.environment["PINLOG_WORKER_JAVA_OPTIONS"] += (
        " -XX:CompileCommand=quiet -XX:CompileCommand=exclude,HeavyLogic::*"
    )
    load = Load(cluster, RATE, 8000, "heavy" + ",light" * 7, core_list=",".join(cores[:-4]))
    waits_ms = []
    while len(waits_ms) < ROUND_COUNT and max(waits_ms + [0]) <= MAX_WAIT_MS:
        waits_ms.append(time_return(cluster, load))
    load.stop_load()
    return max(waits_ms) <= MAX_WAIT_MS, "signals wait at most %d ms" % MAX_WAIT_MS, "%s ms" % waits_ms


run_case(test_return)
