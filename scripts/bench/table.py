#!/usr/bin/python3
"""Throwaway: one database's share of compare.py, so that several run side by side. Keeps its trials between runs.

table.py NAME varde|old|pg SERVER_CPUS CLIENT_CPUS NODE_THREADS GENERATOR_THREADS PORT FIRST_RATE [tls] [costs] [nogates]
"""
import json, math, os, sys, time
from pathlib import Path
from servers import Setup, outside_gates, postgis, varde

name, kind, scpu, ccpu, lanes, threads, port, first, *flags = sys.argv[1:]
quick = "QUICK" in os.environ
folder = Path(os.environ.get("STATE", "/tmp/table")); folder.mkdir(exist_ok=True)
path = folder / f"{name}.json"
state = json.loads(path.read_text()) if path.exists() else {"long": [], "round": 0}
def say(text):
    with (folder / f"{name}.out").open("a") as out: out.write(text + " ")
setup = Setup("100k" if quick else "3M", None, int(port), scpu, ccpu, int(threads), 4096, node_threads=int(lanes), tls="tls" in flags)
saturate = ("--clients", 96 * int(lanes))
def opening(seconds, warm):
    return ("--warm-up", seconds + warm) if kind == "old" else ("--opening", seconds, "--warm-up", warm)
def trial(db, rate, seconds):
    rate = round(rate, -2)
    [r] = db.bench("--seconds", 2 if quick else seconds, *opening(math.ceil(rate / 4000), 1 if quick else 10 if seconds > 20 else 4), "--rate", rate)
    notes = "".join(f"[{g[:22]}]" for g in r.get("missed", []) if g and "p99" not in g)
    late = f",late{r['lateP99']:.0f}" if r.get("lateP99", 0) > 2 else ""
    say(f"{'L' if seconds > 20 else 's'}{rate/1000:g}:{r['search']['p99']:.3g}/{r['fix']['p99']:.3g}{'*' * r['passed']}{notes}{late},st{100 * r['stolen']:.1f}")
    if seconds > 20:
        t = r["timeline"]; worst = max(range(len(t)), key=lambda i: t[i].get("search", {}).get("p99", 0))
        say(f"({1e6 / r['perCpuSecond']:.0f}us,bad{len(outside_gates(t))}@{worst})")
    return rate, r["passed"] or (None if r["stolen"] > 0.02 else False)
say(f"\n{name}:")
with (postgis if kind == "pg" else varde)(setup) as db:
    say(f"load {db.load():.1f}s {db.bytes_per_replica() / 1e6:.0f}MB")
    db.bench("--seconds", 1 if quick else 5, "--warm-up", 0, *saturate, "--fixes", 0, "--shift-seconds", 0.1)
    if "costs" in flags:
        pg = kind == "pg"
        edits = ("--warm-up", 2) if pg else ("--edits", 8 if quick else 880, *opening(5, 3))
        alone = ("--fixes", 0, "--warm-up", 2, *["--unedited"] * pg)
        for pool, row in ((8, alone), (8, (*alone, "--geojson")), (8, edits), (8, (*edits, "--geojson", *["--any-node", "--no-token"] * (not pg))), (16, ("--searches", 0, "--warm-up", 2))):
            db.pool = pool
            say(f"{db.bench('--seconds', 1 if quick else int(os.environ.get('COST_SECONDS', 8)), *saturate, *row)[0]['perCpuSecond']:.0f}")
    if "nogates" in flags: sys.exit()
    if kind != "pg": db.give_each_node_a_core()
    else:
        def peak(pool):
            db.pool = pool
            return db.bench("--seconds", 1 if quick else 3, "--warm-up", 1, "--seed", 1, *saturate)[0]["rate"]
        db.pool = state["pool"] = state.get("pool") or max((1, 2, 4, 8, 16), key=peak)
        say(f"pool{db.pool}")
    # A failure while the host took over 2% of the time says nothing about the rate, and so does not lower it.
    if not state["long"]:
        rate, low, high = float(first), 0, 0
        for _ in range(2):
            rate, passed = trial(db, rate, 10)
            if passed is None: continue
            low, high = (rate, high) if passed else (low, rate)
            rate = (low + high) / 2 if low and high else rate * (1.12 if passed else 0.9)
        state["rate"] = low * 0.95 or rate
    rate, passed = trial(db, state["rate"], 120)
    state["long"].append(passed)
    step = 0.05 if {True, False} <= set(state["long"]) else 0.1
    state["rate"] = rate * {True: 1 + step, False: 1 - step, None: 1}[passed]
    path.write_text(json.dumps(state))
