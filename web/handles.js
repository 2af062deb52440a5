// A geometry with a handle on each vertex. Dragging an edge adds a vertex, and a click with Alt removes one.

import { cutAt, edges, positions, rounded, withMoved, withoutVertex, withVertex } from "./geometry.js";
import { styleOf } from "./map.js";
import * as ol from "./ol.js";

const REACH_PIXELS = 10;
const COLOUR = "#1d5fd1";
const OUTLINE = styleOf({ colour: COLOUR, width: 2.5 });
const VERTICES = styleOf({ colour: COLOUR, width: 1.5, radius: 4, fill: "white", zIndex: 1 });
const GRIP = styleOf({ colour: "white", width: 1.5, radius: 6, fill: COLOUR });

export class Handles {
  #map;
  #paint;
  #paintGrip;
  // Null if there is nothing that may be changed.
  #geometry = null;
  // What is being pressed, as {vertex} or {edge}, with the `dragged` geometry once the pointer has moved.
  #held;

  // `onChange` gets the new geometry. OpenLayers' own Modify is not used: it removes the wrong vertex where
  // the parts of a collection meet, opens closed lines, and often misses an exactly level or upright edge.
  // `snap` gives another feature's {vertex} for a pointer's event, if there is one. `onChange` gets that too.
  constructor(map, onChange, snap) {
    this.#map = map;
    [this.#paint, this.#paintGrip] = [map.overlay(), map.overlay()];
    const pointer = new ol.Pointer({
      handleMoveEvent: (event) => this.#showGrip(this.#gripAt(event.pixel)?.position ?? snap(event)?.vertex),
      handleDownEvent: ({ pixel, originalEvent }) =>
        Boolean((this.#held = originalEvent.button === 0 && this.#gripAt(pixel))),
      handleDragEvent: (event) => this.#held && this.#drag(snap(event), event.coordinate),
      handleUpEvent: ({ originalEvent }) => {
        const { vertex, dragged, snapped } = this.#held || {};
        this.#held = undefined;
        if (dragged) onChange(dragged, snapped);
        else if (vertex && originalEvent.altKey) onChange(withoutVertex(this.#geometry, vertex));
        return false;
      },
    });
    map.addInteraction(pointer);
  }

  show(geometry, isReadOnly) {
    const editable = (!isReadOnly && geometry) || null;
    if (editable !== this.#geometry) this.#held = undefined;
    this.#geometry = editable;
    this.#showGrip();
    this.#draw(geometry);
  }

  // The two lines on either side of the vertex or the point on an edge that is at the pixel, if any.
  cutAt(pixel) {
    const { vertex, edge, position } = this.#gripAt(pixel) ?? {};
    if (!edge) return vertex && cutAt(this.#geometry, vertex);
    return cutAt(withVertex(this.#geometry, edge, rounded(position)), rounded(position));
  }

  #draw(geometry) {
    const vertices = this.#geometry && { type: "MultiPoint", coordinates: positions(geometry) };
    this.#paint([
      [geometry, OUTLINE],
      [vertices, VERTICES],
    ]);
  }

  #showGrip(coordinates) {
    this.#paintGrip(coordinates ? [[{ type: "Point", coordinates }, GRIP]] : []);
  }

  #drag(snapped, pointer) {
    const to = snapped?.vertex ?? rounded(pointer);
    this.#held.snapped = snapped;
    const { vertex, edge } = this.#held;
    const reshape = vertex ? withMoved : withVertex;
    this.#draw((this.#held.dragged = reshape(this.#geometry, vertex ?? edge, to)));
    this.#showGrip(to);
  }

  // The nearest vertex within reach, or else the nearest edge.
  #gripAt(pixel) {
    if (!this.#geometry) return undefined;
    const map = this.#map;
    const around = map.around(pixel, REACH_PIXELS);
    const nearest = (grips) =>
      grips
        .map((grip) => ({ ...grip, distance: Math.hypot(grip.at[0] - pixel[0], grip.at[1] - pixel[1]) }))
        .filter(({ distance }) => distance <= REACH_PIXELS)
        .sort((a, b) => a.distance - b.distance)[0];
    const onVertices = positions(this.#geometry)
      .filter((vertex) => ol.containsCoordinate(around, vertex))
      .map((vertex) => ({ vertex, at: map.toPixel(vertex) }));
    const onEdges = edges(this.#geometry)
      .filter((edge) => ol.intersects(around, ol.boundingExtent(edge)))
      .map((edge) => ({ edge, at: ol.closestOnSegment(pixel, edge.map(map.toPixel, map)) }));
    const grip = nearest(onVertices) ?? nearest(onEdges);
    return grip && { ...grip, position: grip.vertex ?? map.toPosition(grip.at) };
  }
}
