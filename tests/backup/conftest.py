from collections.abc import Iterator

import pytest

from backup.mock_bucket import Bucket, mock_bucket


@pytest.fixture
def bucket() -> Iterator[Bucket]:
    with mock_bucket() as made:
        yield made
