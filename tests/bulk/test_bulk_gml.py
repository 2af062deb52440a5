"""A GML feature is stored in the place and with the values that the file means, or is refused."""

import pytest

from bulk import test_bulk_values
from bulk.test_bulk import load
from bulk.test_bulk_formats import storage_crs
from bulk.test_bulk_markup import bounded, gml, line, wrapped

read, refused = test_bulk_values.read, test_bulk_values.refused

URN = "urn:ogc:def:crs:EPSG::"
NIL = 'xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance" xsi:nil="true"'


def named(name):
    return f'srsName="{name}"' if name else ""


def spot(outer="", inner="", numbers="60 10"):
    return f"<a:g><gml:Point {named(outer)}><gml:pos {named(inner)}>{numbers}</gml:pos></gml:Point></a:g>"


def points(*members):
    return wrapped("MultiPoint", "", "pointMember", *members).replace('srsName="EPSG:25833"', "")


def first_positions(features):
    for one in features:
        position = one["geometry"]["coordinates"]
        yield (position[0] if isinstance(position[0], list) else position)[:2]


@pytest.mark.parametrize(
    ("feature", "code", "position"),
    [
        (spot(URN + "5845", numbers="60 10 5"), "3006", [10, 60]),
        (spot("http://www.opengis.net/def/crs/EPSG/0/3903", numbers="60 10 5"), "5048", [10, 60]),
        (spot("urn:ogc:def:crs,crs:EPSG::4258,crs:EPSG::5941", numbers="60 10 5"), "4258", [10, 60]),
        (spot(URN + "5973", numbers="60 10 5"), "25833", [60, 10]),
        (spot("EPSG:5845", numbers="60 10 5"), "3006", [60, 10]),
        (bounded("60 10", named(URN + "3006")) + spot(), "3006", [10, 60]),
        (spot() + bounded("60 10", named(URN + "3006")), "3006", [10, 60]),
        (bounded("60 10", named(URN + "4258")) + spot(URN + "25833"), "25833", [60, 10]),
        (points(spot(URN + "4258")), "4258", [10, 60]),
        (spot(inner=URN + "4258"), "4258", [10, 60]),
        (spot(URN + "4258", "EPSG:4258"), "4258", [60, 10]),
    ],
)
def test_the_nearest_name_gives_the_crs_and_the_axes(cluster, read, tmp_path, feature, code, position):
    assert list(first_positions(read(gml(tmp_path, feature)))) == [position]
    assert storage_crs(cluster, read.name) == code


def test_the_names_of_one_crs_may_differ_in_their_axes(read, tmp_path):
    found = read(gml(tmp_path, spot(URN + "4258"), spot("EPSG:4258", numbers="11 61")))
    assert list(first_positions(found)) == [[10, 60], [11, 61]]


def test_the_documents_envelope_names_what_has_no_name(read, tmp_path):
    path = gml(tmp_path, spot(), spot("http://www.opengis.net/def/crs/EPSG/0/4258", numbers="61 11"))
    member = "<gml:featureMember>"
    path.write_text(path.read_text().replace(member, bounded("60 10", named(URN + "4258")) + member, 1))
    assert list(first_positions(read(path))) == [[10, 60], [11, 61]]


def test_fme_writes_north_first_under_a_short_name(read, tmp_path):
    path = gml(tmp_path, spot("EPSG:4258"), spot(inner="EPSG:4258", numbers="61 11"))
    path.write_text(path.read_text().replace("xmlns:a", 'xmlns:fme="http://www.safe.com/gml/fme" xmlns:a'))
    assert list(first_positions(read(path))) == [[10, 60], [11, 61]]


LINKED = '<a:g><gml:MultiCurve><gml:curveMember x:href="#g"/></gml:MultiCurve></a:g>'


