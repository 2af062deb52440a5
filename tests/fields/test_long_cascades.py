"""A cascade down a chain of features that each refer to the one before."""

import pytest
from service import Service, delete, point

from fields.test_filled import change


@pytest.mark.parametrize("in_workspace", [False, True])
def test_it_takes_the_whole_chain_and_no_other(make_cluster, in_workspace):
    live = Service(make_cluster(nodes=1).url)
    track, links = live.collection(ids="client"), 60_000
    change(live, track, references={"after": {"collection": track, "onDelete": "cascade"}})
    chains = [point(n / links, 1, after=n - 2 if n > 1 else None) | {"id": n} for n in range(links + 200)]
    live.add(track, *(one for one in chains if one["id"] % 2 == 0 or one["id"] < 200))
    place = live.workspace() if in_workspace else live
    place.commit(delete(track, 0))
    assert sorted(one["id"] for one in place.features(track)) == list(range(1, 200, 2))
