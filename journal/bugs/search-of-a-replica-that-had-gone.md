# A search read a replica that had gone

One of 450 nodes died of a segmentation fault under overload, while shards were being moved. The kernel's log gave the address, in `Searcher::in_steps`.

A search gives way if its replica has already copied 8 MB in that turn. It then looked up the replica's indexes before it asked whether the replica was still there. 0.5.0 does the same.
It takes a backlog and a removal in one turn, which no seed had: the simulator's replies are small.

It now asks first. `Searching.TouchesNoReplicaThatWentWhileItWaitedForItsTurn` crashes without that.
