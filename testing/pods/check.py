"""Follows docs/containers.md, breaks pods, and looks at the probes, the dashboard and the alerts."""

import json
import re
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from http.client import HTTPConnection
from pathlib import Path
from urllib.parse import urlencode

import keelring
import yaml
from pods import NAMESPACE, SCRATCH, Pod, prepare


def eventually(what: str, condition: Callable[[], object]) -> None:
    began = time.monotonic()
    while not condition():
        assert time.monotonic() < began + 90, f"never happened: {what}"
        time.sleep(1)
    print(f"ok after {time.monotonic() - began:.0f} s: {what}", flush=True)


def query(expression: str) -> list[float]:
    connection = HTTPConnection("127.0.0.1", 9090, timeout=10)
    try:
        connection.request("GET", "/api/v1/query?" + urlencode({"query": expression}))
    except ConnectionRefusedError:
        return []
    answer = connection.getresponse()
    results = json.load(answer)["data"]["result"] if answer.status == 200 else []
    return [float(result["value"][1]) for result in results]


def is_alerting(name: str) -> bool:
    return bool(query(f'ALERTS{{alertname="{name}"}}'))


def start_pool() -> tuple[list[Pod], list[Pod], dict[str, str]]:
    objects = yaml.safe_load_all(Path("packaging/kubernetes/keelring.yaml").read_text())
    sets = [it for it in objects if it["kind"] == "StatefulSet"]
    nodes, wardens = (
        [Pod(it, index, first + index) for index in range(it["spec"]["replicas"])]
        for it, first in zip(sets, (10, 20), strict=True)
    )
    init, for_jobs = re.findall(r"keelring (?:init|key for-jobs) .*", Path("docs/containers.md").read_text())
    subprocess.run(["bash", "-ec", f"NAMESPACE={NAMESPACE}; {init}; {for_jobs}"], cwd=SCRATCH, check=True)
    secret = {"pool.toml": (SCRATCH / "pool.toml").read_text(), "never-restored": "1"}
    for pod in wardens + nodes:
        pod.create(secret)
    eventually("blank nodes are alive", lambda: all(pod.is_alive() for pod in nodes))
    assert not nodes[0].is_ready() and not wardens[0].is_ready()
    assert nodes[0].run("keelring", "format")
    eventually("all pods are ready", lambda: all(pod.is_ready() for pod in nodes + wardens))
    return nodes, wardens, secret


def start_prometheus(program: str, wardens: list[Pod]) -> None:
    targets = [f"{pod.ip}:{pod.container['livenessProbe']['httpGet']['port']}" for pod in wardens]
    settings = {
        "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
        "rule_files": [str(Path("packaging/prometheus/keelring.rules.yml").resolve())],
        "scrape_configs": [{"job_name": "keelring", "static_configs": [{"targets": targets}]}],
    }
    (SCRATCH / "prometheus.yml").write_text(json.dumps(settings))
    flags = ["--config.file=prometheus.yml", "--storage.tsdb.path=data", "--web.listen-address=127.0.0.1:9090"]
    subprocess.Popen([program, *flags, "--log.level=error"], cwd=SCRATCH)


def check_dashboard() -> None:
    text = Path("packaging/grafana/keelring.json").read_text()
    panels = json.loads(text.replace("$pool", "keelring").replace("$__rate_interval", "1m"))["panels"]
    for panel in panels:
        expressions = [target["expr"] for target in panel["targets"]]
        eventually(f"'{panel['title']}' has data", lambda each=expressions: all(map(query, each)))


def main(command: str, prometheus: str) -> None:
    prepare(command)
    nodes, wardens, secret = start_pool()
    start_prometheus(prometheus, wardens)
    client = keelring.Client(SCRATCH / "jobs.toml")
    group = client.join_group("job")
    parcels = [group.put(b"%d" % number, copies=2) for number in range(60)]
    # One panel shows the teams and their limits.
    team = "--client", "red/*", "--together"
    assert nodes[0].run("keelring", "limit", "1GiB", *team)
    check_dashboard()
    assert nodes[0].run("keelring", "limit", "--unset", *team)

    nodes[0].process.send_signal(signal.SIGSTOP)
    assert not nodes[0].is_alive() and not nodes[0].is_ready()
    nodes[0].process.kill()
    nodes[0].process.wait()
    nodes[0].start()
    eventually("a restarted container is ready", nodes[0].is_ready)
    eventually("all servers are up", lambda: query("min(keelring_server_up)") == [1])

    singles = [group.put(b"%d" % number) for number in range(60)]
    for pod in nodes:
        pod.delete()
        pod.create(secret)
        eventually("a new pod is ready", pod.is_ready)
    with keelring.Client(SCRATCH / "jobs.toml", timeout=30) as reader:
        assert [int(reader.read_parcel(parcel)) for parcel in singles] == list(range(60))

    # With the other two in one rack, there is no place for a new second copy.
    assert all(nodes[0].run("keelring", "server", "rack", server, "east") for server in "01")
    nodes[2].delete()
    eventually("parcels lack a copy", lambda: is_alerting("KeelringParcelsLackACopy"))
    nodes[2].reboot()
    nodes[2].create(secret)
    eventually("the wardens format a rebooted server", nodes[2].is_ready)
    eventually("no parcel lacks a copy", lambda: query("max(keelring_parcels_lacking_a_copy)") == [0])
    with keelring.Client(SCRATCH / "jobs.toml") as reader:
        assert [int(reader.read_parcel(parcel)) for parcel in parcels] == list(range(60))

    for pod in wardens[1:]:
        pod.process.kill()
        pod.process.wait()
    eventually("a lone warden is not ready", lambda: not wardens[0].is_ready())
    assert not wardens[1].is_ready() and nodes[0].is_ready()
    eventually("there is no leader", lambda: is_alerting("KeelringNoLeader"))
    for pod in wardens[1:]:
        pod.start()
    eventually("the wardens are ready again", lambda: all(pod.is_ready() for pod in wardens))


if __name__ == "__main__":
    main(*sys.argv[1:])
