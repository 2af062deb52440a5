"""Transactions that meet a change of their sender's rights."""

import pytest
from service import insert, point
from tablet import client


def test_a_stale_receipt_counts_no_hidden_features(staff):
    roads, bunkers = staff.root.collection(), staff.root.collection()
    receipts = [staff.root.search(name, bbox="0,0,2,2")["receipt"] for name in (bunkers, roads)]
    sender = staff.hire("outsider", role="editor", collections=[roads])
    staff.root.add(bunkers, *(point(1, 1) for _ in range(7)))
    assert staff.root.ids(roads) == sender.ids(roads) == []  # So the commit cannot go before the change.
    refusal = sender.commit(insert(roads, point(5, 5)), reads=receipts, status=409)
    assert refusal["conflicts"] == [] and not any(map(str.isdigit, refusal["detail"]))

    staff.root.add(roads, point(1, 1))
    refusal = sender.commit(insert(roads, point(5, 5)), reads=receipts, status=409)
    assert len(refusal["conflicts"]) == 1 and " 1 feature " in refusal["detail"]


def test_a_refused_python_transaction_commits_once_the_right_is_back(staff):
    roads = staff.root.collection()
    staff.root.run("group", "set", "local", "--role=editor", "--area=0,0,2,2")
    member = staff.hire("local-member", groups=["local"])
    fix = client.Client(member.url, token=member.secret, ca_file=member.authority).begin()
    fix.insert(roads, {"type": "Point", "coordinates": [5, 5]})
    with pytest.raises(client.VardeError, match="lacks the role"):
        fix.commit()
    staff.root.run("group", "set", "local", "--role=editor", "--area=0,0,9,9")
    assert fix.commit() == fix.commit()
    assert len(member.ids(roads)) == 1
