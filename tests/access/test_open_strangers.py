"""An open bug of requests without a token, in a cluster that has a zone for leaders."""

import os
import re
import uuid

from known import ever, fails_from_here
from staff import Staff

BODY = 250_000


def test_a_request_without_a_token_is_not_passed_to_the_leaders_zone(request, make_cluster):
    staff = Staff(make_cluster(nodes=3, zones=3, leader_zone="zone-1", tls=True))
    stranger = staff.bearer("", node=1)

    def received():
        text = staff.root.call("GET", "/metrics", 200).text
        return sum(map(float, re.findall(r"^varde_peer_received_bytes_total\S* (\S+)", text, re.MULTILINE)))

    def crosses():
        before, keyed = received(), {"Idempotency-Key": uuid.uuid4().hex}
        reply = stranger.call("POST", "/transactions", None, data=os.urandom(BODY), headers=keyed)
        return reply.status_code == 401 and received() - before >= BODY

    has_crossed = ever(crosses, 60)
    fails_from_here(request, "it is passed on before its token is looked at")
    assert not has_crossed
