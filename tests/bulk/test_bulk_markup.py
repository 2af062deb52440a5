"""Import keeps the geometry of GML, KML and GPX files as it is written, or refuses it."""

import pytest

from bulk import test_bulk_values
from bulk.test_bulk_dialects import kml

read, refused = test_bulk_values.read, test_bulk_values.refused


def gml(folder, *features):
    spaces = (
        'xmlns:a="urn:a" xmlns:gml="http://www.opengis.net/gml/3.2" xmlns:x="http://www.w3.org/1999/xlink"'
    )
    members = "".join(f"<gml:featureMember><a:t>{one}</a:t></gml:featureMember>" for one in features)
    (folder / "t.gml").write_text(f"<gml:FeatureCollection {spaces}>{members}</gml:FeatureCollection>")
    return folder / "t.gml"


def line(numbers, code=25833, name="g"):
    shape = f'gml:id="{name}" srsName="urn:ogc:def:crs:EPSG::{code}"><gml:posList>{numbers}</gml:posList>'
    return f"<a:{name}><gml:LineString {shape}</gml:LineString></a:{name}>"


def old_line(text, marks=""):
    return line(text).replace("posList", "coordinates").replace("coordinates", f"coordinates {marks}", 1)


@pytest.mark.parametrize(
    ("features", "cause"),
    [
        ([line("1 2 3 4") + line("5 6 7 8")], "several geometries"),
        ([line("1 2 3 4"), '<a:g x:href="#g"/>'], 'only links to the geometry "#g"'),
        ([line("1,5 2,5 3,5 4,5")], "have commas"),
        ([old_line("1, 2, 3 4, 5, 6")], "a comma at an end"),
        ([old_line("1 ,2 3 ,4")], "a comma at an end"),
        ([old_line("1; 2; 3 4; 5; 6", 'cs=";"')], "would misread"),
        ([old_line("1;2;3 4;5", 'cs=";"')], "would misread"),
        ([line("1 2 3 4 5 6", 5973)], "give each posList an srsDimension"),
    ],
)
def test_gml_that_gdal_would_misread_is_refused(refused, tmp_path, features, cause):
    assert cause in refused(gml(tmp_path, *features))


@pytest.mark.parametrize(("code", "order"), [(25833, 1), (4326, -1)])
def test_gml_with_several_geometries_in_a_feature_is_read_without_a_schema(read, tmp_path, code, order):
    road, label = line("1 2 3 4", code), line("5 6 7 8", code, "label")
    found = read(gml(tmp_path, f"{road}<a:n>01</a:n>{label}", f"<a:n>02</a:n>{label}"))
    both, lone = sorted(found, key=lambda one: one["properties"]["n"])
    assert both["geometry"]["coordinates"] == [[1, 2][::order], [3, 4][::order]] and lone["geometry"] is None
    for one, n in ((both, "01"), (lone, "02")):
        assert one["properties"]["label"]["coordinates"] == [[5, 6][::order], [7, 8][::order]]
        assert one["properties"]["n"] == n


@pytest.mark.parametrize("text", ["\n 1,2\n 3,4\n", "1 2,3 4", "1 2, 3 4"])
def test_gml_coordinates_may_have_their_commas_between_the_positions(read, tmp_path, text):
    [feature] = read(gml(tmp_path, old_line(text)))
    assert feature["geometry"]["coordinates"] == [[1, 2], [3, 4]]


@pytest.mark.parametrize(
    ("text", "marks"), [("1,5;2 3;4", 'decimal="," cs=";"'), ("1.5 2,\n 3 4", 'cs=" " ts=","')]
)
def test_gml_coordinates_may_have_other_marks(read, tmp_path, text, marks):
    [feature] = read(gml(tmp_path, old_line(text, marks)))
    assert feature["geometry"]["coordinates"] == [[1.5, 2], [3, 4]]


@pytest.mark.parametrize("positions", [[[1, 2], [3, 4]], [[1, 2, 3], [4, 5, 6], [7, 8, 9]]])
def test_gml_in_a_crs_with_heights_keeps_its_positions_and_links(read, tmp_path, positions):
    numbers = " ".join(str(number) for position in positions for number in position)
    [one] = read(gml(tmp_path, line(numbers, 5973) + '<a:kind x:href="urn:a:road"/>'))
    assert one["geometry"]["coordinates"] == positions
    assert one["properties"]["kind_href"] == "urn:a:road"


