"""A text that a release took under a pattern may be past the limit that patterns now have."""

from service import Service, insert, point, update

from upgrade.releases import V040


def test_such_a_text_blocks_no_other_change_to_its_feature(make_cluster):
    text, words = "Blåbær " * 200_000, {"pattern": r"^[\p{L}\s]*$"}
    schema = {"properties": {"text": words, "other": words, "pages": {"items": words}}}
    with V040.installed():
        cluster = make_cluster(nodes=1)
        live = Service(cluster.url)
        books = live.collection(enforce=True, schema=schema)
        [book] = live.add(books, point(10, 60, text=text, pages=[text]))
        cluster.down()
    cluster.up()
    live = Service(cluster.url)
    live.commit(update(books, book, n=1))
    live.call("PUT", f"/collections/{books}/items/{book}", 204, json=point(11, 60, text=text, pages=[text]))
    edit = live.workspace()
    edit.commit(update(books, book, n=2))
    edit.post("/commit")
    for new in (update(books, book, other=text), insert(books, point(10, 60, text=text))):
        assert "the limit for the pattern" in live.commit(new, status=422)["detail"]
