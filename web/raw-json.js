// JSON.rawJSON, and a number's source for a reviver, in browsers that lack them.
// A number travels through the browser's own JSON as a string, behind a mark that no data can have.

if (!JSON.rawJSON) {
  const { parse, stringify } = JSON;
  const MARK = `raw${crypto.getRandomValues(new Uint32Array(4)).join("x")}:`;
  const MARKED = new RegExp(`"${MARK}([^"]*)"`, "g");
  const STRING_OR_NUMBER = /"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.eE+-]*/g;

  class Raw {
    constructor(source) {
      this.rawJSON = source;
    }

    toJSON() {
      return MARK + this.rawJSON;
    }
  }

  JSON.rawJSON = (source) => new Raw(source);
  JSON.isRawJSON = (value) => value instanceof Raw;
  JSON.stringify = (...given) => stringify(...given)?.replace(MARKED, "$1");
  JSON.parse = (text, reviver) => {
    const plain = parse(text); // Marks could make bad JSON good.
    if (!reviver) return plain;
    const marked = text.replace(STRING_OR_NUMBER, (token) => (token[0] === '"' ? token : `"${MARK}${token}"`));
    return parse(marked, (key, value) => {
      if (typeof value !== "string" || !value.startsWith(MARK)) return reviver(key, value, {});
      const source = value.slice(MARK.length);
      return reviver(key, Number(source), { source });
    });
  };
}
