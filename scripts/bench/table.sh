#!/bin/bash
# Throwaway: the lanes of one run. Beside this checkout, start/ is 0.3.0.
here=$(cd "$(dirname "$0")" && pwd); top=$here/../../..
mkdir -p /tmp/table; rm -f /tmp/table/*.out; ulimit -n "$(ulimit -Hn)"
lane() { (VARDE=$top/$1/build-tuned/bin/varde timeout 600 "$here/table.py" "${@:2}" >"/tmp/table/$2.log" 2>&1 || tail -c 300 "/tmp/table/$2.log" >>"/tmp/table/$2.out") & }
if [[ $PWD == */start ]]; then
  lane start old old 0-2 18-31 1 8 7000 17000 costs
  lane candidate pg pg 3-5 18-31 1 3 8000 3800 costs
  lane candidate v4 varde 6-17 18-31 4 10 9000 50000
else
  lane candidate v varde 0-2 21-31 1 8 7000 21000 costs
  lane candidate vtls varde 3-5 21-31 1 8 8000 17000 tls
  lane candidate pgtls pg 6-8 21-31 1 3 9000 3400 tls
  lane candidate pg4 pg 9-20 21-31 4 3 10000 13000
fi
wait; cat /tmp/table/*.out
