#!/usr/bin/python3
"""A trial: flips switches every few seconds in one running cluster, and compares the seconds of each variant."""
import argparse, os, random, statistics, struct, tempfile, time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from lanes import SYNCS, sample
from servers import Setup, p99, varde

KNOBS = "wait hot lanes fine teams lines per_node".split()
parser = argparse.ArgumentParser()
Setup.add_arguments(parser, features="3M")
parser.set_defaults(node_threads=4, threads=18)
parser.add_argument("rate", type=int)
parser.add_argument("variants", nargs="+")
parser.add_argument("--seconds", type=int, default=60)
parser.add_argument("--warm-up", type=int, default=15)
parser.add_argument("--each", type=int, default=1)
parser.add_argument("--mix", default="")
given = parser.parse_args()
knobs = tempfile.NamedTemporaryFile(buffering=0)
knobs.write(bytes(4096))
os.environ["KNOBS"] = knobs.name

def steal():
    return int(Path("/proc/stat").read_text().split()[8])

def apply(cluster, variant):
    values = {k: int(v) for k, _, v in (one.partition("=") for one in variant.split(",")) if v}
    os.pwrite(knobs.fileno(), struct.pack(f"{len(KNOBS)}i", *(values.get(k, 0) for k in KNOBS)), 0)
    cores, each, pin = cluster.setup.server_cores(), cluster.setup.node_threads, values.get("pin", 0)
    for index, node in enumerate(cluster.listing()):
        own = cores[index * each : (index + 1) * each]
        for thread in Path(f"/proc/{node['pid']}/task").iterdir():
            kind, _, lane = (thread / "comm").read_text().strip().partition("-")
            if kind in ("lane", "log"):
                os.sched_setaffinity(int(thread.name), [own[int(lane)]] if pin > (kind == "log") else own)

with varde(Setup.of(given)) as cluster:
    apply(cluster, given.variants[0])
    cluster.load()
    cluster.give_each_node_a_core()
    cores = cluster.setup.server_cores()
    cluster.setup.__class__.server_cores = lambda self: cores
    cluster.bench("--clients", 384, "--fixes", 0, "--shift-seconds", 0.1, "--seconds", 3, "--warm-up", 0)
    samples, which, order, stolen = {}, {}, [], steal()
    load = ("--rate", given.rate) if given.rate else ("--clients", 96 * given.node_threads)
    with ThreadPoolExecutor() as pool:
        bench = pool.submit(cluster.bench, *load, "--seconds", given.seconds, "--warm-up", given.warm_up, *given.mix.split())
        while not bench.done():
            if not order:
                order = [v for v in random.sample(given.variants, len(given.variants)) for _ in range(given.each)]
            time.sleep(1 - time.time() % 1)
            at = int(time.time())
            which[at] = order.pop()
            apply(cluster, which[at])
            samples[at] = sample(cluster)
    [report] = bench.result()
    by = defaultdict(list)
    for second in report["timeline"]:
        at = second["time"]
        if at in samples and at + 1 in samples:
            by[which[at]].append((second, samples[at + 1] - samples[at]))
    print(f"== {given.rate} did {report['rate']:.0f} wrong {report['wrong']} late {report['lateP99']} shards {cluster.metrics()['varde_leaders']} steal {(steal() - stolen) / 100:.0f}")
    print("== variant n ops s50 s99 f99 ok% us waitus busy% | per100: syncs follower turns crossing remote blocked blocked_us stepped packets sleeps parts joint")
    for variant in given.variants:
        rows = by[variant]
        ops = sum(s["operations"] for s, _ in rows)
        med = lambda f: statistics.median(f(s) for s, _ in rows)
        names = [SYNCS, "varde_follower_searches_total", "varde_loop_turn_seconds_count"] + [f"trial_{n}" for n in "crossing remote blocked blocked_us stepped packets sleeps parts joint_parts".split()]
        print("==", variant, len(rows), ops // len(rows), f"{med(lambda s: s['search']['p50']):.2f} {med(lambda s: p99(s, 'search')):.1f} {med(lambda s: p99(s, 'fix')):.1f}",
              f"{100 * statistics.mean(p99(s, 'search') <= 10 and p99(s, 'fix') <= 25 for s, _ in rows):.0f}",
              f"{1e6 * sum(sum(d.running.values()) for _, d in rows) / ops:.0f} {1e6 * sum(v for _, d in rows for k, v in d.waiting.items() if 'lane' in k) / ops:.0f}",
              f"{100 * statistics.mean(statistics.mean(d.loops()) for _, d in rows):.0f} |",
              *(f"{100 * sum(d.metrics[n] for _, d in rows) / ops:.1f}" for n in names))
