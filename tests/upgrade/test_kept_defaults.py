"""0.5.0 stored a schema's `default` as a mere remark, so the upgrade must not begin to fill it in."""

from service import Service, point

SCHEMA = {"properties": {"lanes": {"type": "integer", "default": 2}}}


def schema_with_a_default(scene):
    return Service(scene.start().url).collection(enforce=True, schema=SCHEMA)


def test_an_old_default_has_no_effect_until_the_schema_is_sent_again(kept):
    scene = kept(schema_with_a_default, "0.5.0")
    live, roads = Service(scene.upgraded().url), scene.facts

    def lanes_of_a_new_road():
        return live.item(roads, *live.add(roads, point(10, 60)))["properties"].get("lanes")

    assert lanes_of_a_new_road() is None
    live.call("PATCH", f"/collections/{roads}", 200, json={"title": "Roads"})
    assert lanes_of_a_new_road() is None
    live.call("PATCH", f"/collections/{roads}", 200, json={"schema": SCHEMA})
    assert lanes_of_a_new_road() == 2
