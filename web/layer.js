// One collection on the map and in the list of layers. It is drawn from tiles, unless the view has so few features
// that it can hold them all, exactly as they are stored.

import { idText } from "./api.js";
import { element, swatch } from "./dom.js";
import { positions } from "./geometry.js";
import { labelOf, readGeometry, styleOf } from "./map.js";
import * as ol from "./ol.js";
import { Tiles } from "./tiles.js";

const NEAR = 4; // Metres a pixel, at the equator. From here in, names are shown.
const WIDE = 12; // From here out, thin strokes keep a town from becoming a blot.

const partsOf = (geometry) => geometry.getGeometriesArrayRecursive?.() ?? [geometry];
const isArea = (geometry) => geometry.getType().endsWith("Polygon");

function nameOf(feature, colour) {
  const [type, name] = [feature.getGeometry().getType(), feature.get("name")];
  if (typeof name !== "string") return undefined;
  const placing = type.endsWith("LineString")
    ? { placement: "line" }
    : { offsetY: type.endsWith("Point") ? -12 : 0 };
  return labelOf(name.slice(0, 60), colour, placing);
}

// OpenLayers keeps ids in a plain object, where "constructor" is taken.
const keyOf = (id) => `/${idText(id)}`;

function drawable({ id, geometry, properties }) {
  const feature = new ol.Feature({ id, name: properties?.name, geometry: readGeometry(geometry) });
  feature.set("stored", geometry);
  feature.setId(keyOf(id));
  return feature;
}

// The features within `reach` pixels of a click, as {id, distance, area}. The inside of an area is at `reach`.
function near(drawables, map, pixel, reach) {
  const position = map.toPosition(pixel);
  const distanceTo = (part) => {
    const [x, y] = map.toPixel(part.getClosestPoint(position));
    const distance = Math.hypot(x - pixel[0], y - pixel[1]);
    return isArea(part) && part.intersectsCoordinate(position) ? Math.min(distance, reach) : distance;
  };
  return drawables
    .map((feature) => ({
      id: feature.get("id"),
      distance: Math.min(...partsOf(feature.getGeometry()).map(distanceTo)),
      area: ol.getArea(feature.getGeometry().getExtent()),
    }))
    .filter(({ distance }) => distance <= reach);
}

export class Layer {
  // While it is drawn from tiles: a view that had too many features.
  crowded;
  // Whether its tiles have changed since.
  mayHaveThinned = false;

  #source = new ol.VectorSource({ wrapX: false });
  #box;

  constructor(id, colour, onToggle) {
    Object.assign(this, { id, colour });
    const [source, far, near] = [this.#source, styleOf({ colour }), styleOf({ colour, width: 1.5 })];
    const wide = styleOf({ colour, width: 0.6, radius: 1.5 });
    const styleInTile = (one, resolution) => {
      if (resolution <= NEAR) return [near, nameOf(one, colour)].filter(Boolean);
      return resolution > WIDE ? wide : far;
    };
    this.tiles = new Tiles(id, styleInTile);
    this.drawings = [
      this.tiles.drawing,
      new ol.VectorImageLayer({ source, style: (_, resolution) => (resolution > NEAR ? far : near) }),
      new ol.VectorLayer({
        source,
        style: (one) => nameOf(one, colour),
        maxResolution: NEAR,
        declutter: true,
      }),
    ];
    this.#box = element("input", { type: "checkbox", checked: true });
    this.#box.onchange = () => {
      for (const drawing of this.drawings) drawing.setVisible(this.isShown);
      onToggle();
    };
    this.label = element("label", {}, this.#box, swatch(colour), id);
    this.option = new Option(id, id);
  }

  get isShown() {
    return this.#box.checked;
  }

  get count() {
    return this.#source.getFeatures().length;
  }

  showTiles(root, bbox) {
    this.crowded = bbox;
    this.mayHaveThinned = false;
    this.#source.clear();
    this.tiles.show(root);
  }

  show(features) {
    this.crowded = undefined;
    this.tiles.hide();
    this.#source.clear(true);
    this.#source.addFeatures(features.map(drawable));
  }

  // Without a `feature`, it removes the one with that id.
  replace(id, feature) {
    this.#source.removeFeature(this.#source.getFeatureById(keyOf(id)));
    if (feature) this.#source.addFeature(drawable(feature));
  }

  geometryOf(id) {
    return this.#source.getFeatureById(keyOf(id))?.get("stored");
  }

  // As {collection, id, vertex}, but for those of the feature with the id `except`.
  verticesIn(extent, except) {
    return this.#source
      .getFeaturesInExtent(extent)
      .filter((feature) => except === undefined || feature.getId() !== keyOf(except))
      .flatMap((feature) => positions(feature.get("stored")).map((vertex) => ({ id: feature.get("id"), vertex })))
      .filter(({ vertex }) => ol.containsCoordinate(extent, vertex))
      .map(({ id, vertex }) => ({ collection: this.id, id, vertex: vertex.slice(0, 2) }));
  }

  // Of its own features, or else of those that are given.
  near(map, pixel, reach, features) {
    const around = features?.map(drawable) ?? this.#source.getFeaturesInExtent(map.around(pixel, reach));
    return near(around, map, pixel, reach);
  }
}
