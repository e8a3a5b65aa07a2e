#!/usr/bin/env python3
"""After an upgrade from PREVIOUS_INSTALLATION (0.2.0), `release patch` refuses a finding that the original has too.

The library uses `min` on the entries of Map.of, which only the current scan reports. The patched library fixes another
method, which moves that call down by one line. CONTROL=1 makes the same fix without a line break.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from patching import *

PREVIOUS_DIRECTORY = os.environ["PREVIOUS_INSTALLATION"]
LIBRARY = """
  static final Map<String, Long> RATES = Map.of("rail", 5L, "road", 7L, "air", 9L);
  static String formatName(String name) { %s return name; }
  static String findCheapest() {
    return RATES.entrySet().stream().min(Map.Entry.comparingByValue()).orElseThrow().getKey();
  }
"""
SOURCE = """
import io.pinlog.sdk.*; import java.util.*;
record Book() {}
record Booking(String carrier) {}
@Workflow(type = "booking", version = 1, startsOn = Book.class)
class BookingLogic implements Logic<Booking, Book> {
  public Booking applyEvent(Booking state, Book book, Context context) {
    return new Booking(Rates.formatName(Rates.findCheapest()));
  }
}"""


def reproduce():
    release = build_nested_release("booking", SOURCE, LIBRARY % "", PREVIOUS_DIRECTORY)
    library = build_library("fixed", LIBRARY % ('if (name == null) return "";' + ("" if IS_CONTROL else "\n")))
    cluster = Cluster(1, product_directory=PREVIOUS_DIRECTORY).start_cluster(1)
    cluster.run_checked("deploy", release)
    cluster.send_signal("booking/1", "Book")
    restart_on_build(cluster, PRODUCT_DIRECTORY)
    cluster.run_checked("cluster", "finalize-upgrade")
    exit_code, output = cluster.run_command(*list_patch_arguments("booking", library))
    assert exit_code == 0 or "RELEASE_REFUSED" in output, output
    return exit_code == 0, "exit code 0", "exit code %s: %s" % (exit_code, output)


run_reproduction(reproduce)