@pytest.mark.parametrize("stated_by", ["LineString", "Envelope"])
def test_gml_may_state_its_dimension_outside_the_list(read, tmp_path, stated_by):
    corners = "<gml:lowerCorner>1 2 3</gml:lowerCorner><gml:upperCorner>7 8 9</gml:upperCorner>"
    feature = f"<gml:boundedBy><gml:Envelope>{corners}</gml:Envelope></gml:boundedBy>"
    feature += line("1 2 3 4 5 6 7 8 9")
    [one] = read(gml(tmp_path, feature.replace(f"<gml:{stated_by}", f'<gml:{stated_by} srsDimension="3"')))
    assert one["geometry"]["coordinates"] == [[1, 2, 3], [4, 5, 6], [7, 8, 9]]


def bounded(corner, stated=""):
    corners = f"<gml:lowerCorner>{corner}</gml:lowerCorner><gml:upperCorner>{corner}</gml:upperCorner>"
    return f"<gml:boundedBy><gml:Envelope {stated}>{corners}</gml:Envelope></gml:boundedBy>"


RAISED, FLAT = bounded("1 2 3", 'srsDimension="3"'), bounded("1 2")


def raised_gml(folder, *features):
    path = gml(folder, *features)
    path.write_text(path.read_text().replace("<gml:featureMember>", RAISED + "<gml:featureMember>", 1))
    return path


def test_a_height_of_one_gml_feature_leaves_a_flat_one_flat(read, tmp_path):
    point = line("1 2 3").replace("LineString", "Point").replace("posList", "pos")
    found = read(raised_gml(tmp_path, RAISED + point, FLAT + line("1 2 3 4 5 6")))
    shapes = {one["geometry"]["type"]: one["geometry"]["coordinates"] for one in found}
    assert shapes == {"Point": [1, 2, 3], "LineString": [[1, 2], [3, 4], [5, 6]]}


def test_a_gml_list_that_states_its_dimension_settles_no_other(read, refused, tmp_path):
    stated = line("1 2 3 4 5 6").replace("<gml:posList", '<gml:posList srsDimension="3"')
    assert "pairs or triples" in refused(raised_gml(tmp_path, stated, line("1 2 3 4 5 6")))
    found = read(raised_gml(tmp_path, stated, line("1 2 3 4 5 6 7 8 9")))
    assert sorted(one["geometry"]["coordinates"][-1] for one in found) == [[4, 5, 6], [7, 8, 9]]


def test_gml_triples_beside_a_flat_list_are_refused(refused, tmp_path):
    path = raised_gml(tmp_path, line("1 2 3 4 5 6 7 8 9"), FLAT + line("1 2 3 4 5 6"))
    assert "pairs or triples" in refused(path)


SIX = "1 2 3 4 5 6"
PAIRS, TRIPLES = [[1, 2], [3, 4], [5, 6]], [[1, 2, 3], [4, 5, 6]]


def listed(stated, numbers=SIX, name="g"):
    return line(numbers, name=name).replace("<gml:posList", f"<gml:posList {stated}")


def wrapped(outer, stated, member, *features):
    parts = "".join(f"<gml:{member}>{one[len('<a:g>') : -len('</a:g>')]}</gml:{member}>" for one in features)
    return f'<a:g><gml:{outer} srsName="EPSG:25833" {stated}>{parts}</gml:{outer}></a:g>'


def oriented(stated):
    return wrapped("OrientableCurve", stated, "baseCurve", line(SIX))


@pytest.mark.parametrize(
    ("features", "shapes"),
    [
        ([listed('count="2"')], [TRIPLES]),
        ([listed('count="3"'), listed('count="6"')], [PAIRS, PAIRS]),
        ([oriented('srsDimension="3"')], [TRIPLES]),
        ([line(SIX).replace("<a:g>", '<a:g srsDimension="3">')], [TRIPLES]),
        ([listed('count="2"'), listed('srsDimension="2"')], [PAIRS, TRIPLES]),
        ([listed('srsDimension="3"'), line(SIX)], [PAIRS, TRIPLES]),
    ],
)
def test_each_gml_line_keeps_its_own_dimension(read, tmp_path, features, shapes):
    assert sorted(one["geometry"]["coordinates"] for one in read(gml(tmp_path, *features))) == shapes


@pytest.mark.parametrize(
    ("features", "cause"),
    [
        ([listed('count="2"'), listed('count="3"')], "pairs or triples"),
        ([listed('count="2"'), line(SIX)], "pairs or triples"),
        ([listed('count="2"', SIX + " 7 8")], "pairs or triples"),
        ([oriented('orientation="-"')], "is reversed"),
        ([wrapped("MultiCurve", "", "curveMember", listed('srsDimension="3"'), line(SIX))], "the height 0"),
        ([line("1 2</gml:posList><gml:posList>3 4 5").replace("posList", "pos")], "the height 0"),
        ([line("1,2 3,4,5").replace("posList", "coordinates")], "the height 0"),
    ],
)
def test_gml_whose_dimensions_gdal_cannot_keep_is_refused(refused, tmp_path, features, cause):
    assert cause in refused(gml(tmp_path, *features))


