// Builds and updates elements. Strings only ever become text nodes, so a name that a user typed cannot become markup.

/** @typedef {Record<string, string | number | boolean | undefined | EventListener>} Attributes */

/** @type {(children: Child[]) => Node[]} */
const nodesOf = (children) =>
  children.flatMap((child) => {
    if (Array.isArray(child)) return nodesOf(child);
    if (!child) return [];
    if (typeof child !== 'string') return [child];
    // An IPv6 address may fill a phone's line. Its port then goes to the next, whole.
    return child.split(/(?<=\]:)/).flatMap((part, i) => [...(i > 0 ? [html('wbr')] : []), new Text(part)]);
  });

/** The page's policy allows a style to be set only through its object.
 * @type {(element: HTMLElement | SVGElement, name: string, value: string) => void} */
function setAttribute(element, name, value) {
  if (name === 'style') element.style.cssText = value;
  else element.setAttribute(name, value);
}

/** @type {<E extends HTMLElement | SVGElement>(element: E, attributes: Attributes, children: Child[]) => E} */
function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === 'function') element.addEventListener(name.slice(2), value);
    else if (value !== undefined && value !== false) setAttribute(element, name, String(value));
  }
  element.append(...nodesOf(children));
  return element;
}

/** @type {(tag: string, attributes?: Attributes, ...children: Child[]) => HTMLElement} */
export const html = (tag, attributes = {}, ...children) =>
  fill(document.createElement(tag), attributes, children);

/** @type {(tag: string, attributes?: Attributes, ...children: Child[]) => SVGElement} */
export const svg = (tag, attributes = {}, ...children) =>
  fill(document.createElementNS('http://www.w3.org/2000/svg', tag), attributes, children);

/** @type {(id: string) => HTMLElement} */
export const byId = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/** @type {(id: string) => HTMLInputElement} */
export const field = (id) => /** @type {HTMLInputElement} */ (byId(id));

/** @type {(text: Child, style?: string) => HTMLElement} */
export const note = (text, style = 'muted') => html('p', {class: style}, text);

/** @type {(tone: Tone, text: string) => HTMLElement} */
export const pill = (tone, text) => html('span', {class: `pill ${tone}`}, text);

/** Whether the user is pointing at or working in it, so that its rows had better not move.
 * @type {(element: Element) => boolean} */
export const inUse = (element) =>
  element.matches(':has(:focus-visible)') ||
  (matchMedia('(hover: hover)').matches && element.matches(':hover'));

/** @type {(node: Node) => string} */
const keyOf = (node) => `${node.nodeName} ${node instanceof Element ? node.getAttribute('data-key') : ''}`;

/** @type {(old: Node, next: Node) => void} */
function update(old, next) {
  if (old.isEqualNode(next)) return;
  if (!(old instanceof HTMLElement || old instanceof SVGElement) || !(next instanceof Element)) {
    old.nodeValue = next.nodeValue;
    return;
  }
  for (const name of old.getAttributeNames()) if (!next.hasAttribute(name)) old.removeAttribute(name);
  for (const {name, value} of next.attributes)
    if (old.getAttribute(name) !== value) setAttribute(old, name, value);
  updateChildren(old, [...next.childNodes]);
}

/** @type {(parent: Element, next: Node[]) => void} */
function updateChildren(parent, next) {
  const old = Map.groupBy(parent.childNodes, keyOf);
  const nodes = next.map((node) => {
    const kept = old.get(keyOf(node))?.shift();
    if (kept) update(kept, node);
    return kept ?? node;
  });
  for (const node of [...old.values()].flat()) node.remove();
  /** @type {Node | null} */
  let place = parent.firstChild;
  for (const node of nodes) {
    if (node === place) place = node.nextSibling;
    else parent.insertBefore(node, place);
  }
}

/** What waits to be shown while a pointer is down. A click is lost if its target moves meanwhile.
 * @type {Map<Element, Child[]> | null} */
let deferred = null;
addEventListener('pointerdown', ({target}) => {
  if (target instanceof Element && target.closest('a, button')) deferred ??= new Map();
});
for (const type of ['pointerup', 'pointercancel', 'contextmenu', 'blur']) {
  addEventListener(type, () =>
    setTimeout(() => {
      const waiting = deferred ?? [];
      deferred = null;
      for (const [parent, children] of waiting) show(parent, children);
    }),
  );
}

/** Makes the parent's children like these. An element of the same tag and `data-key` is kept, with its focus and
 * its listeners, so give a key to whatever listens.
 * @type {(parent: Element, ...children: Child[]) => void} */
export function show(parent, ...children) {
  if (deferred) return void deferred.set(parent, children);
  const focused = document.activeElement;
  updateChildren(parent, nodesOf(children));
  if (focused instanceof HTMLElement && focused !== document.activeElement)
    focused.focus({preventScroll: true});
}

/** Puts a fresh copy of a template in the page, so that nothing is left of what was there.
 * @type {(id: string) => void} */
export function mount(id) {
  byId('view').replaceChildren(/** @type {HTMLTemplateElement} */ (byId(id)).content.cloneNode(true));
}
