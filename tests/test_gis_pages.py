"""What QGIS and GDAL are sent, checked without them. test_api_qgis.py runs the real programs."""

from service import point

QGIS = {"User-Agent": "Mozilla/5.0 QGIS/34407/Debian"}


def test_features_come_first_however_long_the_filter(live, roads):
    live.add(roads, *(point(1, 1, n=n) for n in range(3)))
    asked = {"filter": f"n IN ({','.join(map(str, range(1000)))})", "limit": 2}
    reply = live.call("GET", f"/collections/{roads}/items", 200, params=asked, headers=QGIS)
    assert reply.text.startswith('{"type":"FeatureCollection","features":[')
    plain = live.search(roads, **asked)
    assert reply.json().keys() == plain.keys() and reply.json()["features"] == plain["features"]


def test_qgis_gets_no_escape_that_it_garbles(live, roads):
    # The long text is sent in parts, some of which end within an escape.
    properties = {'a "name"': 'say "D:\\"\n', "folder": "D:\\", "long": '"\\x' * 300_000}
    live.add(roads, *({**point(1, 1), "properties": properties} for _ in range(2)))
    reply = live.call("GET", f"/collections/{roads}/items", 200, headers=QGIS)
    assert '\\"' not in reply.text and "\\\\" not in reply.text
    assert [one["properties"] for one in reply.json()["features"]] == [properties] * 2


def test_a_compact_page_is_the_same_for_gdal(live, roads):
    live.add(roads, *(point(1, n, name=f"road {n}") for n in range(5)))
    compact = {"Accept": "application/vnd.varde.features;version=2;order=position"}
    for_gdal, for_others = (
        live.call("GET", f"/collections/{roads}/items?limit=10", 200, headers=compact | agent).content
        for agent in ({"User-Agent": "GDAL/3.8.4"}, {})
    )
    rows = for_others[for_others.index(b'"name"') - 4 :]
    assert len(for_gdal) == len(for_others) and for_gdal.endswith(rows)
