// Writes to the page. Whatever came from a peer or a server is set as text, never as HTML.

export const element = (id) => document.getElementById(id);

const drawn = new Map();

// Redrawing the same rows would undo a selection that someone is about to copy, or lose a click.
export function hasChanged(id, content) {
  const before = drawn.get(id);
  return before !== drawn.set(id, JSON.stringify(content)).get(id);
}

export function show(id, text, tone) {
  element(id).textContent = text;
  ["good", "warn", "bad"].forEach((name) => element(id).classList.toggle(name, name === tone));
}

// A cell is a text, or has a `text` and perhaps a `tone` and a `link`.
export function fillTable(id, rows) {
  if (!hasChanged(id, rows)) return;
  element(id).replaceChildren();
  for (const cells of rows) {
    const row = element(id).insertRow();
    for (const { text, tone, link } of cells.map((it) => (typeof it === "string" ? { text: it } : it))) {
      const cell = row.insertCell();
      if (tone) cell.className = tone;
      cell.append(link ? Object.assign(document.createElement("a"), { href: link, textContent: text }) : text);
    }
  }
}
