import pytest

pytest.register_assert_rewrite("offline.in_qgis.world")