@pytest.mark.parametrize(
    ("features", "cause"),
    [
        ([points(spot(URN + "4258"), spot("EPSG:4258"))], "order of axes"),
        ([spot(URN + "4258"), spot()], "order of axes"),
        ([bounded("60 10", named(URN + "25832")) + spot()], "25832"),
        ([line("1 2 3 4"), LINKED], 'only links to its part "#g"'),
        ([LINKED.replace("#g", "other.gml#g")], "only links to its part"),
        ([f"<a:boundedBy><a:Wall>{line('1 2 3 4')}</a:Wall></a:boundedBy>"], "in its boundedBy"),
    ],
)
def test_gml_that_would_be_misplaced_or_lose_a_part_is_refused(refused, tmp_path, features, cause):
    options = ["--crs=EPSG:25833"] * (cause == "25832")
    assert cause in refused(gml(tmp_path, *features), *options)


def test_a_second_geometry_may_lie_deeper_in_the_feature(read, tmp_path):
    [one] = read(gml(tmp_path, f"{line('1 2 3 4')}<a:sign><a:Sign>{line('5 6 7 8')}</a:Sign></a:sign>"))
    assert one["geometry"]["coordinates"] == [[1, 2], [3, 4]]
    assert one["properties"]["sign|Sign|g"]["coordinates"] == [[5, 6], [7, 8]]


def typed(folder, kind, *values):
    (folder / "t.xsd").write_text(
        '<schema xmlns="http://www.w3.org/2001/XMLSchema" xmlns:gml="http://www.opengis.net/gml/3.2">'
        '<element name="t" type="tType" substitutionGroup="gml:AbstractFeature"/><complexType name="tType">'
        '<complexContent><extension base="gml:AbstractFeatureType"><sequence>'
        f'<element name="g" type="gml:PointPropertyType"/><element name="v" type="{kind}" minOccurs="0"/>'
        "</sequence></extension></complexContent></complexType></schema>"
    )
    return gml(folder, *(spot(numbers=f"{n} 1") + value for n, value in enumerate(values)))


@pytest.mark.parametrize(
    ("kind", "stored"),
    [
        ("date", {"2024-01-02+01:00": "2024-01-02+01:00", "2024-01-02Z": "2024-01-02", "": None}),
        ("dateTime", {text: text for text in ("2024-01-02T24:00:00Z", "2024-01-02T03:04:05.123456")}),
        ("dateTime", {"2024-01-02T03:04:05.500+00:00": "2024-01-02T03:04:05.500Z"}),
        ("dateTime", {"2024/1/2 3:04:05+13": "2024-01-02T03:04:05+13:00"}),
        ("decimal", {"1,5": "1,5", " 1.50 ": 1.5, "1e3": 1000}),
        ("float", {"0.1": 0.1, "0.123456789": 0.123456789}),
        ("boolean", {"true": True, "0": False}),
        ("string", {"a</a:v><a:v>b": ["a", "b"], "01": "01"}),
    ],
)
def test_a_value_that_its_type_would_change_is_kept_as_text(read, tmp_path, kind, stored):
    found = read(typed(tmp_path, kind, *(f"<a:v>{text}</a:v>" for text in stored)))
    assert [one["properties"].get("v") for one in found] == list(stored.values())


def test_a_geometry_that_the_schema_lacks_is_not_dropped(refused, tmp_path):
    path = typed(tmp_path, "int", "")
    path.write_text(path.read_text().replace("a:g>", "a:other>"))
    assert "that the .xsd file lacks" in refused(path)


def test_attributes_are_stored_with_and_without_a_schema(read, tmp_path):
    path = typed(tmp_path, "int", '<a:v codeSpace="urn:roads">7</a:v>')
    assert read(path)[0]["properties"] == {"v": 7, "v_codeSpace": "urn:roads"}
    path.with_suffix(".xsd").unlink()
    assert read(path)[0]["properties"] == {"v": "7", "v_codeSpace": "urn:roads"}


def test_attributes_that_are_not_stored_are_named(cluster, roads, tmp_path):
    path = gml(tmp_path, spot() + f'<a:v {NIL} nilReason="withheld"/>')
    path.write_text(path.read_text().replace("<a:t>", '<a:t state="gone">'))
    assert 'not stored: "nilReason", "state"' in load(cluster, roads, path).stderr


