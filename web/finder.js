// The box that finds a place by name or by coordinates.

import { positionText, readPositions } from "./coordinates.js";
import { byId, element, swatch } from "./dom.js";
import { positions } from "./geometry.js";
import { styleOf } from "./map.js";
import { findByName } from "./names.js";
import * as ol from "./ol.js";

const STYLE = styleOf({ colour: "#d6249f", width: 4, radius: 9, fill: "#d6249f22" });

export class Finder {
  #latest;
  #mark;

  constructor(map, layers) {
    Object.assign(this, { map, layers });
    this.#mark = map.overlay();
    const input = byId("place");
    byId("find").onsubmit = (event) => {
      event.preventDefault();
      this.#find(input.value.trim());
    };
    input.oninput = () => this.clear();
    input.onfocus = () => (byId("places").hidden = false);
    map.onClick(() => {
      byId("places").hidden = true;
    });
  }

  clear() {
    this.#latest?.abort();
    this.#mark([]);
    this.#show([]);
  }

  async #find(text) {
    this.clear();
    if (!text) return;
    const { signal } = (this.#latest = new AbortController());
    this.#show([], "Searching…");
    try {
      const { places, note } = this.#byCoordinates(text) ?? (await this.#byName(text, signal));
      signal.throwIfAborted();
      this.#show(places, note);
    } catch (error) {
      if (!signal.aborted) this.#show([], `The search failed: ${error.message}`);
    }
  }

  // Two bare numbers may be in either order, so both are offered, with the nearer first.
  #byCoordinates(text) {
    const readings = readPositions(text);
    if (!readings?.length) return undefined;
    const places = readings.map((coordinates) => ({
      name: positionText(coordinates),
      geometry: { type: "Point", coordinates },
    }));
    return { places: places.sort((a, b) => this.#distance(a) - this.#distance(b)) };
  }

  async #byName(text, signal) {
    const { root, shown } = this.layers;
    const { matches, isPartial } = await findByName(
      root,
      shown.map(({ id }) => id),
      text,
      signal,
    );
    // A street is many features of one name, and is one place where they lie together.
    const places = [];
    for (const match of matches.filter(({ geometry }) => positions(geometry).length)) {
      const { collection, name, geometry } = match;
      const box = ol.buffer(ol.boundingExtent(positions(geometry)), 0.002);
      const isPart = (place) =>
        place.collection === collection && place.name === name && ol.intersects(place.box, box);
      const place = places.find(isPart);
      const colour = shown.find(({ id }) => id === collection).colour;
      if (place) {
        place.geometry.geometries.push(geometry);
        ol.extend(place.box, box);
      } else
        places.push({
          ...match,
          colour,
          box,
          geometry: { type: "GeometryCollection", geometries: [geometry] },
        });
    }
    places.sort((a, b) => b.isExact - a.isExact || this.#distance(a) - this.#distance(b));
    if (places.length) return { places, note: isPartial && "There are more: type more of the name." };
    const hint = readPositions(text) ? " Give coordinates in degrees of latitude and longitude." : "";
    return { places, note: `Nothing on the shown layers is called "${text}".${hint}` };
  }

  #distance({ geometry }) {
    return ol.getDistance(ol.getCenter(this.map.bbox), positions(geometry)[0]);
  }

  // Goes to the first of them.
  #show(places, note) {
    const buttons = places.map(({ name, collection, colour, geometry }) => {
      const source = collection ? [element("small", {}, swatch(colour), collection)] : [];
      const button = element("button", { type: "button" }, element("span", {}, name), ...source);
      button.onclick = () => {
        for (const one of buttons) one.ariaCurrent = String(one === button);
        this.#mark([[geometry, STYLE]]);
        this.map.show(geometry);
      };
      return button;
    });
    byId("places").replaceChildren(...buttons, ...(note ? [element("p", {}, note)] : []));
    byId("places").hidden = false;
    buttons[0]?.click();
  }
}
