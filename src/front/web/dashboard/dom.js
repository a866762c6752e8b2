// Everything from the cluster enters the page as text nodes, through these.

export const byId = (id) => document.getElementById(id);

export function html(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

export function svg(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

export function bar(fraction) {
  const filled = html("div", "");
  filled.style.width = fraction > 0 ? `max(4px, ${100 * fraction}%)` : "0";
  return html("div", "bar", filled);
}

// `linesAt` takes the pointer's offset in the element, and gives lines of text or nothing.
export function withTip(element, linesAt) {
  element.tipLinesAt = linesAt;
  return element;
}

let pointer = null;

export function refreshTip() {
  const tip = byId("tip");
  const under = pointer ? document.elementsFromPoint(pointer.x, pointer.y) : [];
  const element = under.find((candidate) => candidate.tipLinesAt);
  const box = element?.getBoundingClientRect();
  const lines = element?.tipLinesAt(pointer.x - box.left, pointer.y - box.top);
  tip.hidden = !lines;
  if (!lines) return;
  tip.textContent = lines.filter(Boolean).join("\n");
  tip.style.left = `${Math.min(pointer.x + 14, innerWidth - tip.offsetWidth - 20)}px`;
  tip.style.top = `${Math.max(4, pointer.y - tip.offsetHeight - 10)}px`;
}

function movePointer(position) {
  pointer = position;
  refreshTip();
}

document.addEventListener("pointermove", (event) => movePointer({ x: event.clientX, y: event.clientY }));
document.documentElement.addEventListener("pointerleave", () => movePointer(null));
