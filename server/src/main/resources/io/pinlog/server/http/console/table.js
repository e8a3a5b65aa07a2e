// Tables. A column has a title, and optionally:
//   getValue(row)    the string or number by which rows are filtered and sorted
//   renderCell(row)  the cell's content, if that is not the value
//   className        "numeric" or "wrapping"

import {
  createButton,
  createCard,
  createElement,
  createHash,
  createPlaceholder,
  replaceContent,
} from "./dom.js";
import { formatFraction, formatNumber } from "./format.js";

export const PAGE_SIZE = 25;
const COLLATOR = new Intl.Collator("en", { numeric: true });

export function createNumberColumn(title, getValue, renderCell) {
  return { title, getValue, renderCell, className: "numeric" };
}

/** A column of numbers that identify something, and so have no digit grouping. */
export function createIdColumn(title, getValue) {
  return { title, getValue, renderCell: (row) => String(getValue(row)) };
}

export function createHashColumn(title, getValue) {
  return { title, getValue, renderCell: (row) => createHash(getValue(row)) };
}

function createCell(tag, column, content) {
  return createElement(tag, { className: column.className ?? "" }, content);
}

function createRows(columns, rows, emptyText) {
  if (rows.length === 0) {
    return createElement(
      "tr",
      {},
      createElement("td", { colSpan: columns.length }, createPlaceholder(emptyText)),
    );
  }
  return rows.map((row) =>
    createElement(
      "tr",
      {},
      columns.map((column) =>
        createCell("td", column, (column.renderCell ?? column.getValue)(row)),
      ),
    ),
  );
}

function assembleTable(headerCells, body) {
  const head = createElement("thead", {}, createElement("tr", {}, headerCells));
  return createElement("div", { className: "scrollable" }, createElement("table", {}, head, body));
}

/** Creates a table of one page that the server has selected. */
export function createTable(columns, rows, emptyText) {
  return assembleTable(
    columns.map((column) => createCell("th", column, column.title)),
    createElement("tbody", {}, createRows(columns, rows, emptyText)),
  );
}

/** A card that filters, sorts and pages its rows in the browser. Only one page is in the document. */
export class PagedTable {
  #columns;
  #emptyText;
  #headerCells;
  #rows = [];
  #pageIndex = 0;
  #sortColumn = null;
  #descending = false;
  #body = createElement("tbody", {});
  #range = createElement("span", {});
  #filter = createElement("input", {
    type: "search",
    placeholder: "Filter",
    oninput: () => this.#showPage(0),
  });
  #previousButton = createButton("Previous", () => this.#showPage(this.#pageIndex - 1));
  #nextButton = createButton("Next", () => this.#showPage(this.#pageIndex + 1));
  #footer = createElement("footer", {}, this.#range, this.#previousButton, this.#nextButton);

  constructor(title, columns, emptyText) {
    this.#columns = columns;
    this.#emptyText = emptyText;
    this.#filter.ariaLabel = `Filter ${title}`;
    this.#headerCells = columns.map((column) =>
      createCell(
        "th",
        column,
        createButton(column.title, () => this.#sortRows(column)),
      ),
    );
    this.element = createCard(
      title,
      this.#filter,
      assembleTable(this.#headerCells, this.#body),
      this.#footer,
    );
  }

  setRows(rows) {
    this.#rows = rows;
    this.#showPage(this.#pageIndex);
  }

  #sortRows(column) {
    this.#descending =
      column === this.#sortColumn ? !this.#descending : column.className === "numeric";
    this.#sortColumn = column;
    const direction = this.#descending ? "descending" : "ascending";
    this.#headerCells.forEach(
      (cell, index) => (cell.ariaSort = this.#columns[index] === column ? direction : null),
    );
    this.#showPage(0);
  }

  #selectRows() {
    const terms = this.#filter.value.toLowerCase().split(/\s+/);
    const rows = this.#rows.filter((row) => {
      const text = this.#columns
        .map((column) => column.getValue(row))
        .join(" ")
        .toLowerCase();
      return terms.every((term) => text.includes(term));
    });
    if (!this.#sortColumn) return rows;
    const getKey = (row) => this.#sortColumn.getValue(row) ?? "";
    return rows.sort(
      (left, right) => (this.#descending ? -1 : 1) * COLLATOR.compare(getKey(left), getKey(right)),
    );
  }

  #showPage(pageIndex) {
    const rows = this.#selectRows();
    const lastPageIndex = Math.max(0, Math.ceil(rows.length / PAGE_SIZE) - 1);
    this.#pageIndex = Math.min(pageIndex, lastPageIndex);
    const startIndex = this.#pageIndex * PAGE_SIZE;
    const page = rows.slice(startIndex, startIndex + PAGE_SIZE);
    const emptyText = this.#rows.length > 0 ? "No row matches the filter." : this.#emptyText;
    const body = createElement("tbody", {}, createRows(this.#columns, page, emptyText));
    // Replacing equal rows would clear the text selection.
    if (!body.isEqualNode(this.#body)) replaceContent(this.#body, [...body.children]);
    this.#range.textContent = `${formatNumber(startIndex + 1)}–${formatFraction(startIndex + page.length, rows.length)}`;
    this.#previousButton.disabled = this.#pageIndex === 0;
    this.#nextButton.disabled = this.#pageIndex === lastPageIndex;
    this.#footer.hidden = lastPageIndex === 0;
  }
}