@pytest.mark.parametrize("names", [["g"], ["g", "label"]])
@pytest.mark.parametrize("stated", ['srsDimension="3"', 'count="2"'])
def test_a_gml_schema_neither_adds_nor_drops_heights(read, tmp_path, names, stated):
    elements = "".join(f'<element name="{name}" type="gml:LineStringPropertyType"/>' for name in names)
    (tmp_path / "t.xsd").write_text(
        '<schema xmlns="http://www.w3.org/2001/XMLSchema" xmlns:gml="http://www.opengis.net/gml/3.2">'
        '<element name="t" type="tType" substitutionGroup="gml:AbstractFeature"/><complexType name="tType">'
        f'<complexContent><extension base="gml:AbstractFeatureType"><sequence>{elements}</sequence>'
        "</extension></complexContent></complexType></schema>"
    )
    rest = "".join(listed('srsDimension="2"', name=name) for name in names[1:])
    found = read(gml(tmp_path, listed(stated) + rest, listed("srsDimension='2'") + rest))
    assert sorted(one["geometry"]["coordinates"] for one in found) == [PAIRS, TRIPLES]


@pytest.mark.parametrize("nan", ["NaN", "-nan"])
def test_nan_in_gpx_is_no_value(read, tmp_path, nan):
    points = "".join(f'<trkpt lat="5" lon="{n}"><ele>{z}</ele></trkpt>' for n, z in enumerate((nan, 3)))
    path = tmp_path / "t.gpx"
    path.write_text(f'<?xml version="1.0"?><gpx version="1.1"><trk><trkseg>{points}</trkseg></trk></gpx>')
    assert read(path, "--layer=tracks")[0]["geometry"]["coordinates"] == [[[0, 5], [1, 5]]]
    assert [one["properties"]["ele"] for one in read(path, "--layer=track_points")] == [None, 3]


def track(folder, places, times, more=""):
    inside = "".join(f"<when>2020-01-01T10:0{n}:00Z</when>" for n in range(times))
    inside += "".join(f"<gx:coord>{place}</gx:coord>" for place in places)
    (folder / "t.kml").write_text(kml(f"<Placemark><gx:Track>{inside}{more}</gx:Track></Placemark>"))
    return folder / "t.kml"


@pytest.mark.parametrize("times", [0, 3])
def test_a_track_keeps_its_values_and_gets_no_place_for_a_gap(read, tmp_path, times):
    depths = '<gx:SimpleArrayData name="depth"><gx:value>17</gx:value></gx:SimpleArrayData>'
    more = f"<ExtendedData><SchemaData>{depths}</SchemaData></ExtendedData>"
    [one] = read(track(tmp_path, ["10 59 3", "", "11 60 4"], times, more))
    assert one["geometry"]["coordinates"] == [[10, 59, 3], [11, 60, 4]]
    assert one["properties"]["depth"] == ["17"]


@pytest.mark.parametrize(
    ("place", "times", "cause"), [("10,59,3", 2, "cannot be read"), ("1 2", 1, "1 times")]
)
def test_a_flawed_track_is_refused(refused, tmp_path, place, times, cause):
    assert cause in refused(track(tmp_path, [place, "11 60 4"], times))


@pytest.mark.parametrize(
    ("place", "inside", "cause"),
    [
        ('lat="59,9" lon="10"', "", '"59,9" as its lat'),
        ('lat="59" lon=""', "", '"" as its lon'),
        ('lat="59" lon="10"', "<ele>12,5</ele>", '"12,5" as its ele'),
    ],
)
def test_gpx_with_a_number_that_would_be_cut_is_refused(refused, tmp_path, place, inside, cause):
    (tmp_path / "t.gpx").write_text(
        f'<?xml version="1.0"?><gpx version="1.1"><wpt {place}>{inside}</wpt></gpx>'
    )
    assert cause in refused(tmp_path / "t.gpx", "--layer=waypoints")


def test_a_kml_point_with_decimal_commas_is_refused(refused, tmp_path):
    shape = "<Point><coordinates>10,75 59,91</coordinates></Point>"
    (tmp_path / "t.kml").write_text(kml(f"<Placemark>{shape}</Placemark>"))
    assert "decimal commas" in refused(tmp_path / "t.kml")
