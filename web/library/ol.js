// The parts of OpenLayers that the page uses. scripts/build-web bundles them as /map/ol.js and /map/ol.css.

import "ol/ol.css";

export { default as ScaleLine } from "ol/control/ScaleLine.js";
export { default as Zoom } from "ol/control/Zoom.js";
export { closestOnSegment } from "ol/coordinate.js";
export {
  boundingExtent,
  buffer,
  containsCoordinate,
  containsExtent,
  extend,
  getArea,
  getCenter,
  getIntersection,
  intersects,
} from "ol/extent.js";
export { default as Feature } from "ol/Feature.js";
export { default as GeoJSON } from "ol/format/GeoJSON.js";
export { default as MVT } from "ol/format/MVT.js";
export { defaults as defaultInteractions } from "ol/interaction/defaults.js";
export { default as Pointer } from "ol/interaction/Pointer.js";
export { default as VectorLayer } from "ol/layer/Vector.js";
export { default as VectorImageLayer } from "ol/layer/VectorImage.js";
export { default as VectorTileLayer } from "ol/layer/VectorTile.js";
export { default as OpenLayersMap } from "ol/Map.js";
export { fromUserExtent, useGeographic } from "ol/proj.js";
export { default as VectorSource } from "ol/source/Vector.js";
export { default as VectorTileSource } from "ol/source/VectorTile.js";
export { getDistance } from "ol/sphere.js";
export { default as Circle } from "ol/style/Circle.js";
export { default as Fill } from "ol/style/Fill.js";
export { default as Stroke } from "ol/style/Stroke.js";
export { default as Style } from "ol/style/Style.js";
export { default as Text } from "ol/style/Text.js";
export { default as View } from "ol/View.js";
