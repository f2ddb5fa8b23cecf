// Builds elements. Strings only ever become text nodes, so a name that a user typed cannot become markup.

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (name.startsWith('on')) element.addEventListener(name.slice(2), value);
    else element.setAttribute(name, value);
  }
  element.append(...children.flat().filter((child) => child !== false && child !== undefined));
  return element;
}

export const html = (tag, attributes = {}, ...children) =>
  fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes = {}, ...children) =>
  fill(document.createElementNS('http://www.w3.org/2000/svg', tag), attributes, children);

export const byId = (id) => document.getElementById(id);
export const note = (text, tone = 'muted') => html('p', {class: tone}, text);
export const pill = (tone, text = tone.replace('_', ' ')) => html('span', {class: `pill ${tone}`}, text);

// Leaves the old children alone if they look the same, so that a refresh does not take away a selection or focus.
export function show(parent, ...children) {
  const next = children.flat();
  const same =
    next.length === parent.children.length && next.every((child, i) => child.isEqualNode(parent.children[i]));
  if (!same) parent.replaceChildren(...next);
}
