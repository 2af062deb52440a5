"""An open bug of the last release's import, at a cluster of this one."""

import json

from bulk.test_bulk import load
from bulk.test_bulk_formats import export
from fields.test_unseen import split_and_sign
from known import fails_from_here
from pieces.test_ways import Direct
from service import point

from upgrade.releases import last_release


def test_overwrite_stores_a_new_sign_on_a_road_that_has_been_split(request, make_cluster, tmp_path):
    cluster, path = make_cluster(nodes=1), tmp_path / "signs.geojson"
    track, signs = split_and_sign(cluster)
    road = track.at(0)
    signs.put_up(road)
    with last_release():
        export(cluster, signs.name, path)
    document = json.loads(path.read_text())
    document["features"].append(point(2, 1, road=road["id"]))
    path.write_text(json.dumps(document))
    Direct(track).split(3)
    with last_release():
        assert load(cluster, signs.name, path, "--upsert", check=False).returncode == 1
        load(cluster, signs.name, path, "--upsert", "--overwrite", check=False)
    stored = signs.roads()
    fails_from_here(request, "it dates its edits, but cannot say that it has seen the split")
    assert stored == [road["id"]] * 2
