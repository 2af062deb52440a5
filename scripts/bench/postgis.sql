-- The Nordkart map in PostGIS. What fixes change has columns of its own. The other properties are text,
-- which costs less to return than jsonb.
CREATE EXTENSION postgis;

CREATE TABLE nordkart (
  n bigint NOT NULL,
  shape integer NOT NULL DEFAULT 0,
  survey integer NOT NULL DEFAULT 0,
  properties text NOT NULL,
  geom geometry(Geometry, 4326) NOT NULL
) WITH (
  fillfactor = 90,  -- Room for updates that touch no index.
  toast_tuple_target = 8160  -- A heavy feature stays in its row, uncompressed, if it fits a page.
);

-- Inlined by the planner. A feature whose bounding box is well inside the search skips the exact test.
-- The margin exceeds the rounding of the single-precision boxes that @ compares.
CREATE FUNCTION search(west float8, south float8, east float8, north float8) RETURNS SETOF nordkart
LANGUAGE sql STABLE AS $$
  SELECT * FROM nordkart
  WHERE geom && (SELECT ST_MakeEnvelope(west, south, east, north, 4326))
    AND CASE WHEN geom @ (SELECT ST_MakeEnvelope(west + 1e-5, south + 1e-5, east - 1e-5, north - 1e-5, 4326))
             THEN true
             ELSE ST_Intersects(geom, (SELECT ST_MakeEnvelope(west, south, east, north, 4326))) END
$$;

-- A whole fix in one call: see FixPlan in tools/bench/traffic.h. What it reads never leaves the server.
CREATE FUNCTION fix(west float8, south float8, east float8, north float8, whats integer[], picks bigint[],
                    stamps integer[], new_geoms geometry[], new_properties text) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  features bigint[];
  buildings bigint[];
  inserted integer := 0;
BEGIN
  SELECT array_agg(n), array_agg(n) FILTER (WHERE properties LIKE '%"kind":"building"%')
  INTO features, buildings FROM search(west, south, east, north);
  FOR step IN 1..cardinality(whats) LOOP
    CASE whats[step]
    WHEN 0 THEN
      inserted := inserted + 1;
      INSERT INTO nordkart
      VALUES (picks[step], stamps[step], 0, split_part(new_properties, E'\n', inserted), new_geoms[inserted]);
    WHEN 1 THEN
      UPDATE nordkart
      SET shape = stamps[step],
          geom = ST_Translate(geom, (stamps[step] % 101 - 50) * 1e-5, (stamps[step] % 51 - 25) * 1e-5)
      WHERE n = buildings[1 + picks[step] % cardinality(buildings)];
    WHEN 2 THEN
      UPDATE nordkart SET survey = stamps[step] WHERE n = features[1 + picks[step] % cardinality(features)];
    WHEN 3 THEN
      DELETE FROM nordkart WHERE n = buildings[1 + picks[step] % cardinality(buildings)];
    END CASE;
  END LOOP;
END
$$;
