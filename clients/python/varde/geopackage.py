"""The feature tables of a GeoPackage (OGC 12-128r18). They are written with SQLite and not with GDAL, so that
rows and the record of what they were change in one transaction."""

import re
import sqlite3
import time
from array import array
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Any, NamedTuple

from .cells import (
    as_type,
    bounds_of_blob,
    edited_geometry,
    edited_value,
    from_blob,
    from_cell,
    once_showed,
    shows,
    to_blob,
    to_cell,
)
from .columns import ID_FIELD, JSON_NOTE, Column, Kind, free_name, to_json
from .errors import VardeError
from .values import Json
from .wkb import has_heights

Row = tuple[Any, ...]  # The fid, the id, the geometry, and then each field.

MOST_FIELDS = 1990  # SQLite allows 2,000 columns. Further properties stay out of sight.
_DECLARED = {
    Kind.BOOLEAN: "BOOLEAN",
    Kind.LONG: "INTEGER",
    Kind.REAL: "REAL",
    Kind.DATE: "DATE",
    Kind.MOMENT: "DATETIME",
    Kind.JSON: "TEXT",
    Kind.TEXT: "TEXT",
}
_KINDS = (
    {name: kind for kind, name in _DECLARED.items()}
    | dict.fromkeys(("INT", "MEDIUMINT", "SMALLINT", "TINYINT"), Kind.LONG)
    | dict.fromkeys(("FLOAT", "DOUBLE"), Kind.REAL)
)
_BITS = {"TINYINT": 8, "SMALLINT": 16, "MEDIUMINT": 32}
_HEX = re.compile("([0-9A-F]{2})*")
_ZONE = re.compile(r"Z$|[-+]\d\d:\d\d$")
# Each keeps a column from becoming narrower than its kind.
_SAMPLES: dict[Kind, Any] = {
    Kind.BOOLEAN: True,
    Kind.LONG: 1 << 32,
    Kind.REAL: 0.5,
    Kind.DATE: "2000-01-01",
    Kind.MOMENT: "2000-01-01T00:00:00Z",
    Kind.JSON: [],
    Kind.TEXT: "",
}

_CORE = """
PRAGMA application_id = 0x47504B47;
PRAGMA user_version = 10300;
CREATE TABLE gpkg_spatial_ref_sys (srs_name TEXT NOT NULL, srs_id INTEGER NOT NULL PRIMARY KEY,
  organization TEXT NOT NULL, organization_coordsys_id INTEGER NOT NULL, definition TEXT NOT NULL,
  description TEXT);
INSERT INTO gpkg_spatial_ref_sys VALUES ('Undefined Cartesian SRS', -1, 'NONE', -1, 'undefined', NULL),
  ('Undefined geographic SRS', 0, 'NONE', 0, 'undefined', NULL),
  ('WGS 84', 4326, 'EPSG', 4326, 'GEOGCS["WGS 84",DATUM["WGS_1984",SPHEROID["WGS 84",6378137,298.257223563]],'
    || 'PRIMEM["Greenwich",0],UNIT["degree",0.0174532925199433],AUTHORITY["EPSG","4326"]]', NULL);
CREATE TABLE gpkg_contents (table_name TEXT NOT NULL PRIMARY KEY, data_type TEXT NOT NULL,
  identifier TEXT UNIQUE, description TEXT DEFAULT '',
  last_change DATETIME NOT NULL DEFAULT (strftime('%Y-%m-%dT%H:%M:%fZ','now')),
  min_x DOUBLE, min_y DOUBLE, max_x DOUBLE, max_y DOUBLE,
  srs_id INTEGER REFERENCES gpkg_spatial_ref_sys (srs_id));
CREATE TABLE gpkg_geometry_columns (table_name TEXT NOT NULL UNIQUE REFERENCES gpkg_contents (table_name),
  column_name TEXT NOT NULL, geometry_type_name TEXT NOT NULL,
  srs_id INTEGER NOT NULL REFERENCES gpkg_spatial_ref_sys (srs_id), z TINYINT NOT NULL, m TINYINT NOT NULL,
  PRIMARY KEY (table_name, column_name));
CREATE TABLE gpkg_extensions (table_name TEXT, column_name TEXT, extension_name TEXT NOT NULL,
  definition TEXT NOT NULL, scope TEXT NOT NULL, UNIQUE (table_name, column_name, extension_name));
CREATE TABLE gpkg_data_columns (table_name TEXT NOT NULL, column_name TEXT NOT NULL, name TEXT, title TEXT,
  description TEXT, mime_type TEXT, constraint_name TEXT,
  PRIMARY KEY (table_name, column_name), UNIQUE (table_name, name));
CREATE TABLE gpkg_data_column_constraints (constraint_name TEXT NOT NULL, constraint_type TEXT NOT NULL,
  value TEXT, min NUMERIC, min_is_inclusive BOOLEAN, max NUMERIC, max_is_inclusive BOOLEAN, description TEXT,
  UNIQUE (constraint_name, constraint_type, value));
INSERT INTO gpkg_extensions SELECT name, NULL, 'gpkg_schema', 'http://www.geopackage.org/spec/#extension_schema',
  'read-write' FROM sqlite_master WHERE type = 'table' AND name LIKE 'gpkg_data_column%';
"""


