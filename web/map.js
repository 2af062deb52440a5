// The map, which OpenLayers draws in Web Mercator. Geometries stay in longitude and latitude, bit for bit.

import { positions, rounded } from "./geometry.js";
import * as ol from "./ol.js";

const WORLD = [-180, -85, 180, 85];
const CLOSEST_FIT = 18; // A zoom level: a point is shown with its surroundings.
const format = new ol.GeoJSON();

export const readGeometry = (geometry) =>
  positions(geometry).length ? format.readGeometry(geometry) : undefined;

// `colour` is #rrggbb.
export function styleOf({ colour, width = 1, dash, fill = `${colour}40`, radius = 3 + width / 2, zIndex }) {
  const paint = {
    stroke: new ol.Stroke({ color: colour, width, lineDash: dash, lineCap: dash ? "butt" : "round" }),
    fill: new ol.Fill({ color: fill }),
  };
  return new ol.Style({ ...paint, image: new ol.Circle({ ...paint, radius, declutterMode: "none" }), zIndex });
}

export function labelOf(text, colour, placing) {
  const [fill, stroke] = [new ol.Fill({ color: colour }), new ol.Stroke({ color: "white", width: 3 })];
  return new ol.Style({ text: new ol.Text({ text, font: "12px system-ui", fill, stroke, ...placing }) });
}

export class MapView {
  // Called when the view has come to rest.
  moveListeners = [];

  #map;
  #view;
  #overlays = 0;

  constructor(target, controls) {
    ol.useGeographic();
    const limits = { extent: WORLD, showFullExtent: true, maxZoom: 24, enableRotation: false };
    this.#view = new ol.View({ center: [0, 20], zoom: 0, ...limits });
    this.#map = new ol.OpenLayersMap({
      target,
      view: this.#view,
      controls: [new ol.Zoom({ target: controls }), new ol.ScaleLine({ minWidth: 80 })],
      // A double click would zoom between two vertices of a drawing.
      interactions: ol.defaultInteractions({ doubleClickZoom: false, onFocusOnly: false }),
      moveTolerance: 3,
    });
    this.#map.on("moveend", () => this.moveListeners.forEach((listener) => listener()));
  }

  get bbox() {
    const extent = this.#view.calculateExtent(this.#map.getSize());
    return [...rounded(extent.slice(0, 2)), ...rounded(extent.slice(2))];
  }

  // `margin` is the share of the map's smaller side that is left free at each edge.
  fit(bbox, margin = 0, maxZoom = margin ? CLOSEST_FIT : undefined) {
    const size = this.#map.getSize();
    this.#view.cancelAnimations();
    this.#view.fit(bbox, { size, maxZoom, padding: Array(4).fill(margin * Math.min(...size)) });
    this.#map.renderSync(); // Clicks are placed by the last frame.
  }

  show(geometries) {
    const points = geometries.flatMap(positions);
    if (points.length) this.fit(ol.boundingExtent(points), 0.25);
  }

  // Stays if it shows any of them already.
  showUnlessSeen(geometries) {
    const view = this.bbox;
    const points = geometries.flatMap(positions);
    if (!points.some((point) => ol.containsCoordinate(view, point))) this.show(geometries);
  }

  toPixel(position) {
    return this.#map.getPixelFromCoordinate(position);
  }

  toPosition(pixel) {
    return this.#map.getCoordinateFromPixel(pixel);
  }

  // The box that reaches that many pixels from one.
  around(pixel, reach) {
    return ol.boundingExtent([-reach, reach].map((step) => this.toPosition(pixel.map((at) => at + step))));
  }

  // Those that the view is drawn from, as [z, x, y].
  tilesIn(grid) {
    const [tiles, zoom] = [[], grid.getZForResolution(this.#view.getResolution())];
    const extent = ol.fromUserExtent(this.bbox, this.#view.getProjection());
    grid.forEachTileCoord(extent, zoom, (tile) => tiles.push([...tile]));
    return tiles;
  }

  onClick(action) {
    this.#map.on("click", action);
  }

  addLayers(layers) {
    for (const layer of layers) this.#map.addLayer(layer);
  }

  removeLayers(layers) {
    for (const layer of layers) this.#map.removeLayer(layer);
  }

  addInteraction(interaction) {
    this.#map.addInteraction(interaction);
  }

  // Adds a layer above the collections and the earlier overlays. Returns a function that replaces what it
  // shows by a list of [geometry, style].
  overlay() {
    const source = new ol.VectorSource({ wrapX: false });
    this.#map.addLayer(new ol.VectorLayer({ source, zIndex: ++this.#overlays }));
    return (shapes) => {
      const features = shapes.map(([geometry, style]) => {
        const feature = new ol.Feature({ geometry: readGeometry(geometry) });
        feature.setStyle(style);
        return feature;
      });
      source.clear(true);
      source.addFeatures(features);
    };
  }
}
