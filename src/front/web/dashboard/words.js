// Figures as people read them. Null is "unknown", never 0.

const orUnknown = (format) => (value) => (value == null ? "unknown" : format(value));
const short = (value) => String(Number(value.toFixed(value < 100 ? 1 : 0)));

function scaled(value, unit) {
  const prefixes = ["", "k", "M", "G", "T", "P", "E"];
  let step = 0;
  for (; value >= 999.5 && step + 1 < prefixes.length; step++) value /= 1000;
  return `${short(value)} ${prefixes[step]}${unit}`;
}

export const count = orUnknown((value) => Math.round(value).toLocaleString("en-US"));
export const counted = (value, one, many = `${one}s`) => `${count(value)} ${value === 1 ? one : many}`;
export const size = orUnknown((bytes) => scaled(bytes, "B"));
export const linkRate = orUnknown((bytes) => scaled(bytes * 8, "bit/s"));
export const clock = orUnknown((ms) => new Date(ms).toISOString().slice(11, 19));
export const exactClock = orUnknown((ms) => new Date(ms).toISOString().slice(11, 23));
export const day = orUnknown((ms) => new Date(ms).toISOString().slice(0, 10));

export const span = orUnknown((ms) => {
  const seconds = ms / 1000;
  if (seconds < 1) return `${Math.round(ms)} ms`;
  if (seconds < 120) return `${short(seconds)} s`;
  if (seconds < 2 * 3600) return `${Math.round(seconds / 60)} min`;
  if (seconds < 48 * 3600) return `${short(seconds / 3600)} h`;
  return `${Math.round(seconds / 86400)} days`;
});
