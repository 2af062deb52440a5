"""Known issues of a node that an override under 0.4.0 passed over."""

import requests
from cluster import wait_until
from failures.test_lost_disks import names
from failures.test_old_disks import status
from known import ever, fails_from_here

from upgrade.test_kept_overrides import machines_of, passed_over, start_before_node_4


def test_it_does_not_stop_nodes_that_have_just_rebooted(kept, request):
    with machines_of(kept(passed_over, "0.4.0")) as machines:
        for index in range(3):
            machines.start(index, *machines.join)
        wait_until(lambda: names(machines.urls[0]) == {"first"}, 60)
        machines.start(3, "--join", machines.urls[1])
        fails_from_here(request, "they take its word that their disks are old")
        assert not ever(lambda: list(machines.root.glob("[012]/lane-*/diverged")), 60)


def test_it_answers_for_the_keys_of_a_lost_split(kept, request):
    with machines_of(kept(passed_over, "0.4.0")) as machines:
        start_before_node_4(machines)
        wait_until(lambda: "set aside" in status(machines.urls[0]).stdout, 60)
        items = f"{machines.urls[3]}/collections/c/items"
        fails_from_here(request, "it still routes to the shard of the lost time")
        assert not ever(lambda: "majority of nodes 2 3 4" in requests.get(items).text, 60)
