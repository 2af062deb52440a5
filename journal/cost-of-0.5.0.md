# What the fixes of 0.5.0 cost on the mix

`scripts/bench/ops_per_cpu.py` ran on an idle machine for 0.4.0 (`d5404c2c`) and for 0.5.0 in turn, three times each.
The median fell from 12,668 to 11,492 operations per CPU-second. Fix attempts that met a conflict rose from 22 to 49 a run to 59 to 116. Neither has been traced.
