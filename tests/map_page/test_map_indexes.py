"""The map page's search box, on collections with indexes."""

import pytest
from service import Service, feature, point

pytest.importorskip("selenium.webdriver")
from browser import MARKUP, Page  # noqa: E402


def test_every_match_is_listed_with_its_place(own_map: Service, page: Page) -> None:
    indexes = [{"fields": ["gate", "nr"]}, {"fields": ["id"], "unique": True}]
    own_map.collection(id="houses", indexes=indexes)
    own_map.add("houses", *(point(n, 60, gate="Store Åsvei", nr=12, id=9000 + n) for n in range(40)))
    own_map.add("houses", point(5, 50, gate="Store Åsvei", nr=120), feature(None, gate="Store Åsvei", nr=12))
    own_map.add(
        "houses", point(7, 40, gate=MARKUP), point(8, 40, gate="a_b\\'"), point(9, 40, name="Town hall")
    )
    page.visit(own_map.url)
    page.wait_for("#layers", "houses")

    assert page.look_for("store asvei, 12") == ["Store Åsvei 12"] * 40 + ["Store Åsvei 120"]
    assert len(set(page.texts("#places small"))) == 41
    assert page.look_for("9031") == ["9031"] and page.shows(31, 60)
    assert page.texts("#places small") == ["houses, 60° N, 31° E"]
    for odd in (MARKUP, "a_b\\'"):
        assert page.look_for(odd) == [odd]
    assert page.look_for("hall") == ["Town hall"]
