// Construction and in-place update of elements.

// Children that are strings become text nodes, so no value is parsed as markup.
function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children.filter(Boolean));
  return element;
}

export const createElement = (tag, attributes, ...children) => fillElement(document.createElement(tag), attributes, children);

export const createSVGElement = (tag, attributes, ...children) =>
  fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

export const createBadge = (className, text) => createElement("span", { class: `badge ${className}` }, text);

export function createFigures(figures, className = "") {
  return createElement("dl", { class: className }, ...Object.entries(figures).map(([label, value]) =>
    createElement("div", {}, createElement("dt", {}, label), createElement("dd", {}, value))));
}

// Replaces only the words that differ, so that a selection of the others survives.
function updateText(node, text) {
  const [oldWords, newWords] = [node.data, text].map((value) => value.split(/(?= )/));
  let offset = 0;
  for (let index = 0; index < Math.max(oldWords.length, newWords.length); index++) {
    const [oldWord, newWord] = [oldWords[index] ?? "", newWords[index] ?? ""];
    if (oldWord !== newWord) node.replaceData(offset, oldWord.length, newWord);
    offset += newWord.length;
  }
}

function updateElement(element, template) {
  for (const name of element.getAttributeNames()) if (!template.hasAttribute(name)) element.removeAttribute(name);
  for (const { name, value } of template.attributes) if (element.getAttribute(name) !== value) element.setAttribute(name, value);
  updateChildren(element, [...template.childNodes]);
}

const getIdentity = (node) => `${node.nodeName} ${node.dataset?.key}`;

// Makes the children of parent equal to children. It keeps each node that has the same tag
// and data-key, and with it the selection and the focus.
export function updateChildren(parent, children) {
  const unmatched = [...parent.childNodes];
  const nodes = [...createElement("div", {}, ...children).childNodes].map((template) => {
    const index = unmatched.findIndex((node) => getIdentity(node) === getIdentity(template));
    if (index < 0) return template;
    const [node] = unmatched.splice(index, 1);
    if (node instanceof Text) updateText(node, template.data);
    else updateElement(node, template);
    return node;
  });
  for (const node of unmatched) node.remove();
  nodes.forEach((node, index) => {
    if (parent.childNodes[index] !== node) parent.insertBefore(node, parent.childNodes[index] ?? null);
  });
}

export const updateContent = (id, children) => updateChildren(document.getElementById(id), children);