def test_repeated_groups_that_differ_in_their_parts_are_stored_whole(read, tmp_path):
    def names(*pairs):
        return "".join(f"<a:n><a:N><a:text>{a}</a:text><a:lang>{b}</a:lang></a:N></a:n>" for a, b in pairs)

    features = (names("Aa", "Bb"), names(("A", ""), "Bb"), f"<a:k>1</a:k><a:k {NIL}/>")
    even, uneven, nil = read(gml(tmp_path, *(spot(numbers=f"{n} 1") + f for n, f in enumerate(features))))
    assert even["properties"] == {"text": ["A", "B"], "lang": ["a", "b"]}
    whole = [{"N": {"text": "A", "lang": None}}, {"N": {"text": "B", "lang": "b"}}]
    assert uneven["properties"]["n_all"] == whole
    assert nil["properties"]["k_all"] == ["1", {"@nil": "true"}] and "GML_NULL" not in str(nil)


def test_an_attribute_does_not_take_the_name_of_a_field(read, tmp_path):
    (found,) = read(gml(tmp_path, spot() + '<a:width unit="m">4</a:width><a:width_unit>feet</a:width_unit>'))
    assert found["properties"]["width_unit"] == "feet" and "width_unit_" not in found["properties"]


WIDTH, FEET = '<a:width uom="m">4</a:width>', "<a:width_uom>feet</a:width_uom>"


@pytest.mark.parametrize("inside", [WIDTH + FEET, FEET + WIDTH, f"<a:b>{WIDTH}{FEET}</a:b>"])
def test_a_unit_is_never_listed_with_an_element_of_its_name(cluster, tmp_path, inside):
    done = load(cluster, tmp_path.name, gml(tmp_path, spot() + inside), check=False)
    assert done.returncode == 1 and '"width_uom" and the uom of "width" would share one field' in done.stderr


@pytest.mark.parametrize("prefix", ["x", "xlink"])
def test_a_link_is_never_listed_with_an_element_of_its_name(cluster, tmp_path, prefix):
    link = f'<a:k xmlns:{prefix}="http://www.w3.org/1999/xlink" {prefix}:href="u">1</a:k>'
    done = load(cluster, tmp_path.name, gml(tmp_path, f"{spot()}{link}<a:k_href>v</a:k_href>"), check=False)
    assert done.returncode == 1 and '"k_href" and the href of "k" would share one field' in done.stderr


@pytest.mark.parametrize("second_shape", ["", spot().replace("a:g>", "a:h>")], ids=["one shape", "two"])
@pytest.mark.parametrize(
    ("nested", "own", "meant"),
    [
        ('uom="cm"', "", {"n_uom": "cm"}),
        ('lang="en"', "", {"n_lang": "en"}),
        ('x:href="u"', 'x:href="v"', {"n_href": "u", "n_href_": "v"}),
    ],
    ids=["unit", "language", "link"],
)
def test_namesakes_keep_their_own_attributes(read, tmp_path, nested, own, meant, second_shape):
    twins = f"<a:b><a:n {nested}>in</a:n></a:b><a:n {own}>own</a:n>"
    (found,) = read(gml(tmp_path, spot() + second_shape + twins))
    assert bool(found["properties"].pop("h", None)) == bool(second_shape)
    assert found["properties"] == {"n": "in", "n_": "own"} | meant


@pytest.mark.parametrize("tag", ["name", "description", "identifier"])
def test_the_properties_that_gml_itself_defines_are_read(read, tmp_path, tag):
    (found,) = read(gml(tmp_path, f"<gml:{tag}>Storgata</gml:{tag}>" + spot()))
    assert found["properties"] == {tag: "Storgata"}


def test_a_feature_inside_another_takes_no_ones_repeated_groups(read, tmp_path):
    names = "<a:n><a:text>{}</a:text></a:n><a:n><a:text>B</a:text><a:lang>b</a:lang></a:n>"
    inner = f"<a:member><a:t>{spot()}{names.format('inner')}</a:t></a:member>"
    path, start = gml(tmp_path, spot() + names.format("A")), "<gml:featureMember>"
    path.write_text(path.read_text().replace(start, f"{start}<a:o>{inner}</a:o></gml:featureMember>{start}"))
    (found,) = read(path, "--layer=t")
    assert found["properties"]["n_all"] == [{"text": "A"}, {"text": "B", "lang": "b"}]
