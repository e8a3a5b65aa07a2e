// The text forms of values.

export function formatNumber(value) {
  return value.toLocaleString("en-US", { maximumFractionDigits: 1 });
}

export function formatFraction(count, totalCount) {
  return `${formatNumber(count)} of ${formatNumber(totalCount)}`;
}

function formatWithUnit(value, sizesByUnit) {
  const units = Object.entries(sizesByUnit);
  const [unit, size] = units.findLast(([, size]) => value >= size) ?? units[0];
  return `${formatNumber(value / size)} ${unit}`;
}

export function formatBytes(byteCount) {
  return formatWithUnit(byteCount, {
    B: 1,
    KiB: 2 ** 10,
    MiB: 2 ** 20,
    GiB: 2 ** 30,
    TiB: 2 ** 40,
  });
}

export function formatDuration(durationMs) {
  return formatWithUnit(durationMs, { ms: 1, s: 1000, min: 60_000, h: 3_600_000, d: 86_400_000 });
}

/** Formats a time in UTC, or as its number if Date cannot represent it. */
export function formatTime(timeMs) {
  return (
    new Date(JSON.isRawJSON(timeMs) ? NaN : timeMs)
      .toJSON()
      ?.replace("T", " ")
      .replace(/\.\d+Z$/, "") ?? `${JSON.stringify(timeMs)} ms`
  );
}

/** With `prefix` "ROLLOUT_", turns "ROLLOUT_HANDING_OFF" into "Handing off". */
export function formatEnum(name, prefix = "") {
  const words = name.replace(prefix, "").replaceAll("_", " ");
  return words[0] + words.slice(1).toLowerCase();
}
