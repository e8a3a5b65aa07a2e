#!/usr/bin/env python3
"""One replica has the head of a stream that was never written, with valid checksums, as a bug or faulty memory could
leave it. While that replica leads, a listing includes the stream.

CONTROL=1 stores the head under its own key again."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../leads/lib"))
from fixture import *

LOGIC = """
record Add() {}
record Total(int count) {}
@Workflow(type = "account", version = 1, startsOn = Add.class)
class AccountLogic implements Logic<Total, Add> {
  public Total createInitialState() { return new Total(0); }
  public Total applyEvent(Total total, Add add, Context context) { return new Total(total.count() + 1); }
}"""
PROGRAM = """
import io.pinlog.core.history.*; import io.pinlog.storage.runs.*;
class Program {
  public static void main(String[] arguments) {
    try (BackgroundThreads threads = new BackgroundThreads();
        HistoryStore store =
            new RunEnvironment(StoreOptions.createForHeap(64 << 20), threads, new SplittableRandom(), error -> System.exit(2))
                .openStore(java.nio.file.Path.of(arguments[0]))) {
      HistoryTransaction transaction = store.beginTransaction();
      transaction.putStreamState(new StreamKey(arguments[1]), transaction.getStreamState(new StreamKey("account/a")));
      transaction.commit(store.getAppliedIndex(), store.getDescriptor());
    }
  }
}"""


def run_test(installation, directory):
    cluster = Cluster(installation, directory + "/cluster", BASE_PORT).create_cluster(1)
    cluster.run_checked("deploy", build_jar(installation, directory, "account", LOGIC))
    cluster.send_checked("account/a", "add", "Add", {})
    time.sleep(3)
    cluster.stop_node(0)
    target_id = "account/a" if IS_CONTROL else "account/b"
    program = start_java_program(
        installation, directory, PROGRAM, cluster.get_data_directory(0) + "/groups/1", target_id
    )
    assert program.wait(60) == 0, "Expected exit code 0 from the program that changes the store"
    cluster.start_node(0)
    stream_counts = []
    # The other nodes stop in turn, so that node 0 gets the leadership.
    for index in [1, 2] * 4:
        cluster.wait_until_healthy()
        cluster.stop_node(index)
        stream_counts.append(len(cluster.list_heads()))
        if stream_counts[-1] != 1:
            break
        cluster.start_node(index)
    return set(stream_counts) == {1}, "1 stream in every listing", stream_counts


run_case(run_test)
