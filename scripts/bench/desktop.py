#!/usr/bin/python3
"""The QGIS plugin beside QGIS on PostGIS: saving, opening, drawing and looking up. Run `make qgis` first.

PostGIS has one server here, and Varde three replicas. `desktop_session.py` is the part that runs in QGIS.
"""

import argparse
import os
import random
import subprocess
import time
from pathlib import Path

from servers import HERE, Postgis, Setup, Varde, run, running, scratch_folder, varde

ROOT = HERE.parent.parent


class OnePostgis(Postgis):
    SERVERS = ("primary",)  # type: ignore[assignment]

    def create(self, data: Path) -> None:
        super().create(data)
        with (data / "postgresql.conf").open("a") as settings:
            settings.write("synchronous_standby_names = ''\nmax_wal_size = 512MB\nmin_wal_size = 80MB\n")

    def load(self) -> float:
        """With a column for each property, as QGIS's users have."""
        began = time.monotonic()
        self.sql("DROP TABLE nordkart CASCADE", "CREATE UNLOGGED TABLE lines (line jsonb)")
        generate = [str(Varde.program), "generate", *self.setup.map_options()]
        with subprocess.Popen(generate, stdout=subprocess.PIPE) as lines:
            copy = [str(self.tools / "psql"), self.address, "-qc", "COPY lines FROM STDIN"]
            subprocess.run(copy, stdin=lines.stdout, check=True)
        texts = ", ".join(f"{name} text" for name in ("kind", "class", "name", "source", "updated"))
        self.sql(
            f"""CREATE TABLE nordkart AS
                SELECT properties.*, ST_GeomFromGeoJSON(line->'geometry')::geometry(Geometry, 4326) AS geom
                FROM lines, jsonb_to_record(line->'properties')
                AS properties(n bigint, shape integer, survey integer, accuracy_cm integer, {texts})""",
            "DROP TABLE lines",
            "CREATE INDEX ON nordkart USING gist (geom)",
            "ALTER TABLE nordkart ADD PRIMARY KEY (n)",
            "VACUUM ANALYZE nordkart",
        )
        return time.monotonic() - began


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    Setup.add_arguments(parser, "3M")
    parser.add_argument(
        "roads", type=Path, help="a GeoPackage with a layer 'roads' in metres, of 2,000 or more"
    )
    parser.add_argument("--repeats", type=int, default=3, help="each is a new QGIS [%(default)s]")
    given = parser.parse_args()
    setup, roads = Setup.of(given), given.roads.resolve()
    prefix = os.environ.get("QGIS_PREFIX_PATH", ROOT / ".cache/qgis")
    with (
        varde(setup) as ours,
        scratch_folder(setup) as folder,
        running(theirs := OnePostgis(setup.beside(), folder)),
    ):
        for database in (ours, theirs):
            database.load()
        run(
            ours.command("import", roads, "--layer", "roads", "--collection", "roads", "--ids", "server"),
            quiet=True,
        )
        run(
            [ours.program, "collection", "indexes", "nordkart", "--add", "n", "--wait", "--url", ours.url],
            quiet=True,
        )
        run(["ogr2ogr", f"PG:{theirs.address}", roads, "roads", "-lco", "LAUNDER=NO"])
        theirs.sql("ANALYZE roads")
        environment = os.environ | {"QT_QPA_PLATFORM": "offscreen", "PYTHONPATH": str(ROOT / "clients/qgis")}
        for seed in random.sample(range(10_000), given.repeats):
            ours.stop()  # So that it has no overviews.
            ours.start()
            ours.even_out()
            for kind in ("plugin", "cache", "postgis"):
                session = [HERE / "desktop_session.py", kind, ours.url, theirs.address, seed]
                command = setup.as_client("micromamba", "run", "-p", prefix, "python", *session)
                with scratch_folder(setup) as profile:
                    subprocess.run(
                        command, env=environment | {"QGIS_CUSTOM_CONFIG_PATH": str(profile)}, check=True
                    )


if __name__ == "__main__":
    main()
