# The Python client wrote other things, or in other places, than it was told to

**Found by** an independent tester (a model), in clients.

| Showed as | Cause | Fix |
| --- | --- | --- |
| A client at a workspace's URL wrote to the live map | Learnt addresses have no path | Such a URL raises `ValueError` |
| Forked processes got each other's replies | They shared kept connections | A new process drops them |
| Reused dictionaries changed earlier writes | Copies were shallow | Each write is encoded at the call |
| `if_match=feature.etag` wrote blindly | The feed and history gave no ETag, and `None` meant no condition | They give one, and `if_match=None` raises `ValueError` |
| `to_geopandas()` lost a property named `geometry`, and rounded long integers | The shapes replaced the column; pandas made floats | The column is `geometry_`; such integers stay objects |

**Tests.** `tests/python_client/test_python_client_doubts.py`.

**Cost.** A program that passed `if_match=None` for "no condition" must leave it out.
