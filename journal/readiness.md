# Finding out that a node cannot serve, without a user's request

## The problem

A cut-off node passed `/health`, so a third of a balancer's requests waited 8 s for a 503. And our clients avoided a failed node only for a fixed time, 30 s in C++ and 3 s in Python.
After that a user's request found out whether it was back. On 981 machines that was a second spell of 2 to 4 s, half a minute after a zone was lost.

## What ready means

The danger is a check that takes every node out at once. Only the last rule was built.

| Rule | Fault |
| --- | --- |
| Its last heartbeat was answered | Searches and fixes outlive the catalogue, but no node would be ready. A resting host learns of a cut after over 10 s |
| It reaches most of its peers | A sound node whose ring neighbours died drops out, and one without replicas has no peers |
| Every shard answers | One dead shard stops all traffic, and each check costs a message for each shard |
| Most of its replicas have a leader, or else the catalogue answers within 0.7 s | With one replica for each shard, a cut-off node leads all that it has and stays ready |

With one replica it now [asks other nodes too](bugs/cut-off-node-with-one-replica-stays-ready.md).

The usual answer costs a walk over one thread's replicas, and no message. Behind HAProxy, 0 of 60 requests failed 20 s after a cut.

## Probes

A failed node is avoided until `/ready` succeeds. Probes start when a request does, and not on a timer, so an idle tablet sends nothing, a forked process needs no care, and nothing keeps an event loop running.
They are 0.25 s apart at first, and 4 s in the end. If every node has failed, requests still try them in turn.

In C++ a 503 causes a probe but no avoidance, since one dead shard says nothing against the node.

With a zone of nine nodes frozen, the worst search p99 was 4 ms from 18 to 28 s, and 5 ms from 29 to 41 s (one run).

A client still finds each dead node by one failed request of its own.
