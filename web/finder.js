// The box that finds a place by name or by coordinates, or a feature's history by "collection/id".

import { positionText, readPositions } from "./coordinates.js";
import { button, byId, element, reporting, swatch } from "./dom.js";
import { positions, rounded } from "./geometry.js";
import { findByIndex } from "./indexed.js";
import { styleOf } from "./map.js";
import { findByName } from "./names.js";
import * as ol from "./ol.js";

const STYLE = styleOf({ colour: "#d6249f", width: 4, radius: 9, fill: "#d6249f22" });
const ONLY_INDEXED = "There may be more: beyond the view, a layer with an index gives only what begins so in it.";

export class Finder {
  // Called with a collection and an id.
  onHistory = () => {};

  #latest;
  #mark;
  // Whether a place of the latest search has been chosen.
  #hasGone = false;

  constructor(map, layers) {
    Object.assign(this, { map, layers });
    this.#mark = map.overlay();
    const input = byId("place");
    byId("find").onsubmit = reporting((event) => {
      event.preventDefault();
      return this.#find(input.value.trim());
    });
    input.oninput = () => this.clear();
    input.onfocus = () => (byId("places").hidden = false);
    map.onClick(() => {
      byId("places").hidden = true;
    });
  }

  clear() {
    this.#latest?.abort();
    this.#hasGone = false;
    this.#mark([]);
    this.#show([]);
  }

  // `breadth` multiplies the number of matches. Above 1, nothing is left to the indexes alone.
  async #find(text, breadth = 1) {
    this.clear();
    if (!text) return;
    const { signal } = (this.#latest = new AbortController());
    const points = this.#byCoordinates(text);
    if (points) return this.#show(points).at(0).click();
    try {
      if (this.layers.collections.length === 0) await this.layers.list(signal);
    } catch (error) {
      return signal.aborted || this.#show([], `The search was not finished: ${error.message}`);
    }
    const [, collection, id] = /^(.+?)\/(.+)$/.exec(text) ?? [];
    if (this.layers.collections.some((one) => one.id === collection)) return this.onHistory(collection, id);
    this.#show([], "Searching…");
    const { root, shown } = this.layers;
    const centre = rounded(ol.getCenter(this.map.bbox));
    const described = this.layers.collections.filter(({ id }) => shown.some((layer) => layer.id === id));
    const indexed = described.filter(({ indexes }) => indexes);
    const search = (collections, bbox) =>
      findByName(
        root,
        collections.map(({ id }) => id),
        text,
        { near: centre, bbox, breadth, signal },
      );
    let places = [];
    try {
      // Without an index, the whole map may take long. What is in view is offered meanwhile.
      const [sure, near] = await Promise.all([
        findByIndex(root, indexed, text, { breadth, signal }),
        search(shown, this.map.bbox),
      ]);
      signal.throwIfAborted();
      const early = [...sure.matches, ...near.matches];
      this.#show((places = this.#placesOf(early, shown)), "Searching…");
      const isAnswered = ({ id }) => breadth === 1 && sure.matches.some(({ collection }) => collection === id);
      const far = await search(shown.filter((layer) => !isAnswered(layer)));
      signal.throwIfAborted();
      places = this.#placesOf([...early, ...far.matches], shown);
      const isPartial = sure.isPartial || far.isPartial;
      const hint = readPositions(text) ? " Give coordinates in degrees of latitude and longitude." : "";
      const nothing = `Nothing on the shown layers is called "${text}".${hint}`;
      const more = isPartial ? "There are more." : shown.some(isAnswered) && ONLY_INDEXED;
      const buttons = this.#show(places, places.length ? more : nothing);
      if (places.length && more)
        byId("places").lastChild.append(" ", button("Find more", () => this.#find(text, 10 * breadth), "link more"));
      if (!this.#hasGone && breadth === 1) buttons[0]?.click();
    } catch (error) {
      if (!signal.aborted) this.#show(places, `The search was not finished: ${error.message}`);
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
    return places.sort((a, b) => this.#distance(a) - this.#distance(b));
  }

  // A street is many features of one name, and is one place where they lie together.
  #placesOf(matches, shown) {
    const places = [];
    for (const match of matches.filter(({ geometry }) => positions(geometry).length)) {
      const { collection, name, geometry, distance = this.#distance(match) } = match;
      const box = ol.buffer(ol.boundingExtent(positions(geometry)), 0.002);
      const isPart = (place) =>
        place.collection === collection && place.name === name && ol.intersects(place.box, box);
      const place = places.find(isPart);
      const colour = shown.find(({ id }) => id === collection).colour;
      if (place) {
        place.geometry.geometries.push(geometry);
        ol.extend(place.box, box);
        place.distance = Math.min(place.distance, distance);
      } else
        places.push({
          ...match,
          distance,
          colour,
          box,
          geometry: { type: "GeometryCollection", geometries: [geometry] },
        });
    }
    return places.sort((a, b) => b.isExact - a.isExact || a.distance - b.distance);
  }

  #distance({ geometry }) {
    return ol.getDistance(ol.getCenter(this.map.bbox), positions(geometry)[0]);
  }

  // Returns their buttons.
  #show(places, note) {
    const buttons = places.map(({ name, collection, colour, geometry }) => {
      const where = positionText(positions(geometry)[0].slice(0, 2).map((angle) => Number(angle.toFixed(4))));
      const source = collection ? [element("small", {}, swatch(colour), `${collection}, ${where}`)] : [];
      const choice = element("button", { type: "button" }, element("span", {}, name), ...source);
      choice.onclick = () => {
        for (const one of buttons) one.ariaCurrent = String(one === choice);
        this.#hasGone = true;
        this.#mark([[geometry, STYLE]]);
        this.map.show([geometry]);
      };
      return choice;
    });
    byId("places").replaceChildren(...buttons, ...(note ? [element("p", {}, note)] : []));
    byId("places").hidden = false;
    return buttons;
  }
}
