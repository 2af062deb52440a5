"""Bugs of checkouts that are still open."""

import uuid

import pytest
from known import ever
from service import Service, line, point, update

from .test_sync_files import needs_qgis
from .test_sync_while_open import sync_beside_two_layers

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")


@needs_qgis
def test_a_deletion_comes_in_although_qgis_keeps_a_descriptor_for_writing(live, roads, tmp_path):
    path = tmp_path / "d.gpkg"
    script = f"""
layer.commitChanges(); layer.reload(); wells.reload(); list(wells.getFeatures())
kept = open("{path}", "r+b")  # QGIS keeps one of its own only in most runs.
waiting()"""
    tablet = sync_beside_two_layers(live, roads, path, script)
    assert not tablet.sql("SELECT 1 FROM LAYER WHERE name = 'b'")


def test_a_shared_edit_stays_undone_after_the_time_for_retries(make_cluster, tmp_path):
    live = Service(make_cluster(nodes=1).url)
    live.call("PATCH", "/cluster/settings", 200, json={"recentSeconds": 1, "retrySeconds": 1})
    roads, others = live.collection(), live.collection(ids="client")
    [id] = live.add(roads, line((1, 1), (1, 2), name="a", lanes=1))
    edit = {"collection": roads, "id": id, "base": {"properties": {"lanes": 1}}}
    body = {"edits": [edit | {"mine": {"type": "Feature", "properties": {"lanes": 2}}}]}

    def send():
        headers = {"Varde-Copies": "tag", "Idempotency-Key": uuid.uuid4().hex}
        return live.call("POST", "/sync", None, json=body, headers=headers).ok

    def lands_after_other_work():
        """Records go when files are merged."""
        live.add(others, *({**point(1, 1, text="x" * 2000), "id": uuid.uuid4().hex} for _ in range(500)))
        return send()

    if not send():
        pytest.fail("the first copy was refused")
    live.commit(update(roads, id, lanes=1))
    assert not ever(lands_after_other_work, 60)
