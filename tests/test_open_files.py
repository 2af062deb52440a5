"""Known bugs with files. Only `pytest.fail` is excused, so a failed set-up is no expected failure."""

import json
import subprocess

import pytest
from test_bulk import exported, load, point, write_lines


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="only --resume looks for an earlier import"
)
def test_a_second_import_of_a_file_adds_nothing(cluster, tmp_path):
    path = write_lines(tmp_path / "wells.geojsonl", [point(10, 60)])
    load(cluster, "twice", path)
    assert len(exported(cluster, "twice")) == 1
    load(cluster, "twice", path, check=False)
    if len(exported(cluster, "twice")) > 1:
        pytest.fail("the feature is there twice")


def convert(folder, name, features):
    (folder / "source.json").write_text(json.dumps({"type": "FeatureCollection", "features": features}))
    subprocess.run(["ogr2ogr", folder / name, folder / "source.json"], check=True)
    return folder / name


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="JSON has no infinite numbers")
def test_an_infinite_number_is_kept_or_refused(cluster, tmp_path):
    features = [point(10, 60, properties={"depth": depth}) for depth in (1.5, float("inf"))]
    load(cluster, "depths", convert(tmp_path, "depths.gpkg", features), check=False)
    depths = [one["properties"].get("depth") for one in exported(cluster, "depths")]
    assert 1.5 in depths
    if None in depths:
        pytest.fail("the number has become null")


@pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="a zero in the .id file also means that there is no geometry",
)
def test_a_mapinfo_table_whose_id_file_ends_in_zeros_is_refused(cluster, tmp_path):
    path = convert(tmp_path, "wells.tab", [point(10, 60, properties={"n": n}) for n in range(40)])
    index = path.with_suffix(".id")
    whole = index.read_bytes()
    index.write_bytes(whole[: len(whole) // 2].ljust(len(whole), b"\0"))
    if load(cluster, "zeros", path, check=False).returncode == 0:
        shapeless = [one for one in exported(cluster, "zeros") if one["geometry"] is None]
        if shapeless:
            pytest.fail(f"import succeeds, and {len(shapeless)} features have lost their geometry")
