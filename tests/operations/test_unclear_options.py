"""What an unset variable or a likely misreading makes of an option is refused."""

import pytest
from cluster import varde


@pytest.mark.parametrize("length", ["6M", "d"])
def test_history_is_not_cut_to_a_guess(live, length):
    roads = live.collection(historySeconds=10**7)
    assert varde("collection", "history", roads, "--keep", length, "--url", live.url, check=False).returncode
    assert live.get(f"/collections/{roads}")["historySeconds"] == 10**7


@pytest.mark.parametrize("option", ["--workspace", "--snapshot"])
@pytest.mark.parametrize("command", [("count",), ("export", "--collection")])
def test_an_empty_value_does_not_mean_the_live_map(live, roads, command, option):
    assert "empty" in varde(*command, roads, option, "", "--url", live.url, check=False).stderr
