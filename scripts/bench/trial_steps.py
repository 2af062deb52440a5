#!/usr/bin/python3
"""Throwaway: each call runs the next step of a trial beside PostGIS."""
import argparse,sys,threading,time,os,subprocess
from pathlib import Path
from servers import *
from compare import describe_trial
cnt=Path('/tmp/step');n=int(cnt.read_text()) if cnt.exists() else 0;cnt.write_text(str(n+1))
out=[]
def setup(a):
    p=argparse.ArgumentParser();Setup.add_arguments(p,'3M');return Setup.of(p.parse_args(a.split()))
ONE='--server-cpus 0-2 --client-cpus 4-11 ';FOUR='--server-cpus 0-11 --client-cpus 12-31 --node-threads 4 '
def ready(d):
    d.load();sat=('--clients',96*d.setup.node_threads)
    d.bench(*sat,'--fixes',0,'--shift-seconds',.1,'--seconds',5,'--warm-up',0)
    if isinstance(d,Varde): d.give_each_node_a_core()
    r=d.bench(*sat,'--seconds',5,'--warm-up',2)[0];out.append(f"{d.name} peak {r['rate']:.0f} {r['perCpuSecond']:.0f}");return r['rate']
def trial(d,rate,secs,*o,line=False):
    r=d.bench('--rate',round(rate,-2),'--seconds',secs,'--opening',rate//4000+1,*o)[0];T=r['timeline']
    out.append(describe_trial(r)+f" {1e6/r['perCpuSecond']:.0f}us c{r['fixConflicts']} late{r['lateP99']}")
    if line: out.append(' '.join(f"{p99(x,'search'):.0f}/{p99(x,'fix'):.0f}" for x in T))
if n==0:
    with varde(setup(ONE+'--threads 8')) as d: trial(d,.75*ready(d),120,'--warm-up',10,line=True)
if n==1:
    with varde(setup(ONE+'--threads 8')) as d:
        p=ready(d)
        for s in (.65,.85): trial(d,s*p,25,'--warm-up',5,'--shift-seconds',15,line=True);out.append(str(len(d.status()['shards'])))
if n in(2,4):
    with postgis(setup(ONE if n==2 else FOUR+'--threads 8')) as d:
        d.pool=8;p=ready(d)
        for s in (.5,.58,.66): trial(d,s*p,6,'--warm-up',1)
if n==3:
    with varde(setup(FOUR+'--threads 18')) as d: trial(d,.6*ready(d),25,'--warm-up',5,'--shift-seconds',15,line=True)
print('\n'.join(out),file=sys.stderr)
