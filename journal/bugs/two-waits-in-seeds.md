# Two waits that the last seeds found (open)

- **Found by** the simulator, at `703a2dc`. Neither cause was found, no fix was tried, and they have no test but the seed.
- **63,136.** A `PATCH` that sets `requireApproval` was unanswered after 10 s, among old disks, empty disks and refused connections.
- **71,427.** With no fault, in a seed with rules, a workspace's commit under its own hold took 4.7 s and then landed. No other editor had a hold.
