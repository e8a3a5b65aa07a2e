#!/usr/bin/env python3
"""A workflow fills a Map<Period, V> below feature level 3. Its steps fail after the return to release 0.2.0, in
PREVIOUS_INSTALLATION.

CONTROL=1 uses Duration.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../retention/lib"))
from cluster import *

SOURCE = """
import io.pinlog.sdk.*; import java.time.*; import java.util.*;
record SetRate(KEY term) {}
record Rates(Map<KEY, Long> ratesByTerm) {}
@Workflow(type = "rates", version = 1, startsOn = SetRate.class)
class RatesLogic implements Logic<Rates, SetRate> {
  public Rates createInitialState() { return new Rates(Map.of()); }
  public Rates applyEvent(Rates rates, SetRate rate, Context context) {
    rates.ratesByTerm().put(rate.term(), 250L);
    return rates;
  }
}"""


def reproduce():
    previous_product = os.environ["PREVIOUS_INSTALLATION"]
    cluster = Cluster(product_directory=previous_product).start_cluster()
    cluster.replace_build(0, PRODUCT_DIRECTORY)
    source = SOURCE.replace("KEY", "Duration" if IS_CONTROL else "Period")
    cluster.run_checked("deploy", build_jar("rates", source, previous_product))
    cluster.send_signal("rates/a", "SetRate", term="P30D")
    cluster.replace_build(0, previous_product)
    body = {"requestId": "second", "type": "SetRate", "schemaVersion": 1, "data": {"term": "P90D"}}
    status, response = cluster.call_api("/v1/workflows/rates/a/signals", body)
    return status == 200, "a signal with status 200", (status, response)


run_reproduction(reproduce)
