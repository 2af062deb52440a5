"""A known issue of the upgrade from 0.3.0. See journal/bugs/closed-collections-unnamed.md."""

from known import fails_from_here

from upgrade.releases import V030
from upgrade.test_released_catalogue import WELLS, Site, described, restart


def test_an_erased_crs_in_degrees_is_found_although_a_patch_has_followed(make_cluster, request):
    with V030.installed():
        site = Site(make_cluster(nodes=5, threads=1, shard_features=40), storage="EPSG:4258")
    assert described(site.keepers[0])["storageCrs"].endswith("4258")
    site.make_large()
    with V030.installed(), site.checking():
        site.checkpoint()
        restart(site.keepers)
    site.live.call("PATCH", WELLS, 200, json={"title": "later"})
    assert described(site.keepers[0])["storageCrs"].endswith("CRS84")

    site.upgrade()
    shown = site.live.get(WELLS)
    fails_from_here(request, "its rows are those of a collection that was made in CRS84")
    assert "closed" in shown or shown["storageCrs"].endswith("4258")
