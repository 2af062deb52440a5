"""Open bugs of imports into a collection that refers to itself."""

import pytest
from known import fails_from_here
from service import Service, point

from bulk.test_bulk import load, write_lines


@pytest.fixture
def stored_of(make_cluster, tmp_path):
    """Imports pipes, which name the pipe that they drain into, and gives the ids that were stored."""
    live = Service((cluster := make_cluster(nodes=1)).url)
    live.collection(id="pipes", ids="client", references={"into": {"collection": "pipes"}})

    def run(pipes):
        load(cluster, "pipes", write_lines(tmp_path / "pipes.geojsonl", pipes), check=False)
        return live.ids("pipes")

    return run


def pipe(id, x, into, **more):
    return {**point(x, 60, into=into, **more), "id": id}


def test_one_orphan_does_not_keep_out_records_that_refer_to_each_other(request, stored_of):
    ring = [pipe(id, 10 + id, (id + 1) % 8) for id in range(8)]
    stored = stored_of([*ring, pipe(8, 13.5, 404)])
    fails_from_here(request, "a refused batch is halved, which parts referrers from their targets")
    assert stored == list(range(8))


def test_a_file_whose_targets_come_first_is_stored_whole(request, stored_of):
    outlet = pipe(0, 20, None)
    stored = stored_of([outlet, *(pipe(id, 10 + id / 100, 0, note="x" * 20_000) for id in range(1, 400))])
    fails_from_here(request, "records are sorted by place before they are cut into batches")
    assert len(stored) == 400
