import pytest
from staff import Staff


@pytest.fixture(scope="module")
def staff(make_module_cluster):
    return Staff(make_module_cluster(nodes=3, shard_features=500, tls=True))
