#!/usr/bin/env python3
"""Runs release retire, replay --type and the bulk commands with scoped tokens, checks their effects, and revokes a
token during gRPC subscriptions. Usage: scoped_tokens.py INSTALLATION. GRPCURL names the grpcurl executable."""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "..", "stress", "lib"))
from cluster import *

SOURCE = """
import io.pinlog.sdk.*;
sealed interface Event permits Open, Add {}
record Open() implements Event {}
record Add() implements Event {}
record Total(long amount) {}
@Workflow(application = "%(application)s", type = "%(type)s", version = %(version)d, startsOn = Open.class)
class TotalLogic implements Logic<Total, Event> {
  public Total createInitialState() { return new Total(0); }
  public Total applyEvent(Total total, Event event, Context context) { return new Total(total.amount() + 1); }
  %(migration)s
}
@Projection(type = "%(type)s", name = "%(type)s-totals")
class Totals implements Projector<Add, Total> {
  public void applyEvent(Add add, RecordInfo record, Rows<Total> rows) { rows.mergeRow("all", new Total(1)); }
  public Total mergeRows(Total left, Total right) { return new Total(left.amount() + right.amount()); }
}"""
MIGRATION = "@Migration(from = 1, through = 1) static Total migrateState(Total old) { return old; }"
product_directory, directory = os.path.abspath(sys.argv[1]), create_work_directory("scoped")
base_port = int(os.environ.get("BASE_PORT", 26500))
cluster = Cluster(product_directory, directory, base_port, is_secured=True, store_heap="512m", worker_heap="384m")
cluster.start_cluster(2)
results = []


def deploy_version(application, stream_type, version):
    values = dict(application=application, type=stream_type, version=version, migration=MIGRATION * (version > 1))
    cluster.deploy_checked(build_jar(product_directory, directory, application + str(version), SOURCE % values))


def read_cluster_state():
    workflows = cluster.call_checked("/v1/workflows")["workflows"]
    return workflows, [cluster.call_checked("/v1/applications/%s/generations" % name) for name in ("alpha", "omega")]


def record_result(is_correct, *description):
    results.append(is_correct)
    log_message("ok" if is_correct else "MISMATCH", *description)


def check_command(token_name, command, is_allowed, expects_change=False):
    before = read_cluster_state()
    exit_code, output = cluster.run_command(*command.split(), token=tokens[token_name])
    has_changed = read_cluster_state() != before
    is_correct = exit_code == (0 if is_allowed else 1) and has_changed == expects_change
    record_result(is_correct, token_name, command[:60], "exit", exit_code, "changed", has_changed, repr(output[-200:]))


def write_ids(name, *stream_ids):
    with open(directory + "/" + name, "w") as file:
        file.write("\n".join(stream_ids))
    return file.name


for application, stream_type in [("alpha", "wallet"), ("omega", "patient")]:
    deploy_version(application, stream_type, 1)
    for key in "abc":
        cluster.send_checked(stream_type + "/" + key, "open", "Open")
        cluster.send_checked(stream_type + "/" + key, "add", "Add")
    deploy_version(application, stream_type, 2)
token_names = ["read-alpha", "write-alpha", "deploy-alpha", "admin-omega"]
tokens = {name: cluster.create_token(name, *name.split("-")) for name in token_names}
release = cluster.call_checked("/v1/streams/wallet/a")["records"][0]["release"]
own_ids, mixed_ids = write_ids("own", "wallet/a "), write_ids("mixed", "wallet/a", "patient/a")
for role, command, expects_change in [
    ("deploy", "replay --type wallet", False),
    ("deploy", "replay --type wallet --jar %s/alpha1.jar" % directory, False),
    ("deploy", "workflow reset --to 0 --ids-from " + own_ids, True),
    ("deploy", "workflow reset --type wallet --undo-signal Add", True),
    ("deploy", "workflow migrate wallet --from 1 --to 2 --ids-from " + own_ids, True),
    ("deploy", "workflow migrate wallet --from 1 --to 2", True),
    ("write", "workflow cancel --ids-from " + own_ids, True),
    ("write", "workflow cancel --type wallet", True),
    ("deploy", "release retire --dry-run " + release, False),
    ("deploy", "release retire " + release[:12], True),
]:
    if "retire --dry-run" in command:
        check_command("deploy-alpha", "workflow cancel --ids-from " + mixed_ids, False)
        check_command("deploy-alpha", "workflow reset --to 0 --ids-from " + write_ids("other", "patient/a"), False)
        check_command("deploy-alpha", "workflow migrate wallet --from 1 --to 2 --ids-from " + mixed_ids, False)
        check_command("deploy-alpha", "replay --type wallet patient/a", False)
        check_command("deploy-alpha", "replay --jar %s/omega1.jar" % directory, False)
        check_command("deploy-alpha", "replay --jar %s/alpha1.jar" % directory, True)
        for key in "abc":
            cluster.call_checked("/v1/workflows/wallet/" + key, method="DELETE")
    check_command("admin-omega", command, False)
    check_command(("write" if role == "deploy" else "read") + "-alpha", command, False)
    check_command(role + "-alpha", command, True, expects_change)

subscribers = []
for port in cluster.ports:
    arguments = [os.environ["GRPCURL"], "-cacert", cluster.environment["PINLOG_CA_FILE"], "-max-time", "60"]
    arguments += ["-H", "authorization: Bearer " + tokens["read-alpha"], "-d", '{"stream_types": ["wallet"]}']
    arguments += ["127.0.0.1:%d" % port, "pinlog.v1.StreamService/Subscribe"]
    with open("%s/subscriber%d" % (directory, port), "w") as file:
        subscribers.append((subprocess.Popen(arguments, stdout=file, stderr=file), file.name))
    atexit.register(subscribers[-1][0].kill)
cluster.send_checked("wallet/before", "open", "Open")
wait_until(lambda: all("wallet/before" in open(path).read() for _, path in subscribers), 30, "delivered records")
cluster.run_checked("token", "revoke", "read-alpha")
revocation_time = get_time()
while get_time() < revocation_time + 3 and any(process.poll() is None for process, _ in subscribers):
    time.sleep(0.05)
log_message("subscriptions observed for %.1f s after the revocation" % (get_time() - revocation_time))
cluster.send_checked("wallet/after", "open", "Open")
for process, path in subscribers:
    process.wait()
    output = open(path).read()
    record_result("Unauthenticated" in output and "wallet/after" not in output, "subscription", repr(output[-100:]))
log_message("checks:", len(results), "mismatches:", results.count(False))
sys.exit(0 if all(results) else 1)
