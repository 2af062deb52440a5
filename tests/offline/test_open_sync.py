"""Bugs of checkouts that are still open."""

import shutil

import pytest
from service import update
from tablet import Tablet, by_name

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")


def test_an_edit_that_two_copies_share_stays_undone(live, roads, tablet, tmp_path):
    tablet.change("a", lanes=2)
    copy = Tablet(tablet.db, shutil.copy(tablet.path, tmp_path / "copy.gpkg"), roads)
    tablet.sync()
    live.commit(update(roads, by_name(live, roads)["a"]["id"], lanes=1))
    copy.sync("theirs")
    assert by_name(live, roads)["a"]["properties"]["lanes"] == 1


def test_a_row_that_gdal_read_before_a_sync_overwrites_nobody(live, roads, tablet):
    with tablet.layer() as layer:
        [row] = [row for row in layer if row["name"] == "a"]
        live.commit(update(roads, row["varde_id"], state="paved"))
        tablet.sync()
        row["lanes"] = 2
        layer.SetFeature(row)
    tablet.sync("theirs")
    assert by_name(live, roads)["a"]["properties"]["state"] == "paved"
