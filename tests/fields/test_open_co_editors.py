"""Open bugs: in a shared workspace, what a reference does counts as written by whoever caused it."""

import pytest
from known import fails_from_here
from service import delete, insert, line, point, update
from staff import Staff

from fields.test_given_up import answer
from fields.test_references import Signs


@pytest.fixture(scope="module")
def staff(make_module_cluster):
    return Staff(make_module_cluster(nodes=1, tls=True))


def shared_town(staff):
    """Roads "a" and "b" follow each other. Gives both collections, and two views of a workspace."""
    roads = staff.kari.collection(ids="client")
    signs = Signs(staff.kari, roads, "cascade", ids="client").name
    staff.kari.add(
        roads, line((9.5, 47), (9.501, 47)) | {"id": "a"}, line((9.501, 47), (9.502, 47)) | {"id": "b"}
    )
    staff.kari.add(signs, point(9.5, 47, road="a", text="80") | {"id": "limit"})
    hers = staff.kari.workspace(editors=["per"])
    return roads, signs, hers, staff.per.visit(hers)


def test_a_cascade_that_is_given_up_leaves_a_co_editors_value_guarded(request, staff):
    roads, signs, hers, his = shared_town(staff)
    his.commit(update(signs, "limit", text="50"))
    hers.commit(delete(roads, "a"), reads=[hers.search(signs)["receipt"]])
    staff.root.commit(update(roads, "a", speed=30))
    answer(hers, "theirs")
    assert hers.item(signs, "limit")["properties"]["text"] == "50"
    reply = hers.call("POST", "/transactions", None, json={"writes": [update(signs, "limit", text="70")]})
    fails_from_here(request, "the sign comes back with its deleter as the writer of every field")
    assert reply.status_code == 412


def test_a_join_that_a_co_editors_sign_holds_up_names_that_sign(request, staff):
    roads, signs, hers, his = shared_town(staff)
    his.commit(insert(signs, point(9.502, 47, road="b") | {"id": "give-way"}))
    joined = update(roads, "a") | {"patch": {"geometry": line((9.5, 47), (9.502, 47))["geometry"]}}
    reply = hers.call("POST", "/transactions", None, json={"writes": [joined, delete(roads, "b")]})
    assert reply.status_code in (200, 409, 412)
    fails_from_here(request, "the refusal names only the write that would move the sign")
    assert reply.ok or "give-way" in reply.text
