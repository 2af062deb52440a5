"""Bugs of checkouts that are still open."""

import shutil

import pytest
from service import update
from tablet import Tablet, by_name

from .test_sync_files import needs_qgis
from .test_sync_old_rows import save_old_row, widened_after_a_read
from .test_sync_while_open import sync_beside_two_layers

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")


def test_an_edit_that_two_copies_share_stays_undone_if_they_have_others_too(live, roads, tablet, tmp_path):
    tablet.change("a", lanes=2)
    copy = Tablet(tablet.db, shutil.copy(tablet.path, tmp_path / "copy.gpkg"), roads)
    tablet.change("b", lanes=2)
    tablet.sync()
    live.commit(update(roads, by_name(live, roads)["a"]["id"], lanes=1))
    copy.sync("theirs")
    assert by_name(live, roads)["a"]["properties"]["lanes"] == 1


@needs_qgis
def test_a_deletion_comes_in_although_qgis_keeps_a_descriptor_for_writing(live, roads, tmp_path):
    script = "layer.commitChanges(); layer.reload(); wells.reload(); list(wells.getFeatures()); waiting()"
    tablet = sync_beside_two_layers(live, roads, tmp_path / "d.gpkg", script)
    assert not tablet.sql("SELECT 1 FROM LAYER WHERE name = 'b'")


def test_text_that_is_edited_in_a_row_from_before_a_widening_stays_text(live, roads, tmp_path):
    tablet, read = widened_after_a_read(live, roads, tmp_path, "12")
    save_old_row(tablet, read, "a", odd="14", lanes=2)
    tablet.sync("theirs")
    assert by_name(live, roads)["a"]["properties"]["odd"] != 14
