// A geometry with a handle on each vertex. Dragging an edge adds a vertex, and a click with Alt removes one.

import { positions } from "./geometry.js";
import { readGeometry, styleOf, writeGeometry } from "./map.js";
import * as ol from "./ol.js";

const COLOUR = "#1d5fd1";
const OUTLINE = styleOf({ colour: COLOUR, width: 2.5 });
const VERTICES = styleOf({ colour: COLOUR, width: 1.5, radius: 4, fill: "white", zIndex: 1 });
VERTICES.setGeometry((feature) => {
  const geometry = feature.getGeometry();
  return geometry && readGeometry({ type: "MultiPoint", coordinates: positions(writeGeometry(geometry)) });
});

export class Handles {
  #features = new ol.Collection();
  #paint;

  // `onChange` gets the new geometry, or null if the one that was shown should be shown again.
  constructor(map, onChange) {
    this.#paint = map.overlay();
    const style = styleOf({ colour: "white", width: 1.5, radius: 6, fill: COLOUR });
    const modify = new ol.Modify({
      features: this.#features,
      style,
      insertVertexCondition: (event) => !event.originalEvent.altKey,
      deleteCondition: (event) => event.originalEvent.altKey && event.type === "click",
    });
    let start;
    modify.on("modifystart", (event) => (start = event.mapBrowserEvent));
    // OpenLayers adds a vertex as soon as an edge is pressed, but a mere click must change nothing.
    modify.on("modifyend", ({ features, mapBrowserEvent: end }) => {
      const isClick =
        start.type === "pointerdown" && Math.hypot(...[0, 1].map((i) => end.pixel[i] - start.pixel[i])) <= 3;
      onChange(isClick ? null : writeGeometry(features.item(0).getGeometry()));
    });
    map.addInteraction(modify);
  }

  show(geometry, isReadOnly) {
    this.#features.clear();
    const features = this.#paint(geometry ? [[geometry, isReadOnly ? OUTLINE : [OUTLINE, VERTICES]]] : []);
    if (!isReadOnly) this.#features.extend(features);
  }
}
