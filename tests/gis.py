"""Stand-ins that send what QGIS 3.44 and GDAL send, and follow the links that they follow."""

from service import Json, Service

QGIS = {"User-Agent": "Mozilla/5.0 QGIS/34407/Debian"}
GDAL = {"User-Agent": "GDAL/3.12.2"}
LIKE_GDAL = {"Accept": "application/geo+json, application/json", "Accept-Encoding": "gzip"}  # As 3.6 is.


def linked(document: Json, relation: str) -> str:
    return str(next(link["href"] for link in document["links"] if link["rel"] == relation))


def client(url: str, headers: dict[str, str]) -> Service:
    service = Service(url)
    service.http.headers.update(headers)
    return service


def qgis_layer(service: Service, collection: str) -> Service:
    """Its URL is the collection's."""
    landing_page = client(service.url, QGIS).get("/")
    return client(f"{linked(landing_page, 'data')}/{collection}", QGIS)


def _described(service: Service, collection: str, headers: dict[str, str]) -> tuple[Json, Service]:
    described = service.call("GET", f"/collections/{collection}", 200, headers=headers).json()
    return described, client(linked(described, "items").removesuffix("/items"), headers)


def gdal_links(service: Service, collection: str, headers: dict[str, str] = GDAL) -> Service:
    """Its URL is the collection's, as the links have it."""
    return _described(service, collection, headers)[1]


def gdal_layer(service: Service, collection: str, headers: dict[str, str] = GDAL) -> Service:
    """It has got its schema and its sample."""
    described, layer = _described(service, collection, headers)
    layer.get(linked(described, "describedBy"))
    layer.get("/items", limit=1)
    return layer
