#!/usr/bin/env python3
"""The first signal after a failover waits for a replay whose cost grows with the square of the state's size.

docs/guarantees.md, P6: a change of ownership refuses a stream's writes for at most 2 s. STREAM_COUNT workflows each have a state of
STATE_KILOBYTES: a list of items, each with a list of tags. Every signal only increments a counter in that state. The load is RATE signals/s,
and the fault is a kill of one node. With CONTROL=1 the tags are one string, so the state is as large but its items are immutable.
"""
import hashlib, os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from cluster import *

SOURCE = """
import io.pinlog.sdk.*; import java.util.*;
sealed interface Event permits Add, Fill {}
record Add() implements Event {}
record Fill(int count) implements Event {}
record Item(String sku, int quantity, TAGS_TYPE tags) {}
record Order(long count, List<Item> items) {}
@Workflow(type = "order", version = 1, startsOn = Fill.class)
class OrderLogic implements Logic<Order, Event> {
  public Order createInitialState() { return new Order(0, new ArrayList<>()); }
  public Order applyEvent(Order order, Event event, Context context) {
    if (event instanceof Fill fill) for (int index = 0; index < fill.count(); index++) order.items().add(new Item("sku-" + (100000 + index), 1, TAGS_VALUE));
    return new Order(order.count() + 1, order.items());
  }
}"""
STREAM_COUNT, STATE_KILOBYTES, RATE = (
    int(os.environ.get(name, default)) for name, default in (("STREAM_COUNT", 1), ("STATE_KILOBYTES", 700), ("RATE", 5))
)
ITEM_BYTES, RECORD_COST, TAIL_FRACTION = 51, 322, float(os.environ.get("TAIL_FRACTION", 0.5))


def reproduce(product_directory, directory, base_port, is_control):
    cpu = CpuSampler()
    source = SOURCE.replace("TAGS_TYPE", "String" if is_control else "List<String>").replace(
        "TAGS_VALUE", '"a gift"' if is_control else 'List.of("gift")'
    )
    cluster = Cluster(product_directory, directory, base_port).start_cluster("--partitions", 8)
    cluster.run_checked("deploy", build_jar(product_directory, directory, "order", source))
    leaders = cluster.get_leaders()
    find_node = lambda stream_id: leaders[hashlib.sha256(stream_id.encode()).digest()[0] * 8 // 256 + 1]
    load = Load(product_directory, directory, cluster)
    fill = '{"count":%d}' % (STATE_KILOBYTES * 1000 // ITEM_BYTES)
    # The surviving nodes compile the application's code too.
    for node in range(3):
        prefix = next("order/warm%d-" % index for index in range(100) if find_node("order/warm%d-0" % index) == node)
        load.fill_streams(prefix, 1, 1, "Fill", '{"count":100}')
        load.fill_streams(prefix, 1, 5000, "Add", concurrency=16)
    load.fill_streams("order/", STREAM_COUNT, STREAM_COUNT, "Fill", fill, concurrency=16)
    # A snapshot is due after 6 KiB of records, and then after as many bytes as the last snapshot had. On average, half of that follows it.
    load.fill_streams("order/", STREAM_COUNT, STREAM_COUNT * 25, "Add", concurrency=max(1, STREAM_COUNT // 4))
    peak = load.fill_streams(
        "order/",
        STREAM_COUNT,
        round(STREAM_COUNT * TAIL_FRACTION * STATE_KILOBYTES * 1000 / RECORD_COST),
        "Add",
        concurrency=min(512, 32 * STREAM_COUNT),
    )
    load.set_rate("load", "order/", STREAM_COUNT, RATE, "Add")
    time.sleep(10)
    load.wait_until_current()
    leaders = cluster.get_leaders()
    fault_time = time.time()
    cluster.kill_node(find_node("order/0"))
    time.sleep(6)
    load.wait_until_current()
    top = load.get_worst_calls(fault_time).get("load", Call("load", fault_time, 0.2, "OK", ""))
    return (
        "at most 2 s for each signal",
        "worst latency %.1f s at %d of a peak of %d signals/s; use of %d cores before %d%%, meanwhile %d%%"
        % (
            top.latency,
            RATE,
            peak,
            len(cpu.names),
            cpu.get_percent(fault_time - 3, fault_time),
            cpu.get_percent(top.sent_time, top.sent_time + top.latency),
        ),
        top.latency <= 2,
    )


run_reproduction(reproduce)
