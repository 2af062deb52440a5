# The day on 120 machines

## The question

**With teams kept apart, is the day inside the gates on 120 machines? If not, do the planner's moves help or harm, and what do fewer wake-ups save?**

The day on 120 asks more of each machine than three days on 450, at a quarter of the price. One machine cannot answer it: there a packet costs a few microseconds, and no host takes a node's time.
The visit compares, on the same machines and seed: moves with none, and three ways to wake less often, each on a quarter of the machines.
