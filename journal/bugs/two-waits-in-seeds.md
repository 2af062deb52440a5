# Two waits that the last seeds found (open)

- **Found by** the simulator, at `703a2dc`. Neither cause was found, no fix was tried, and they have no test but the seed.
- **63,136.** A `PATCH` that sets `requireApproval` was unanswered after 10 s, among old disks, empty disks and refused connections.
- **71,427.** With no fault, in a seed with rules, a workspace's commit under its own hold took 4.7 s and then landed. No other editor had a hold.
- **21,001,946** with `--rules` looked like 71,427, and was traced: every attempt of a landing was refused because other collections had been redefined during it. [That is fixed](others-rules-put-off-a-landing.md),
  and `Redefinitions.*` plays it. With the old rule its commit uses up its 8 s. Seed 71,427 was not replayed, so the same cause is only likely.
