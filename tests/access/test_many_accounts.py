"""Accounts that are made as fast as the cluster takes them."""

from bystander import at_once, bystander
from staff import Staff

ACCOUNTS, CLIENTS = 20_000, 16


def test_others_are_served_meanwhile(make_cluster):
    staff = Staff(make_cluster(nodes=3, tls=True))
    grant = {"role": "editor", "collections": [f"nordkart_topo_layer_{i:04}" for i in range(70)]}

    def make(first):
        root = staff.bearer(staff.root.secret, first % 3)
        for number in range(first, ACCOUNTS, CLIENTS):
            root.call("PUT", f"/accounts/tablet{number}", 200, json=grant)

    with bystander(staff.bearer(staff.root.secret)):
        at_once(CLIENTS, make)
