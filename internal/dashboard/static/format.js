const integerFormat = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const shortFormat = new Intl.NumberFormat("en", { maximumSignificantDigits: 3, notation: "compact" });
const lowRateFormat = new Intl.NumberFormat("en", { maximumSignificantDigits: 2 });
const timeFormat = new Intl.DateTimeFormat("en", { timeStyle: "medium", hourCycle: "h23" });
const dateTimeFormat = new Intl.DateTimeFormat("en", { dateStyle: "medium", timeStyle: "medium", hourCycle: "h23" });

export const formatInteger = (value) => integerFormat.format(value);
export const formatShort = (value) => shortFormat.format(value);
/** Keeps a rate below 10 distinct from zero. */
export const formatRate = (value) => (value < 10 ? lowRateFormat : integerFormat).format(value);
export const formatTime = (time) => timeFormat.format(time);
export const formatDateTime = (time) => dateTimeFormat.format(time);
export const formatCount = (count, noun) => `${formatInteger(count)} ${noun}${count === 1 ? "" : "s"}`;

/** Uses decimal units, as the command line does. */
export function formatBytes(byteCount) {
  const units = ["B", "kB", "MB", "GB", "TB", "PB", "EB"];
  let index = 0;
  for (; byteCount >= 999.5 && index < units.length - 1; index++) byteCount /= 1000;
  return `${formatShort(byteCount)} ${units[index]}`;
}

export function formatSeconds(seconds) {
  if (seconds < 0.9995) return `${formatShort(seconds * 1000)} ms`;
  if (seconds < 120) return `${formatShort(seconds)} s`;
  if (seconds < 7200) return `${formatInteger(seconds / 60)} min`;
  if (seconds < 172800) return `${formatInteger(seconds / 3600)} h`;
  return `${formatInteger(seconds / 86400)} days`;
}

/** Escapes control and bidirectional characters, which would hide or reorder the adjacent text. */
export function formatBoundary({ bucket_id: bucketID, bucket, key }) {
  if (bucketID === 0) return "(start)";
  return `${bucket || `#${bucketID}`}/${key}`.replace(/[\p{Cc}\p{Cf}]/gu, (character) => `\\u{${character.codePointAt(0).toString(16)}}`);
}
