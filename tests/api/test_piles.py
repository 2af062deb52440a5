"""Very many features at one place, which no tree can tell apart."""

from mvt import Tile, place_of
from service import delete, point, update


def test_a_count_takes_the_time_that_its_filter_needs(own_map):
    """It outlasts a request's 8 s, and every third feature matches only the last term."""
    own_map.add("roads", *(point(10, 60, n=1 + i % 3) for i in range(9000)))
    much_work = " OR ".join([*(f"n*{factor}=0" for factor in range(1, 15_000)), "n*1=3"])
    url = f"{own_map.url}/collections/roads/count"
    assert own_map.http.get(url, params={"filter": much_work}, timeout=600).json().get("count") == 3000


def test_a_pile_is_counted_searched_and_drawn_in_a_workspace(own_map):
    ids = own_map.add("roads", *[point(10, 60, n=0)] * 40_000)
    edit = own_map.workspace()
    edit.commit(*(update("roads", one, n=1) for one in ids[:20_000]))
    edit.commit(*(delete("roads", one) for one in ids[-5000:]))
    added = edit.add("roads", *[point(10, 60, n=2)] * 20_000)
    count = "/collections/roads/count"
    assert edit.get(count)["count"] == 55_000
    assert [edit.get(count, filter=f"n = {n}")["count"] for n in range(3)] == [15_000, 20_000, 20_000]
    assert edit.ids("roads", filter="n <> 1") == sorted(ids[20_000:-5000] + added)
    assert Tile(edit, "roads", place_of(10, 60, 14)).drawn
    edit.post("/commit")
    assert [own_map.get(count, filter=f"n = {n}")["count"] for n in range(3)] == [15_000, 20_000, 20_000]
