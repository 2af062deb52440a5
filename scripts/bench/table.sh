#!/bin/bash
# Throwaway: the lanes of one run. Three layouts take turns.
here=$(cd "$(dirname "$0")" && pwd); export VARDE=$here/../../build-tuned/bin/varde
mkdir -p /tmp/table; rm -f /tmp/table/*.out; ulimit -n "$(ulimit -Hn)"; echo >>/tmp/table/runs
lane() { timeout 330 "$here/table.py" "$@" >"/tmp/table/$1.log" 2>&1 || tail -c 300 "/tmp/table/$1.log" >>"/tmp/table/$1.out"; }
costs() { lane cv varde 24-26 27-31 1 8 12000 0 costs nogates; lane cpg pg 24-26 27-31 1 3 13000 0 costs nogates; }
case $(($(wc -l </tmp/table/runs) % 3)) in
  1)
    lane v varde 0-2 3-7 1 8 7000 24000 &
    lane vtls varde 8-10 11-15 1 8 8000 18000 tls &
    lane pg pg 16-18 22-23 1 3 9000 3600 &
    lane pgtls pg 19-21 22-23 1 3 10000 3200 tls &
    costs &
    ;;
  2)
    lane v4 varde 0-11 12-23 4 12 7000 48000 &
    lane pg pg 24-26 30-31 1 3 9000 3600 &
    lane pgtls pg 27-29 30-31 1 3 10000 3200 tls &
    ;;
  0)
    lane v varde 0-2 3-7 1 8 7000 24000 &
    lane pg4 pg 8-19 20-23 4 4 8000 12000 &
    costs &
    ;;
esac
wait; cat /tmp/table/*.out
