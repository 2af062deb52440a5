"""What an operator can see: metrics, the packaged alerts and dashboard, and the logs."""

import json
import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import requests
from cluster import ROOT, free_ports, lone_node, varde, wait_until
from service import Service, insert, point, update

ALERTS = ROOT / "packaging/monitoring/alerts.yml"
DASHBOARD = ROOT / "packaging/monitoring/dashboard.json"
MANUAL = ROOT / "docs/operating/monitoring.md"


def promtool(*arguments, **options):
    done = subprocess.run(["promtool", *arguments], capture_output=True, text=True, check=False, **options)
    assert done.returncode == 0, done.stdout + done.stderr


def samples_in(text):
    return {name: float(value) for name, value in re.findall(r"^([^#\s]+) (\S+)$", text, re.MULTILINE)}


def scrape(url):
    return samples_in(requests.get(f"{url}/metrics?cluster=true", timeout=15).text)


def slow_requests(node):
    return re.findall("slow request: .*", node.log.read_text())


def milliseconds(line):
    return {stage: int(time) for stage, time in re.findall(r"(\w+)=(\d+)ms", line)}


@pytest.fixture(scope="module")
def secured(make_module_cluster):
    return make_module_cluster(tls=True)


def as_root(cluster, node):
    live = Service(node.url)
    live.http.trust_env, live.http.verify = False, str(cluster.dir / "tls/ca.crt")
    live.http.headers["Authorization"] = "Bearer " + (cluster.dir / "tls/root.token").read_text().strip()
    return live


def test_a_node_has_every_metric_that_alerts_dashboard_and_manual_name(secured, tmp_path):
    live = as_root(secured, secured.nodes[0])
    live.call("PUT", "/cluster/archive", 204, json={"destination": str(tmp_path), "stepSeconds": 0.1})
    wait_until(lambda: "varde_archive_lag_seconds" in live.call("GET", "/metrics", 200).text)
    text = live.call("GET", "/metrics?cluster=true", 200).text
    live.call("DELETE", "/cluster/archive", 200)
    promtool("check", "metrics", input=text)
    served = {sample.partition("{")[0] for sample in samples_in(text)}
    families = set(re.findall(r"# TYPE (\w+)", text))
    for file, known in {ALERTS: served, DASHBOARD: served, MANUAL: families}.items():
        named = set(re.findall(r"\b(?:varde|process)_\w+", file.read_text()))
        assert named and not named - known, file
    for kind in re.search(r'kind=~"(.*?)"', ALERTS.read_text())[1].split("|"):
        assert f'varde_request_seconds_count{{kind="{kind}"}}' in text


def test_prometheus_takes_the_manuals_configuration_and_the_dashboards_queries(secured, tmp_path):
    configuration = re.search(r"```yaml\n(.*?)```", MANUAL.read_text(), re.DOTALL)[1]
    (tmp_path / "prometheus.yml").write_text(
        configuration.replace("/usr/share/varde", str(ROOT / "packaging"))
        .replace("/etc/prometheus/varde-", f"{secured.dir}/tls/")
        .replace("/etc/prometheus/varde", f"{secured.dir}/tls/root")
    )
    promtool("check", "config", tmp_path / "prometheus.yml")
    panels = json.loads(DASHBOARD.read_text().replace("$__rate_interval", "1m"))["panels"]
    queries = [target["expr"] for panel in panels for target in panel.get("targets", [])]
    rules = [{"record": f"query{n}", "expr": query} for n, query in enumerate(queries)]
    assert rules
    (tmp_path / "queries.yml").write_text(json.dumps({"groups": [{"name": "dashboard", "rules": rules}]}))
    promtool("check", "rules", tmp_path / "queries.yml")


def test_each_alert_fires_for_a_sick_cluster_and_none_for_a_well_one():
    cases = ROOT / "tests/operations/alerts_test.yml"
    promtool("test", "rules", cases)
    assert f"value: {ALERTS.read_text().count('- alert:')}}}" in cases.read_text()


def test_requests_are_counted_by_kind_and_conflicts_too(live, roads):
    before = scrape(live.url)
    [road] = live.add(roads, point(9.5, 47.1))
    receipt = live.search(roads)["receipt"]
    live.item(roads, road)
    live.get(f"/collections/{roads}/count")
    edit = live.workspace()
    edit.commit(update(roads, road, lanes=2))
    edit.post("/commit")
    live.commit(update(roads, road, lanes=3), reads=[receipt], status=409)
    rise = {name: value - before.get(name, 0) for name, value in scrape(live.url).items()}
    kinds = {"search": 1, "feature": 1, "count": 1, "write": 2, "workspace_write": 1, "workspace_commit": 1}
    assert {kind: rise[f'varde_request_seconds_count{{kind="{kind}"}}'] for kind in kinds} == kinds
    assert rise["varde_conflicts_total"] == 1
    assert rise["varde_commit_attempts_total"] > rise["varde_commit_refusals_total"] > 0


