"""Restores a backup whose command had a slow link to one of three nodes, so that its partitions were cut later."""

from latency_proxy import LatencyProxy
from regions import *

PROXY_OFFSET = 10


def create_proxied_cluster(installation, directory):
    primary = Cluster(installation, directory + "/primary", BASE_PORT, 3, advertise_offset=PROXY_OFFSET)
    primary.proxy = LatencyProxy(primary.ports, PROXY_OFFSET)
    primary.create_cluster(8).run_checked("deploy", build_bank_jar(installation, directory), output_limit=40)
    return primary


def create_schedule(cluster, name, overlap, **fields):
    cluster.call_checked(
        "/v1/schedules/account/" + name,
        {
            "type": "Note",
            "schemaVersion": 1,
            "data": {"id": "run", "padding": ""},
            "intervalMs": 1000,
            "overlap": overlap,
            **fields,
        },
        "PUT",
    )


def restore_skewed_backup(primary, directory, delay_seconds):
    primary.proxy.delay_functions_by_port[primary.ports[2]] = lambda: delay_seconds
    primary.run_checked("backup", "create", directory + "/location")
    primary.kill_nodes()
    restored = Cluster(primary.installation, directory + "/restored", BASE_PORT + 20, 1).create_cluster(8)
    restored.run_checked("backup", "restore", directory + "/location", output_limit=150)
    return restored


def trigger_runs(cluster, name, pause_seconds, is_running):
    """Triggers the runs of consecutive past seconds while is_running returns true."""
    for index in itertools.count():
        if not is_running():
            return
        send_request(
            cluster.ports[0], "/v1/schedules/account/%s/trigger" % name, {"timeMs": 1_700_000_000_000 + 1000 * index}
        )
        time.sleep(pause_seconds)


def list_runs(cluster, name):
    return [head for head in cluster.list_heads() if head["streamId"].startswith("account/%s-" % name)]


def await_idle_schedule(cluster, name):
    """Returns the status of the schedule, once it has no waiting run."""
    return wait_until(
        lambda: (
            (status := cluster.call_checked("/v1/schedules/account/" + name))
            and not status["waitingTimesMs"]
            and status
        ),
        120,
        "no waiting run of " + name,
    )
