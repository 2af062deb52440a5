// One collection's vector tiles, kept up to date.

import { readTile, tilesPath } from "./api.js";
import * as ol from "./ol.js";

const LAST_ZOOM = 22;
const format = new ol.MVT();

export class Tiles {
  // Called when `asOf` may have changed.
  onLoad = () => {};

  #collection;
  #root;
  #edition = 0;
  // By path: {etag, asOf}.
  #loaded = new Map();
  #source;

  constructor(collection, style) {
    this.#collection = collection;
    this.#source = new ol.VectorTileSource({ format, maxZoom: LAST_ZOOM, wrapX: false, zDirection: 0 });
    this.#source.setTileLoadFunction((tile, url) =>
      tile.setLoader((extent, _, featureProjection) => this.#load(tile, url, { extent, featureProjection })),
    );
    this.drawing = new ol.VectorTileLayer({ style, declutter: true });
  }

  // `root` is "" for the live map, or a workspace's path.
  show(root) {
    if (root === this.#root) return;
    this.#root = root;
    this.#reload();
    this.drawing.setSource(this.#source);
  }

  // No tile of this map is then drawn in place of one that is still loading.
  hide() {
    if (this.#root === undefined) return;
    this.#root = undefined;
    this.drawing.setSource(null);
    this.drawing.clearRenderer();
  }

  // The time on the page's clock up to which the tiles in view have every commit. Infinity if none is an overview.
  asOf(map) {
    return Math.min(...this.#inView(map).map(([, { asOf }]) => asOf ?? Infinity));
  }

  // Tells whether the tiles in view have changed, which costs little if they have not, and draws them again if so.
  async revalidate(map, signal) {
    const hasChanged = async ([path, known]) => {
      const { etag, asOf } = await readTile(path, { signal });
      if (etag === known.etag) known.asOf = asOf;
      return etag !== known.etag;
    };
    const edition = this.#edition;
    const changes = await Promise.all(this.#inView(map).map(hasChanged));
    if (edition === this.#edition && changes.includes(true)) this.#reload();
    this.onLoad();
    return changes.includes(true);
  }

  #inView(map) {
    if (this.#root === undefined) return [];
    const paths = map.tilesIn(this.#source.getTileGrid()).map(([z, x, y]) => this.#path(z, y, x));
    return paths.map((path) => [path, this.#loaded.get(path)]).filter(([, known]) => known);
  }

  #path(...place) {
    return `${tilesPath(this.#root, this.#collection)}/${place.join("/")}`;
  }

  // OpenLayers keeps tiles by their URLs.
  #reload() {
    this.#source.setUrl(`${this.#path("{z}", "{y}", "{x}")}#${++this.#edition}`);
  }

  // A tile that fails is left empty and without an ETag, so that revalidate() tries it again.
  async #load(tile, url, placing) {
    const [path] = url.split("#");
    const { bytes, ...known } = await readTile(path).catch(() => ({}));
    this.#loaded.set(path, known);
    tile.setFeatures(bytes?.byteLength ? format.readFeatures(bytes, placing) : []);
    this.onLoad();
  }
}
