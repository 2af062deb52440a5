# Zones that are far apart

## The problem

An independent study (by a model) put 30 ms between three zones. A search's p99 was then one round trip, a fix's four, and a street's commit took eleven. Adjoining shards had their leaders in different zones.

## The choice

A setting names the zone whose hosts lead. It is a cost in the planner, and no rule, so a zone that is too small or partly dead still serves: its hosts are given leaders up to 65% of a processor, and hand them away themselves from 90%.
The gap keeps leaders from going back and forth.

The setting is off by default. With zones a millisecond apart it would leave two thirds of the machines nearly idle, for no gain.

Elections do not know of it. Replicas are in different zones, so the heir of a dead leader is in another one anyway, and the planner hands the shard back.