def test_a_search_misses_the_cache_only_the_first_time(tmp_path):
    port = free_ports(2)
    live = Service(f"http://127.0.0.1:{port}")
    with lone_node(tmp_path, port, "--found", "--threads=1"):
        varde("generate", "--url", live.url, "--features", 200_000)
        wait_until(lambda: scrape(live.url)["varde_checkpoints_total"] > 1)

    def search():
        before = scrape(live.url)
        live.search("nordkart")
        after = scrape(live.url)
        return [
            after[name] - before[name] for name in ("varde_cache_lookups_total", "varde_cache_misses_total")
        ]

    with lone_node(tmp_path, port):
        wait_until(lambda: live.call("GET", "/ready", None).ok)
        assert min(search()) > 0
        wait_until(lambda: (counted := search())[0] > 0 and counted[1] == 0)
        assert scrape(live.url)["varde_cache_bytes"] > 0


def test_slow_requests_are_logged_with_their_stages_and_without_secrets(secured):
    asked, *others = secured.nodes
    live = as_root(secured, asked)
    roads = live.collection()
    session = live.call("GET", "/collections", 200).headers["Varde-Session"]
    counted = samples_in(live.call("GET", "/metrics", 200).text)["varde_slow_requests_total"]

    def search():
        as_root(secured, asked).search(roads, bbox="9,47,10,48", filter="name = 'hush'")

    def write():
        headers = {"Idempotency-Key": "hush", "Varde-Session": session}
        as_root(secured, asked).commit(insert(roads, point(9.5, 47.1, name="hush")), headers=headers)

    with ThreadPoolExecutor(10) as pool:
        for node in others:
            node.pause()
        waiting = [pool.submit(request) for request in [write, search] * 5]
        time.sleep(2)
        for node in others:
            node.resume()
    for request in waiting:
        request.result()

    assert samples_in(live.call("GET", "/metrics", 200).text)["varde_slow_requests_total"] > counted + 5
    threads = live.get("/cluster/nodes")["nodes"][0]["threads"]
    for start, stage in {
        "POST /transactions kind=write status=200": "voting",
        f'GET /collections/{{collectionId}}/items kind=search collection="{roads}"': "reading",
    }.items():
        lines = [line for line in slow_requests(asked) if start in line]
        assert 1 <= len(lines) <= threads < 5
        assert milliseconds(lines[0])[stage] > milliseconds(lines[0])["took"] / 2
    for secret in ("hush", session, live.http.headers["Authorization"].split()[1]):
        assert secret not in asked.log.read_text()


def test_missing_replicas_are_counted_until_they_are_rebuilt(make_cluster):
    cluster = make_cluster(nodes=4)
    live = Service(cluster.url)

    wait_until(lambda: scrape(live.url)["varde_replicas_missing"] == 0)
    cluster.node(max(cluster.status()["shards"][0]["replicas"])).kill()
    wait_until(
        lambda: (now := scrape(live.url))["varde_replicas_missing"] == now["varde_shards_underreplicated"] > 0
    )
    live.call("PATCH", "/cluster/settings", 200, json={"repairSeconds": 2})
    wait_until(lambda: scrape(live.url)["varde_replicas_missing"] == 0)


def test_status_lists_the_hottest_shards(cluster, live, roads):
    live.add(roads, *(point(20 + n / 1e4, 60) for n in range(300)))

    def hottest():
        for _ in range(300):
            live.call("GET", f"/collections/{roads}/items?bbox=20,59.9,20.1,60.1&limit=300", 200)
        listing = varde("status", "--url", cluster.url, check=False).stdout.partition("The hottest shards")[2]
        return re.findall(r"(\d\.\d\d)  (\[.*\])", listing)

    rows = wait_until(hottest)
    assert rows == sorted(rows, key=lambda row: row[0], reverse=True)
    boxes = [json.loads(box) for _, box in rows]
    assert any(west <= 20.1 and east >= 20 and south <= 60 <= north for west, south, east, north in boxes)


def test_moves_are_logged_with_their_reasons(make_cluster):
    cluster = make_cluster(nodes=4, repair_after="2s")
    [leaver, *_] = cluster.status()["shards"][0]["replicas"]

    def logged(reason):
        text = "".join(node.log.read_text() for node in cluster.nodes)
        return re.findall(rf"moving shard \d+ \(.*\) from nodes (.*) to (.*): {reason}", text)

    varde("admin", "drain", leaver, "--url", cluster.url, timeout=60)
    before, after = logged("a node is being drained")[0]
    assert str(leaver) in before and str(leaver) not in after and after.count("*") == 1
    varde("admin", "drain", leaver, "--cancel", "--url", cluster.url)
    assert not logged("a node is dead")
    cluster.node(leaver % 4 + 1).kill()
    wait_until(lambda: logged("a node is dead"))
