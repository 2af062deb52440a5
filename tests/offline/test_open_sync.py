"""Bugs of checkouts that are still open."""

import pytest
from service import update
from tablet import by_name, client

from .test_sync_copies import copy_of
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


def test_a_shared_edit_that_landed_through_a_workspace_stays_undone(live, roads, tablet, monkeypatch):
    tablet.change("a", lanes=2)
    copy = copy_of(tablet)
    tablet.change("b", lanes=2)
    with monkeypatch.context() as patch:
        patch.setattr(client.offline, "_LARGEST_BODY", 100)
        tablet.sync()
    live.commit(update(roads, by_name(live, roads)["a"]["id"], lanes=1))
    copy.sync("theirs")
    assert by_name(live, roads)["a"]["properties"]["lanes"] == 1
