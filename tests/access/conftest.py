from collections.abc import Callable

import pytest
from cluster import Cluster
from staff import Staff


@pytest.fixture(scope="module")
def staff(make_module_cluster: Callable[..., Cluster]) -> Staff:
    return Staff(make_module_cluster(nodes=3, shard_features=500, tls=True))