def quoted(name: str) -> str:
    return '"' + name.replace('"', '""') + '"'


def create_geopackage(db: sqlite3.Connection) -> None:
    db.executescript(_CORE)


def add_index_functions(db: sqlite3.Connection) -> None:
    """The triggers of a spatial index call these."""
    db.create_function("ST_IsEmpty", 1, lambda blob: blob and bounds_of_blob(blob) is None)
    for place, name in enumerate(("ST_MinX", "ST_MaxX", "ST_MinY", "ST_MaxY")):
        db.create_function(name, 1, lambda blob, place=place: (bounds_of_blob(blob) or [None] * 4)[place])


def create_table(
    db: sqlite3.Connection, name: str, epsg: int, wkt: str, shape: str, keys: Iterable[str]
) -> str:
    """With no fields yet. Returns the name that it got."""
    taken = {found.lower() for (found,) in db.execute("SELECT name FROM sqlite_master")}
    is_reserved = name.lower().startswith(("gpkg", "vgpkg", "sqlite", "rtree"))
    name = free_name(f"layer_{name}" if is_reserved else name, taken)
    taken = {key.lower() for key in keys}
    fid, geom = free_name("fid", taken), free_name("geom", taken)
    table, index = quoted(name), quoted(f"rtree_{name}_{geom}")
    db.execute(
        "INSERT OR REPLACE INTO gpkg_spatial_ref_sys VALUES (?, ?, 'EPSG', ?, ?, NULL)",
        (f"EPSG:{epsg}", epsg, epsg, wkt),
    )
    db.execute(
        f"CREATE TABLE {table} ({quoted(fid)} INTEGER PRIMARY KEY AUTOINCREMENT NOT NULL, "
        f"{quoted(geom)} {shape}, {quoted(ID_FIELD)} TEXT)"
    )
    db.execute(
        "INSERT INTO gpkg_contents (table_name, data_type, identifier, srs_id) VALUES (?, 'features', ?, ?)",
        (name, name, epsg),
    )
    db.execute("INSERT INTO gpkg_geometry_columns VALUES (?, ?, ?, ?, 0, 0)", (name, geom, shape, epsg))
    db.execute(
        "INSERT INTO gpkg_extensions VALUES (?, ?, 'gpkg_rtree_index', ?, 'write-only')",
        (name, geom, "http://www.geopackage.org/spec120/#extension_rtree"),
    )
    db.execute(f"CREATE VIRTUAL TABLE {index} USING rtree(id, minx, maxx, miny, maxy)")
    edges = ", ".join(f"ST_{edge}(NEW.{geom})" for edge in ("MinX", "MaxX", "MinY", "MaxY"))
    put = f"INSERT OR REPLACE INTO {index} VALUES (NEW.{fid}, {edges});"
    drop = f"DELETE FROM {index} WHERE id = OLD.{fid};"
    placed, kept = f"(NEW.{geom} NOTNULL AND NOT ST_IsEmpty(NEW.{geom}))", f"(OLD.{fid} = NEW.{fid})"
    for trigger, event, condition, action in (
        ("insert", "INSERT", placed, put),
        ("update1", f"UPDATE OF {geom}", f"{kept} AND {placed}", put),
        ("update2", f"UPDATE OF {geom}", f"{kept} AND NOT {placed}", drop),
        ("update3", "UPDATE", f"NOT {kept} AND {placed}", drop + put),
        ("update4", "UPDATE", f"NOT {kept} AND NOT {placed}", drop + drop.replace("= OLD.", "= NEW.")),
        ("delete", "DELETE", f"OLD.{geom} NOTNULL", drop),
    ):
        db.execute(
            f"CREATE TRIGGER {quoted(f'rtree_{name}_{geom}_{trigger}')} AFTER {event} ON {table} "
            f"WHEN {condition} BEGIN {action} END"
        )
    return name


