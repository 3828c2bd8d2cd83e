// Builds DOM nodes. Strings always become text nodes, so names from a cluster cannot inject markup.

function fillElement(element, attributes, children) {
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  element.append(...children.flat(Infinity).filter(child => child !== null));
  return element;
}

export function createHtml(tag, attributes, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createSvg(tag, attributes, ...children) {
  return fillElement(document.createElementNS('http://www.w3.org/2000/svg', tag), attributes, children);
}

export function createLabel(x, y, anchor, text) {
  return createSvg('text', { x, y, 'text-anchor': anchor }, text);
}

export function createDefinitionList(valuesByTerm) {
  return createHtml('dl', {}, Object.entries(valuesByTerm).map(([term, value]) =>
    createHtml('div', {}, createHtml('dt', {}, term), createHtml('dd', {}, value ?? '-'))));
}

/** Returns a linear map from [minimum, maximum] to [start, end]. An empty domain maps to the middle. */
export function createScale(minimum, maximum, start, end) {
  return value => start + (end - start) * (maximum === minimum ? 0.5 : (value - minimum) / (maximum - minimum));
}

/** Replaces only the children that differ, so that a refresh keeps the focus and any selected text. */
export function updateChildren(id, children) {
  const parent = document.getElementById(id);
  if (parent.children.length !== children.length) {
    parent.replaceChildren(...children);
    return;
  }
  children.forEach((child, index) => {
    if (!child.isEqualNode(parent.children[index])) {
      parent.children[index].replaceWith(child);
    }
  });
}
