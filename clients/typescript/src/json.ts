// JSON that keeps every digit of a 64-bit integer, which Node.js 20 cannot do by itself.
import { randomUUID } from "node:crypto";

/** Starts the strings that stand for integers. It never leaves this module. */
const MARKER = randomUUID();
const MARKED_INTEGER = new RegExp(`"${MARKER}(-?\\d+)"`, "g");
const JSON_TYPE_TAG = /^\[object (Object|Array|String|Number|BigInt|Boolean|Null|Undefined)]$/;
const ESCAPE_QUOTE_OR_NUMBER = /\\.|"|-?\d[\d.eE+-]*/g;

export function parseJson(text: string): unknown {
  if (!/\d{16}/.test(text)) {
    return JSON.parse(text);
  }
  let isInString = false;
  const marked = text.replace(ESCAPE_QUOTE_OR_NUMBER, (token) => {
    isInString = isInString !== (token === '"');
    const isUnsafe = !isInString && /^-?\d+$/.test(token) && !Number.isSafeInteger(Number(token));
    return isUnsafe ? `"${MARKER}${token}"` : token;
  });
  return JSON.parse(marked, (_, value) =>
    typeof value === "string" && value.startsWith(MARKER)
      ? BigInt(value.slice(MARKER.length))
      : value,
  );
}

export function formatJson(body: object): string {
  return JSON.stringify(body, (key, value) => {
    if (typeof value === "number" && !Number.isFinite(value)) {
      throw new TypeError(`Field ${key}: expected a finite number, found ${value}`);
    }
    if (!JSON_TYPE_TAG.test(Object.prototype.toString.call(value))) {
      // JSON.stringify would drop the content of a Map or a Set.
      const found = value?.constructor?.name;
      throw new TypeError(`Field ${key}: expected a JSON value, such as an object, found ${found}`);
    }
    return typeof value === "bigint" ? `${MARKER}${value}` : value;
  }).replace(MARKED_INTEGER, "$1");
}
