#!/usr/bin/env python3
"""retry-task answers NOT_FOUND for a deleted workflow, instead of STREAM_DELETED.

CONTROL=1 sends cancel-task instead."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../records/lib"))
from cluster import *

SOURCE = """
import io.pinlog.sdk.*;
record Close() {}
record Account() {}
@Workflow(type = "account", version = 1, startsOn = Close.class)
class AccountLogic implements Logic<Account, Close> {
  public Account createInitialState() { return new Account(); }
  public Account applyEvent(Account account, Close close, Context context) { return context.completeWorkflow(account); }
}"""


def reproduce(product_directory, directory, base_port, is_control):
    cluster = start_cluster(product_directory, directory, base_port)
    deploy_checked(cluster, build_jar(product_directory, directory, "account", SOURCE))
    send_checked(cluster, "account/a", "close", "Close")
    status, response = send_request(base_port, "/v1/workflows/account/a", method="DELETE")
    assert status == 200, "Expected the deletion to succeed, got %s" % response
    operation, fields = ("cancel-task", dict(requestId="repair")) if is_control else ("retry-task", {})
    response = cluster.call_api("/v1/workflows/account/a/" + operation, dict(fields, taskId="effect:0:0"))[1]
    return "STREAM_DELETED", response, response.get("code") == "STREAM_DELETED"


run_reproduction(reproduce)
