import os, sys

sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/../lib")
from payer import *
import random, collections


def test(inst, d):
    old = os.environ.get("OLD")
    jar = build_payer(PREVIOUS_INSTALLATION, d, False)
    c = Cluster(inst, d + "/c", BASE_PORT, 3).create_cluster(2, PREVIOUS_INSTALLATION if old else inst)
    c.run_checked("deploy", jar, installation=PREVIOUS_INSTALLATION if old else inst)
    os.makedirs(d + "/archive")
    outcomes = collections.defaultdict(list)
    requests = {}
    stop = threading.Event()
    numbers = itertools.count()
    problems = []

    def send(key, port):
        s, r = send_request(port, *requests[key], timeout_seconds=4)
        outcomes[key].append(
            ("OK", r.get("position"))
            if s == 200
            else ("FINAL", r["code"], r.get("reason"))
            if r.get("final")
            else ("OPEN", r.get("code"))
        )

    def load(seed):
        g = random.Random(seed)
        mine = []
        while not stop.is_set():
            if requests and g.random() < 0.45:
                key = g.choice(list(requests)[-60:] if g.random() < 0.6 else list(requests))
            else:
                s = "payer/w%d" % g.randrange(24)
                key = (s, "q%d" % next(numbers))
                x = g.random()
                t, data = (
                    ("Add", {"amount": 3})
                    if x < 0.25
                    else ("Take", {"amount": g.randrange(1, 9)})
                    if x < 0.8
                    else ("Pay", {"name": "z", "key": ""})
                    if x < 0.84
                    else ("Arm", {"name": "t", "delayMs": g.randrange(900)})
                    if x < 0.9
                    else ("Send", {"receiver": "payer/w%d" % g.randrange(30), "amount": 2})
                )
                requests[key] = (
                    "/v1/workflows/%s/signals" % s,
                    {"requestId": key[1], "type": t, "schemaVersion": 1, "data": data},
                )
            send(key, g.choice(c.ports))
            time.sleep(0.02)

    def churn():
        for n in itertools.count():
            if stop.is_set():
                return
            w = Payer(c, "d%d" % n)
            w.send_signal("Take", amount=9)
            w.send_signal("Close")
            if n % 3 == 0:
                c.call_api("/v1/workflows/" + w.stream_id, method="DELETE", timeout_seconds=3)
            time.sleep(0.3)

    threads = [threading.Thread(target=load, args=(i,), daemon=True) for i in range(8)] + [
        threading.Thread(target=churn, daemon=True)
    ]
    c.call_checked("/v1/retention/payer", {"closedAfterMs": 1000, "archiveUrl": "file://" + d + "/archive"}, "PUT")
    [t.start() for t in threads]
    if old:
        for i in range(3):
            time.sleep(3)
            c.replace_build(i, inst)
        if any(o[0] == "FINAL" for v in list(outcomes.values()) for o in v):
            problems.append("final at level 3")
        c.run_checked("cluster", "finalize-upgrade")
        time.sleep(10)
    else:
        time.sleep(5)
        c.signal_node(0, signal.SIGSTOP)
        time.sleep(5)
        c.signal_node(0, signal.SIGCONT)
        c.run_command("cluster", "split", 1)
        c.kill_node(1)
        time.sleep(4)
        c.start_node(1)
        c.wait_until_healthy()
        c.run_command("backup", "create", d + "/backup")
        c.kill_node(2)
        shutil.rmtree(c.get_data_directory(2))
        c.start_node(2)
        time.sleep(5)
        c.wait_until_healthy()
        c.run_command("cluster", "split", 2)
        log_message(c.call_api("/v1/cluster/purge", {}, timeout_seconds=10))
        time.sleep(5)
    stop.set()
    [t.join() for t in threads]
    time.sleep(4)

    def check(c, stage):
        stored = {}
        for s in {k[0] for k in requests}:
            recs = c.read_records(s)
            for r in [] if isinstance(recs, str) else recs:
                stored[(s, r["requestId"])] = r["position"]
        for key, v in outcomes.items():
            decided = {o for o in v if o[0] != "OPEN"}
            if len(decided) > 1 or any(
                (o[0] == "OK" and stored.get(key) != o[1]) or (o[0] == "FINAL" and key in stored) for o in decided
            ):
                problems.append((stage, key, v))
        log_message(
            stage,
            len(outcomes),
            collections.Counter(o[:2] if o[0] != "OK" else "OK" for v in outcomes.values() for o in v),
            problems[:5],
        )

    check(c, "load")
    log_message(
        c.call_api("/v1/retention/payer"),
        len(glob.glob(d + "/archive/*/streams/*/*/*.aes")),
        len(glob.glob(d + "/archive/*/streams/*/*/*.gz")),
        sum(len(open(f).readlines()) for f in glob.glob(d + "/archive/*/keys/*")),
    )
    print(
        subprocess.run(
            "grep -h -E 'other writes|ERROR' %s/c/*.log | cut -c1-260 | head -12" % d,
            shell=True,
            capture_output=True,
            text=True,
        ).stdout
    )
    c.run_command("backup", "create", d + "/backup")
    c.kill_nodes()
    c = Cluster(inst, d + "/r", BASE_PORT, 1).create_cluster(8)
    c.run_checked("backup", "restore", d + "/backup")
    for i in range(24):
        Payer(c, "w%d" % i, False).send_signal("Add", amount=100000)
    for key in list(requests):
        send(key, c.ports[0])
    check(c, "restore")
    log_message(
        "archives",
        collections.Counter((n % 3, c.call_api("/v1/streams/payer/d%d?archived" % n).get("code")) for n in range(30)),
    )
    return [], problems[:5]


run_case(test)
