"""Every command reads an option's value as it was meant, or refuses it."""

import pytest
from cluster import varde
from service import point


def test_a_coordinate_is_rounded_once(own_map):
    x = 9.402698  # By way of long double, it becomes the next double.
    own_map.add("paths", point(x, 47.1))
    for box in (f"{x},47,10,48", f"9, 47, {x}, 48"):
        assert varde("count", "paths", "--url", own_map.url, "--bbox", box).stdout == "1\n"
    varde("workspace", "open", "edit", "--url", own_map.url, "--track-area", f"{x},47,10,48")
    assert own_map.get("/workspaces")["workspaces"][0]["track"]["area"][0] == x


def test_a_leading_zero_is_not_octal(own_map):
    varde("collection", "history", "paths", "--url", own_map.url, "--keep", "010d")
    assert own_map.get("/collections/paths")["historySeconds"] == 10 * 86400
    own_map.add("paths", *(point(i, 0) for i in range(12)))
    listed = varde("near", "paths", "--url", own_map.url, "--point", "0,0", "--limit", "010")
    assert len(listed.stdout.splitlines()) == 10


def test_a_space_after_a_comma_is_no_part_of_a_name(own_map):
    varde("workspace", "open", "edit", "--url", own_map.url, "--track-fields", "n, m")
    assert sorted(own_map.get("/workspaces")["workspaces"][0]["track"]["fields"]) == ["m", "n"]


@pytest.mark.parametrize(
    ("command", "option", "value", "complaint"),
    [
        ("count paths", "--filter", "", "it is empty"),
        ("export --collection paths", "--bbox", "", "it is empty"),
        ("workspace open edit", "--track-fields", "", "it is empty"),
        ("import --collection paths absent.geojson", "--id-property", "", "it is empty"),
        ("import --collection paths absent.geojson", "--max-refused", "", "expected a number"),
        ("import --collection paths absent.geojson", "--max-refused", "-1", "negative"),
        ("admin settings", "--shard-bytes", "MB", "expected a number"),
    ],
)
def test_a_value_that_would_be_misread_is_refused(own_map, command, option, value, complaint):
    done = varde(*command.split(), "--url", own_map.url, option, value, check=False)
    assert done.returncode != 0 and option in done.stderr and complaint in done.stderr
