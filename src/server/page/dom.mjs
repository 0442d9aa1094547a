// @ts-check
// Builds and updates the page. Strings only ever become text nodes and attribute values, never markup.

/** @typedef {Node | string | false | null | undefined} Child */
/** @typedef {Record<string, string | number | boolean | undefined>} Attributes */

const SVG_TAGS = new Set(["svg", "path", "line", "text"]);

/** @type {(tag: string, attributes?: Attributes, ...children: (Child | Child[])[]) => Element} */
export function element(tag, attributes = {}, ...children) {
  const made = SVG_TAGS.has(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) {
    if (value !== undefined && value !== false) made.setAttribute(name, String(value));
  }
  for (const child of children.flat()) if (child) made.append(child);
  return made;
}

/**
 * Makes the element with this id hold `children`. What is unchanged stays in place, and so keeps its focus,
 * selection and tooltip across a refresh.
 * @type {(id: string, ...children: (Child | Child[])[]) => void}
 */
export function show(id, ...children) {
  updateChildren(/** @type {Element} */ (document.getElementById(id)), element("div", {}, ...children));
}

/** @type {(old: Element, fresh: Element) => void} */
function updateChildren(old, fresh) {
  const wanted = [...fresh.childNodes];
  const present = [...old.childNodes];
  for (const extra of present.slice(wanted.length)) extra.remove();
  wanted.forEach((node, index) => {
    const current = present[index];
    if (!current) {
      old.append(node);
    } else if (current instanceof Element && node instanceof Element && current.tagName === node.tagName) {
      for (const name of current.getAttributeNames())
        if (!node.hasAttribute(name)) current.removeAttribute(name);
      for (const { name, value } of node.attributes) {
        if (current.getAttribute(name) !== value) current.setAttribute(name, value);
      }
      updateChildren(current, node);
    } else if (!current.isEqualNode(node)) {
      current.replaceWith(node);
    }
  });
}
