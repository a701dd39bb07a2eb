// Builds and updates elements. A string always becomes a text node, never markup.

/** @typedef {Node | string} Content */

/**
 * @template {Element} Target
 * @param {Target} element
 * @param {Record<string, string>} attributes
 */
export function setAttributes(element, attributes) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  return element;
}

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Record<string, string>} attributes
 * @param {Content[]} children
 */
export function createElement(tag, attributes = {}, ...children) {
  const element = setAttributes(document.createElement(tag), attributes);
  element.append(...children);
  return element;
}

/**
 * Changes only what differs, so that focus, selection and scroll positions survive an update.
 * `children` must have no event listeners.
 * @param {Node} parent
 * @param {Node[]} children
 */
export function patchChildren(parent, children) {
  const previous = [...parent.childNodes];
  for (const [index, node] of children.entries()) {
    const existing = previous[index];
    if (existing === undefined) parent.appendChild(node);
    else if (existing.isEqualNode(node)) continue;
    else if (existing instanceof Element && existing.nodeName === node.nodeName) {
      patchElement(existing, /** @type {Element} */ (node));
    } else existing.replaceWith(node);
  }
  for (const node of previous.slice(children.length)) node.remove();
}

/**
 * @param {Element} existing
 * @param {Element} next
 */
function patchElement(existing, next) {
  for (const name of existing.getAttributeNames()) {
    if (!next.hasAttribute(name)) existing.removeAttribute(name);
  }
  for (const { name, value } of next.attributes) {
    if (existing.getAttribute(name) !== value) existing.setAttribute(name, value);
  }
  patchChildren(existing, [...next.childNodes]);
}

/**
 * @param {string} title
 * @param {Content[]} children
 */
export function createSection(title, ...children) {
  const heading = createElement("h2", {}, title);
  return createElement("section", { "aria-label": title }, heading, ...children);
}

/** @param {Content[]} children */
export function createNote(...children) {
  return createElement("p", { class: "muted" }, ...children);
}

/** @param {Content[]} children */
export function createAlert(...children) {
  return createElement("p", { class: "alert", role: "alert" }, ...children);
}

/** @param {Content[]} children */
export function createWarning(...children) {
  return setAttributes(createAlert(...children), { class: "alert warning" });
}

/**
 * @param {"good" | "warning" | "error"} severity
 * @param {string} text
 */
export function createBadge(severity, text) {
  return createElement("span", { class: `badge ${severity}` }, text);
}

/** @param {[label: string, value: string][]} figures */
export function createFigures(figures) {
  const items = figures.map(([label, value]) =>
    createElement("div", {}, createElement("dt", {}, label), createElement("dd", {}, value)),
  );
  return createElement("dl", { class: "figures" }, ...items);
}

/**
 * @param {Record<string, "text" | "number" | "prose">} columns Each column's class, by its title.
 * @param {Content[][]} rows
 */
export function createTable(columns, rows) {
  const attributes = Object.entries(columns).map(([title, name]) => ({
    class: name,
    "data-column": title,
  }));
  /** @type {(tag: "th" | "td", cells: Content[]) => Element} */
  const createRow = (tag, cells) =>
    createElement(
      "tr",
      {},
      ...cells.map((cell, index) => createElement(tag, attributes[index], cell)),
    );
  const head = createElement("thead", {}, createRow("th", Object.keys(columns)));
  const body = createElement("tbody");
  for (const row of rows) body.append(createRow("td", row));
  return createElement("div", { class: "scroll" }, createElement("table", {}, head, body));
}

/**
 * @param {(string | number)[]} segments
 * @param {Record<string, string | number>} parameters
 */
export function buildRoute(segments, parameters = {}) {
  const entries = Object.entries(parameters).map(([name, value]) => [name, String(value)]);
  const query = String(new URLSearchParams(entries));
  return `#/${segments.map(encodeURIComponent).join("/")}${query && `?${query}`}`;
}

/**
 * Shows the ends of a long identifier, and all of it as a tooltip.
 * @param {string} identifier
 */
export function createShortCode(identifier) {
  const text = `${identifier.slice(0, 8)}…${identifier.slice(-6)}`;
  return createElement("code", { title: identifier }, text);
}

/** One character that has no glyph or imitates a space, or a space at either end. */
const INVISIBLE_CHARACTER = /(^ | $|(?! )[\p{Default_Ignorable_Code_Point}\p{C}\p{Z}\u2800])/u;

/**
 * Shows a sender's text with the code of each invisible character, and keeps it from reordering other text.
 * @param {{ reference?: string }} payment
 */
export function createReference({ reference = "" }) {
  const parts = reference.split(INVISIBLE_CHARACTER).map((part, index) => {
    if (index % 2 === 0) return part;
    const digits = (part.codePointAt(0) ?? 0).toString(16).toUpperCase().padStart(4, "0");
    return createElement(
      "bdi",
      { class: "invisible", dir: "ltr", "data-code": `U+${digits}` },
      part,
    );
  });
  return createElement("bdi", { class: "reference" }, ...parts);
}

/** @param {number} chain */
export function createChainLink(chain) {
  return createElement("a", { href: buildRoute(["chain", chain]) }, `Chain ${chain}`);
}

/**
 * @param {number} chain
 * @param {string} height
 */
export function createEpochLink(chain, height) {
  const href = buildRoute(["chain", chain], { height });
  return createElement("a", { href }, `Chain ${chain}, epoch ${height}`);
}

/**
 * @param {string} address
 * @param {number} chain
 */
export function createWalletLink(address, chain) {
  const href = buildRoute(["wallet", address], { chain });
  return createElement("a", { href }, createShortCode(address), ` on chain ${chain}`);
}

/** @param {{ transferId: string, source: number, sender: string }} transfer */
export function createTransferLink({ transferId, source, sender }) {
  const href = buildRoute(["transfer", transferId], { source, sender });
  return createElement("a", { href }, createShortCode(transferId));
}

/**
 * A form that opens the route for the number that the user enters.
 * @param {string} label
 * @param {number} minimum
 * @param {(value: number) => string} getRoute
 */
export function createNumberForm(label, minimum, getRoute) {
  const input = createElement("input", { type: "number", min: String(minimum), required: "" });
  const field = createElement("label", {}, `${label} `, input);
  const form = createElement("form", { class: "row" }, field, createElement("button", {}, "Show"));
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    location.hash = getRoute(input.valueAsNumber);
  });
  return form;
}