def common_shape(names: Iterable[str]) -> str:
    """The type of a layer that has geometries of all these types."""
    shapes = {name.upper() for name in names}
    return max(shapes, key=len) if len({shape.removeprefix("MULTI") for shape in shapes}) == 1 else "GEOMETRY"


def _kind_for(values: Sequence[Any], least: Kind | None) -> Kind:
    column = Column()
    for value in (*values, least and _SAMPLES[least]):
        column.add(value)
    kind = column.kind()
    if kind is Kind.MOMENT and not all(_ZONE.search(value) for value in values if value):
        return Kind.TEXT  # QGIS would take such a time for local, and save it in UTC.
    return Kind.LONG if kind is Kind.INTEGER else kind


def _has_room(declared: str, value: Any) -> bool:
    """For a value of the column's kind. Other programs declare narrower types than we do."""
    if bits := _BITS.get(declared):
        return bool(max(value, ~value).bit_length() < bits)
    if declared == "FLOAT":
        return bool(array("f", [value])[0] == value)
    if declared.startswith("BLOB"):
        return bool(_HEX.fullmatch(value))
    width = re.search(r"\((\d+)\)", declared)
    return not width or len(value) <= int(width[1])


class Field(NamedTuple):
    column: str
    kind: Kind


class Table:
    """A layer as it is now, whatever other programs have made of it.

    It keeps members of `about` up to date. "columns" has each one's property, and whether it holds JSON.
    "hidden" has the properties for which there was no room, and "widened" when each last got another type.
    "was_text" has those for which that made JSON of plain text.
    `meant` gives the properties that the row with some id stands for, however its cells spell them.

    No column is marked as JSON, since QGIS drops or changes what it cannot take for a map or a plain list.
    No type changes while the table `is_in_use`, since the other program would go on with the old one.
    """

    def __init__(
        self, db: sqlite3.Connection, about: Json, meant: Callable[[str], Json], is_in_use: bool
    ) -> None:
        self._meant, self.is_in_use = meant, is_in_use
        name, epsg, known = about["table"], about["epsg"], about["columns"]
        self._hidden: dict[str, bool] = about.setdefault("hidden", {})
        self.widened: dict[str, float] = about.setdefault("widened", {})
        self.was_text: dict[str, bool] = about.setdefault("was_text", {})
        self._db, self.name, self._sql, self._known = db, name, quoted(name), known
        described = db.execute(
            "SELECT column_name, geometry_type_name, srs_id, organization_coordsys_id, z "
            "FROM gpkg_geometry_columns JOIN gpkg_spatial_ref_sys USING (srs_id) WHERE table_name = ?",
            (name,),
        ).fetchone()
        columns = db.execute("SELECT name, type, pk FROM pragma_table_info(?)", (name,)).fetchall()
        keys = [column for column, _, is_key in columns if is_key]
        if not described or not keys:
            raise VardeError("invalid", f"the layer {name} is missing from the file, or has been renamed")
        if all(column != ID_FIELD for column, _, _ in columns):
            raise VardeError(
                "invalid", f"the layer {name} has lost the field {ID_FIELD}, which names its features"
            )
        self._geom, self._shape, self._system, code, self._heights = described
        if code != epsg:
            raise VardeError("invalid", f"the layer {name} is no longer in EPSG:{epsg}")
        self._fid = quoted(keys[0])
        query = "SELECT column_name FROM gpkg_data_columns WHERE table_name = ? AND mime_type = ?"
        self._declared = {column: declared.upper() for column, declared, _ in columns}
        self.marked = {column for (column,) in db.execute(query, (name, "application/json"))}
        query = "SELECT column_name FROM gpkg_data_columns WHERE table_name = ? AND instr(description, ?)"
        json_columns = self.marked | {column for (column,) in db.execute(query, (name, JSON_NOTE))}
        self.fields: dict[str, Field] = {}  # By property.
        for column, declared, is_key in columns:
            if not is_key and column not in (ID_FIELD, self._geom):
                known.setdefault(column, [column, False])[1] |= column in json_columns
                key, is_json = known[column]
                kind = _KINDS.get(declared.upper(), Kind.TEXT)
                self.fields.setdefault(
                    key, Field(column, Kind.JSON if is_json and kind is Kind.TEXT else kind)
                )
        present = {field.column for field in self.fields.values()}
        # The properties whose values the rows lack, although nobody has cleared them.
        self.unshown = [known.pop(column)[0] for column in list(known) if column not in present]
        self.unshown += [key for key in self.fields if self._hidden.pop(key, False)]

    def _columns(self) -> list[str]:
        return [
            self._fid,
            *map(quoted, (ID_FIELD, self._geom, *(field.column for field in self.fields.values()))),
        ]

    def rows(self, fids: Iterable[int] | None = None) -> Iterable[Row]:
        query = f"SELECT {', '.join(self._columns())} FROM {self._sql}"
        if fids is None:
            return self._db.execute(query)
        return (self._db.execute(f"{query} WHERE {self._fid} = ?", (fid,)).fetchone() for fid in fids)

    def feature_of(self, row: Row, base: Json) -> Json:
        """`base` with whatever has been edited in its row, or `base` itself."""
        properties, is_edited = dict(base["properties"]), False
        for (key, (column, kind)), cell in zip(self.fields.items(), row[3:], strict=True):
            if not shows(kind, cell, properties.get(key), column in self.marked):
                properties[key], is_edited = edited_value(from_cell(kind, cell), properties.get(key)), True
                if properties[key] is None:
                    del properties[key]
        try:
            geometry = edited_geometry(row[2], base["geometry"], bool(self._heights))
            if geometry is base["geometry"] and not is_edited:
                return base
            to_json([geometry, properties])
        except ValueError as error:
            reason = "it has a number that is not finite" if "JSON" in str(error) else error
            raise VardeError("invalid", f"the feature with fid {row[0]} in {self.name}: {reason}") from None
        return {"id": base["id"], "geometry": geometry, "properties": properties}

    def old_spellings(self, row: Row, base: Json) -> list[str]:
        """The properties whose cells are `base`'s values only as they were spelt before a widening."""
        return [
            key
            for (key, (column, kind)), cell in zip(self.fields.items(), row[3:], strict=True)
            if key in self.widened
            and once_showed(cell, value := base["properties"].get(key))
            and not shows(kind, cell, value, column in self.marked)
        ]

    def perhaps_text(self, row: Row, base: Json) -> Json:
        """The edited cells that would have been text before their column was widened, and now are not."""
        return {
            key: cell
            for (key, (column, kind)), cell in zip(self.fields.items(), row[3:], strict=True)
            if self.was_text.get(key)
            and isinstance(cell, str)
            and not isinstance(from_cell(kind, cell), str)
            and not shows(kind, cell, base["properties"].get(key), column in self.marked)
        }

    def put(self, features: Sequence[tuple[int | None, Json]]) -> list[int]:
        """Writes each to the row with that fid, or else to a new one. Returns the fids."""
        self.make_room([feature for _, feature in features])
        columns = self._columns()[1:]
        insert = f"INSERT INTO {self._sql} ({', '.join(columns)}) VALUES ({', '.join('?' * len(columns))})"
        update = f"UPDATE {self._sql} SET {' = ?, '.join(columns)} = ? WHERE {self._fid} = ?"
        fids = []
        for fid, feature in features:
            value_of = feature["properties"].get
            cells = [str(feature["id"]), self._blob(feature["geometry"])]
            cells += [self._cell(field, value_of(key)) for key, field in self.fields.items()]
            if fid is None:
                fids.append(self._db.execute(insert, cells).lastrowid or 0)
            else:
                self._db.execute(update, (*cells, fid))
                fids.append(fid)
        return fids

    def _cell(self, field: Field, value: Any) -> Any:
        if (
            isinstance(value, str)
            and self._declared[field.column].startswith("BLOB")
            and _HEX.fullmatch(value)
        ):
            return bytes.fromhex(value)
        return to_cell(field.kind, value)

    def set_values(self, key: str, values: Iterable[tuple[Any, int]]) -> None:
        """Each comes with its fid."""
        field = self.fields[key]
        self.set_cells(field.column, [(self._cell(field, value), fid) for value, fid in values])

    def set_cells(self, column: str, cells: Iterable[tuple[Any, int]]) -> None:
        """Each comes with its fid."""
        self._db.executemany(f"UPDATE {self._sql} SET {quoted(column)} = ? WHERE {self._fid} = ?", cells)

    def delete(self, fid: int) -> None:
        self._db.execute(f"DELETE FROM {self._sql} WHERE {self._fid} = ?", (fid,))

    def note_change(self) -> None:
        """Without an extent, a GIS takes that of the index."""
        self._db.execute(
            "UPDATE gpkg_contents SET last_change = strftime('%Y-%m-%dT%H:%M:%fZ','now'), "
            "min_x = NULL, min_y = NULL, max_x = NULL, max_y = NULL WHERE table_name = ?",
            (self.name,),
        )

    def record_births(self) -> None:
        """From now on, each row that is added gets a random tag, which copies of the file then share."""
        self._db.execute("DELETE FROM gpkgext_varde_births WHERE layer = ?", (self.name,))
        [(layer,)] = self._db.execute("SELECT quote(?)", (self.name,))
        self._db.execute(
            f"CREATE TRIGGER IF NOT EXISTS {quoted(f'gpkgext_varde_birth_{self.name}')} "
            f"AFTER INSERT ON {self._sql} BEGIN INSERT INTO gpkgext_varde_births "
            f"VALUES ({layer}, NEW.{self._fid}, randomblob(16), NEW.{quoted(self._geom)}); END"
        )

    def take_rewrites(self) -> set[int] | None:
        """The fids of the rows that were saved whole since the last call. None if the whole layer was."""
        trigger = f"gpkgext_varde_rewrite_{self.name}"
        run, own = self._db.execute, (self.name,)
        if not run("SELECT 1 FROM sqlite_master WHERE name = ?", (trigger,)).fetchall():
            [(layer,)] = run("SELECT quote(?)", own)
            note = f"INSERT INTO gpkgext_varde_rewrites VALUES ({layer}, NEW.{self._fid})"
            events = {trigger: f"UPDATE OF {ID_FIELD}", f"gpkgext_varde_insert_{self.name}": "INSERT"}
            for name, event in events.items():
                action = f"AFTER {event} ON {self._sql} BEGIN {note}; END"
                run(f"CREATE TRIGGER IF NOT EXISTS {quoted(name)} {action}")
            return None
        fids = {fid for (fid,) in run("SELECT fid FROM gpkgext_varde_rewrites WHERE layer = ?", own)}
        self.forget_rewrites()
        born = "SELECT fid FROM gpkgext_varde_births WHERE layer = ?"
        has_old_row = run(
            f"SELECT 1 FROM {self._sql} WHERE {self._fid} NOT IN ({born}) LIMIT 1", own
        ).fetchall()
        return None if fids and not has_old_row else fids

    def forget_rewrites(self) -> None:
        """Those of a sync itself."""
        self._db.execute("DELETE FROM gpkgext_varde_rewrites WHERE layer = ?", (self.name,))

    def birth_of(self, fid: int) -> tuple[bytes, Json | None] | None:
        """The row's tag, and the geometry that it was added with, if the map can hold that."""
        query = "SELECT tag, geometry FROM gpkgext_varde_births WHERE layer = ? AND fid = ? ORDER BY rowid"
        if not (found := self._db.execute(query, (self.name, fid)).fetchall()):
            return None
        tag, blob = found[-1]
        try:
            to_json(geometry := edited_geometry(blob, None))
        except ValueError:
            geometry = None
        return tag, geometry

    def _holds(self, field: Field, values: list[Any]) -> bool:
        declared = self._declared[field.column]
        return _kind_for(values, field.kind) is field.kind and (
            declared == _DECLARED[field.kind]
            or all(_has_room(declared, to_cell(field.kind, one)) for one in values if one is not None)
        )

    def fits(self, feature: Json) -> bool:
        """Whether it needs no new or wider column."""
        geometry = feature["geometry"]
        return (not geometry or common_shape({self._shape, geometry["type"]}) == self._shape) and all(
            self._holds(self.fields[key], [value]) if key in self.fields else key in self._hidden
            for key, value in feature["properties"].items()
        )

    def retype_inexact(self) -> None:
        """Makes plain text of the columns whose values QGIS does not save as it found them."""
        for key, (column, kind) in list(self.fields.items()):
            if column in self.marked or (
                kind is Kind.MOMENT and not all(_ZONE.search(str(cell)) for cell, _ in self._cells(column))
            ):
                self._widen(key, [])

    def make_room(self, features: Sequence[Json], offered: Mapping[str, Kind | None] | None = None) -> None:
        """Adds and widens columns, so that the features fit. The `offered` fields come first."""
        offered = offered or {}
        values: dict[str, list[Any]] = {key: [] for key in offered}
        for feature in features:
            for key, value in feature["properties"].items():
                values.setdefault(key, []).append(value)
        for key, new in values.items():
            if field := self.fields.get(key):
                if not self._holds(field, new):
                    self._widen(key, new)
            elif len(self.fields) >= MOST_FIELDS or key in self._hidden:
                self._hidden[key] = True
            else:
                taken = {column[1:-1].replace('""', '"').lower() for column in self._columns()}
                field = Field(
                    free_name(key.replace("\0", "") or "field", taken), _kind_for(new, offered.get(key))
                )
                self._db.execute(
                    f"ALTER TABLE {self._sql} ADD {quoted(field.column)} {_DECLARED[field.kind]}"
                )
                self._note_field(key, field)
        geometries = [feature["geometry"] for feature in features if feature["geometry"]]
        describe = "UPDATE gpkg_geometry_columns SET {} WHERE table_name = ?"
        if any(map(has_heights, geometries)):
            self._db.execute(describe.format("z = 2"), (self.name,))  # They are optional.
            self._heights = 2
        if (shape := common_shape({self._shape, *(one["type"] for one in geometries)})) != self._shape:
            self._shape = shape
            self._db.execute(describe.format("geometry_type_name = ?"), (shape, self.name))
            self._declare(self._geom, shape)
            self.set_cells(
                self._geom, [(self._blob(from_blob(blob)), fid) for blob, fid in self._cells(self._geom)]
            )

    def _blob(self, geometry: Json | None) -> bytes | None:
        return to_blob(as_type(geometry, self._shape), self._system) if geometry else None

    def _cells(self, column: str) -> list[tuple[Any, int]]:
        name = quoted(column)
        return self._db.execute(
            f"SELECT {name}, {self._fid} FROM {self._sql} WHERE {name} NOTNULL"
        ).fetchall()

    def _note_field(self, key: str, field: Field) -> None:
        self.fields[key], self._known[field.column] = field, [key, field.kind is Kind.JSON]
        self._declared[field.column] = _DECLARED[field.kind]
        self.marked.discard(field.column)
        place, note = (self.name, field.column), JSON_NOTE if field.kind is Kind.JSON else ""
        if note:
            self._db.execute(
                "INSERT OR IGNORE INTO gpkg_data_columns (table_name, column_name) VALUES (?, ?)", place
            )
        self._db.execute(
            "UPDATE gpkg_data_columns SET mime_type = NULL, "
            "description = nullif(trim(trim(replace(coalesce(description, ''), ?, '')) || ' ' || ?), '') "
            "WHERE table_name = ? AND column_name = ?",
            (JSON_NOTE, note, *place),
        )

    def _widen(self, key: str, new: list[Any]) -> None:
        column, kind = self.fields[key]
        query = f"SELECT {quoted(column)}, {ID_FIELD}, {self._fid} FROM {self._sql}"
        old = []
        for cell, name, fid in self._db.execute(f"{query} WHERE {quoted(column)} NOTNULL").fetchall():
            meant = self._meant(str(name)).get(key)
            is_shown = shows(kind, cell, meant, column in self.marked)
            old.append((meant if is_shown else from_cell(kind, cell), fid))
        was_text, kind = kind is Kind.TEXT, _kind_for([*new, *(value for value, _ in old)], kind)
        self.was_text[key] = was_text and kind is Kind.JSON
        self._declare(column, _DECLARED[kind])
        self._note_field(key, Field(column, kind))
        self.set_values(key, old)
        self.widened[key] = time.time()

    def _declare(self, column: str, declared: str) -> None:
        """SQLite cannot change a column's type, so the table is made anew."""
        if self.is_in_use:
            raise VardeError(
                "busy",
                f"the field {column} of {self.name} needs another type, but another program may be editing "
                "the file: save and close it there, and sync again",
            )
        run = self._db.execute
        query = "SELECT sql FROM sqlite_master WHERE tbl_name = ? AND sql NOTNULL ORDER BY type != 'table'"
        table, *attached = (sql for (sql,) in run(query, (self.name,)).fetchall())
        pattern = rf"([(,]\s*(?:{re.escape(quoted(column))}|{re.escape(column)})\s+)\w+(\(\d+\))?"
        table, found = re.subn(pattern, lambda match: f"{match[1]!s}{declared}", table, count=1)
        if not found:
            raise VardeError("invalid", f"the field {column} of {self.name} must get the type {declared}")
        counter = run("SELECT name, seq FROM sqlite_sequence WHERE name = ?", (self.name,)).fetchall()
        stored = ", ".join(
            quoted(name) for (name,) in run("SELECT name FROM pragma_table_info(?)", (self.name,))
        )
        run(f"CREATE TEMP TABLE gpkg_moved AS SELECT {stored} FROM {self._sql}")
        run(f"DROP TABLE {self._sql}")
        run(table)
        self._db.executemany("INSERT INTO sqlite_sequence VALUES (?, ?)", counter)
        for statement in (
            f"INSERT INTO {self._sql} SELECT * FROM gpkg_moved",
            "DROP TABLE gpkg_moved",
            *attached,
        ):
            run(statement)
