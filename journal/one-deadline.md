# One deadline around every request

A node promises an answer in 10 s. Each step of a request made its own deadline, and [each late answer](last-seeds.md) was mended where it showed. New ones kept coming.

| Option | Why, or why not |
| --- | --- |
| Pass one deadline to every step | Gives the best messages, but a route can still forget it, and a call to the host's own leader has no timer |
| Answer at the limit, and let the work go on | The work is what takes the node down |
| Cancel the request's task at the limit | Chosen. `Api::handle` does it, so no route can lack it. Jobs on other threads end with their task |

The limit is 9.9 s, later than any step's own, so a step that knows the reason still gives it. A read gets 503. Anything else gets 504, also if it had written nothing:
to the shards, a cancelled commit is one whose coordinator died. Requests that are documented to take longer earn their time through `Session::allow`. On a map of over 256 shards
every request has the time of one that asks them all, so there the limit is looser than the promise.

It costs each request two allocations and a timer. That was not measured. A change at a node that was paused for 10 s may now get 504 where
it could have got its outcome. The repeat with its key tells.

The first version ran the work in a `Scope`. That put a turn of the loop before each reply, and would have made an exception fatal, where it now gives 500.

Memory has [one account](one-account-of-memory.md) in the same place.
