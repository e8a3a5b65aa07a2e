#!/usr/bin/env python3
"""Queries of a view with an infinite recursion take gigabytes of native memory in a worker with a heap of 320 MiB.

CLIENT_COUNT (32) clients query one workflow each. CONTROL=1 makes the view throw an exception instead.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../retention/lib"))
from wallets import *

VIEW_SOURCE = """
import io.pinlog.sdk.*; import java.util.*;
record Link(String child, String parent) {}
record Tree(Map<String, String> parents) {}
record Depth(int depth) {}
@Workflow(type = "tree", version = 1, startsOn = Link.class)
class TreeLogic implements Logic<Tree, Link> {
  public Tree createInitialState() { return new Tree(new TreeMap<>()); }
  public Tree applyEvent(Tree tree, Link link, Context context) { tree.parents().put(link.child(), link.parent()); return tree; }
  public Object createView(Tree tree) { return new Depth(computeDepth(tree, "a")); }
  static int computeDepth(Tree tree, String node) {
    String parent = tree.parents().get(node);
    if (%s && node.equals(parent)) throw new IllegalStateException("Expected a tree, found a cycle");
    return parent == null ? 0 : 1 + computeDepth(tree, parent);
  }
}
"""


def reproduce():
    cluster = start_application()
    cluster.run_checked("deploy", build_jar("tree", VIEW_SOURCE % str(IS_CONTROL).lower()))
    stream_ids = ["tree/%d" % index for index in range(int(os.environ.get("CLIENT_COUNT", 32)))]
    for stream_id in stream_ids:
        cluster.send_signal(stream_id, "Link", child="a", parent="a")
    cluster.send_signal("wallet/a", "Open", owner="owner")
    pids, end_time, messages = cluster.get_node_pids(0), get_time() + 25, set()

    def send_queries(stream_id):
        while get_time() < end_time:
            response = send_request(cluster.ports[0], "/v1/workflows/" + stream_id)[1]
            messages.add(re.sub(r"\d+", "N", response.get("message", ""))[:120])
            time.sleep(0.5)

    for stream_id in stream_ids:
        threading.Thread(target=send_queries, args=(stream_id,), daemon=True).start()
    max_seconds = max_resident_mib = 0
    while get_time() < end_time:
        start_time = get_time()
        cluster.send_signal("wallet/a", "Open", owner="owner")
        max_seconds = max(max_seconds, get_time() - start_time)
        try:
            with open("/proc/%d/statm" % pids[1]) as file:
                max_resident_mib = max(max_resident_mib, int(file.read().split()[1]) // 256)
        except OSError:
            pass
        time.sleep(0.05)
    log_message(*sorted(messages))
    has_restarted = pids[1] not in cluster.get_node_pids(0)
    found = "slowest step %.1f s, worker restarted: %s, resident %d MiB" % (
        max_seconds,
        has_restarted,
        max_resident_mib,
    )
    is_correct = max_seconds <= 2 and not has_restarted and max_resident_mib < 1024
    return is_correct, "steps within 2 s, on a worker that keeps running in under 1,024 MiB", found


run_reproduction(reproduce)
