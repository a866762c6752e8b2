import { byId, html, svg, withTip } from "./dom.js";
import { clock, counted, linkRate, span } from "./words.js";

const LEFT = 64;
const TOP = 8;
const BOTTOM = 20;
// Upper ends of the heat map's colours. An idle standby is up to one heartbeat behind.
const HEAT_STEPS_MS = [50, 100, 250, 1500, 3000, 30_000, Infinity];
const LAG_TICKS_MS = [10, 100, 1000, 10_000, 120_000, 1_200_000, 10_800_000, 172_800_000];

// Runs of samples with no gap and no unknown value.
function runs(samples, field) {
  const found = [];
  let run = null;
  for (const sample of samples) {
    if (sample[field] === null || !sample.joined) run = null;
    if (sample[field] === null) continue;
    if (!run) found.push((run = []));
    run.push(sample);
  }
  return found;
}

function timeLabels(axis, width, y) {
  const fits = (step) => (axis.end - axis.start) / step <= width / 110;
  const step = [10, 15, 30, 60, 120].map((seconds) => seconds * 1000).find(fits) ?? 300_000;
  const labels = [];
  for (let time = Math.ceil(axis.start / step) * step; time <= axis.end; time += step) {
    const x = axis.x(time);
    if (x < width - 26) labels.push(svg("text", { x, y, "text-anchor": "middle" }, clock(time)));
  }
  return labels;
}

// `height` maps a value to 0 at the bottom and 1 at the top. The first of `fields` is the main one.
function drawChart(element, history, { fields, ticks, height, label, doubtful, tip }) {
  const box = element.getBoundingClientRect();
  const floor = box.height - BOTTOM;
  const axis = history.axis(LEFT, box.width - 1);
  const y = (value) => floor - height(value) * (floor - TOP);
  const parts = timeLabels(axis, box.width, box.height - 4);
  for (const tick of ticks) {
    const at = Math.round(y(tick)) + 0.5;
    parts.push(svg("line", { class: "grid", x1: LEFT, x2: box.width, y1: at, y2: at }));
    parts.push(svg("text", { x: LEFT - 8, y: at + 3.5, "text-anchor": "end" }, label(tick)));
  }
  const doubts = history.samples.filter(doubtful).map(
    ({ since, time }) => `M${axis.x(since)},${TOP}H${axis.x(time)}V${floor}H${axis.x(since)}Z`);
  parts.push(svg("path", { class: "doubt", d: doubts.join("") }));
  for (const field of fields.toReversed()) {
    const main = field === fields[0];
    for (const run of runs(history.samples, field)) {
      const line = `M${run.map((sample) => `${axis.x(sample.time)},${y(sample[field])}`).join("L")}`;
      if (main) parts.push(svg("path", { class: "area", d: `${line}V${floor}H${axis.x(run[0].time)}Z` }));
      parts.push(svg("path", { class: main ? "series" : "series second", d: `${line}h0` }));
    }
  }
  element.replaceChildren(...parts);
  withTip(element, (x) => {
    const sample = axis.sampleAt(x);
    return sample && [`${clock(sample.time)} UTC`, ...tip(sample)];
  });
}

const greatest = (history, field) => Math.max(0, ...history.samples.map((sample) => sample[field] ?? 0));

// The scale is logarithmic, so that an outage does not flatten the ordinary lag.
export function drawLagChart(history) {
  const most = Math.max(1000, greatest(history, "worst"));
  const top = LAG_TICKS_MS.find((tick) => tick >= most) ?? most;
  const least = LAG_TICKS_MS[0];
  drawChart(byId("lag-chart"), history, {
    fields: ["worst", "median"],
    ticks: LAG_TICKS_MS.filter((tick) => tick <= top),
    height: (ms) => Math.log(Math.max(ms, least) / least) / Math.log(top / least),
    label: span,
    doubtful: (sample) => sample.unknown > 0,
    tip: (sample) => [
      `worst ${span(sample.worst)}`,
      `median ${span(sample.median)}`,
      sample.unknown > 0 && `${counted(sample.unknown, "log")} unknown`,
    ],
  });
}

export function drawLinkChart(history) {
  const bits = Math.max(1000, 8 * greatest(history, "link"));
  const power = 10 ** Math.floor(Math.log10(bits));
  const top = [1, 2, 4, 6, 8, 10].map((factor) => factor * power).find((round) => round >= bits) / 8;
  drawChart(byId("link-chart"), history, {
    fields: ["link"],
    ticks: [0, top / 2, top],
    height: (bytes) => bytes / top,
    label: (bytes) => linkRate(bytes).replace("/s", ""),
    doubtful: (sample) => sample.link === null,
    tip: (sample) => [linkRate(sample.link)],
  });
}

const heatOf = (ms) => (ms === null ? "--unknown" : `--heat-${HEAT_STEPS_MS.findIndex((step) => ms <= step)}`);

export function drawHeatLegend() {
  const entries = [...HEAT_STEPS_MS, null].map((step) => {
    const swatch = html("i", "");
    swatch.style.background = `var(${heatOf(step)})`;
    return html("span", "", swatch, step === Infinity ? "more" : step ? `≤ ${span(step)}` : "unknown");
  });
  byId("heat-legend").replaceChildren(...entries);
}

// The worst of `count` logs from `first`. Unknown counts as the worst of all.
function worstLog(lags, first, count) {
  let worst = first;
  for (let log = first + 1; log < Math.min(first + count, lags.length); log++) {
    if ((lags[log] ?? Infinity) > (lags[worst] ?? Infinity)) worst = log;
  }
  return worst;
}

// Time runs to the right, as in the chart above. When logs share a row, it shows the worst.
export function drawHeatMap(history, logs) {
  const perRow = Math.ceil(logs.length / 100);
  const rows = Math.ceil(logs.length / perRow);
  const rowHeight = Math.min(24, Math.floor(200 / rows));
  const gap = rowHeight >= 8 ? 1 : 0;
  const canvas = byId("heat-map");
  canvas.style.height = `${rows * rowHeight}px`;
  const width = canvas.clientWidth;
  canvas.width = width * devicePixelRatio;
  canvas.height = rows * rowHeight * devicePixelRatio;

  const style = getComputedStyle(canvas);
  const colors = {};
  const color = (name) => (colors[name] ??= style.getPropertyValue(name));
  const axis = history.axis(LEFT, width);
  const pixel = (x) => Math.round(x * devicePixelRatio) / devicePixelRatio;
  const pen = canvas.getContext("2d");
  pen.scale(devicePixelRatio, devicePixelRatio);
  pen.font = `11px ${style.fontFamily}`;
  pen.textAlign = "right";
  pen.textBaseline = "top";
  const labelEvery = [1, 2, 5, 10, 25].find((step) => step * rowHeight >= 2 * step + 11) ?? 25;
  for (let row = 0; row < rows; row++) {
    const y = row * rowHeight;
    pen.fillStyle = color("--faint");
    if (row % labelEvery === 0 && y + 11 <= rows * rowHeight) {
      pen.fillText(`log ${row * perRow}`, LEFT - 8, y + Math.max(0, (rowHeight - 11) / 2));
    }
    pen.fillStyle = color("--well");
    pen.fillRect(LEFT, y, width - LEFT, rowHeight - gap);
    for (const { since, time, lags } of history.samples) {
      const x = pixel(axis.x(since));
      pen.fillStyle = color(heatOf(lags[worstLog(lags, row * perRow, perRow)] ?? null));
      pen.fillRect(x, y, pixel(axis.x(time)) - x, rowHeight - gap);
    }
  }
  withTip(canvas, (x, y) => {
    const sample = axis.sampleAt(x);
    const log = sample && worstLog(sample.lags, Math.floor(y / rowHeight) * perRow, perRow);
    return logs[log] && [
      `Log ${log}: ${span(sample.lags[log])}`,
      `${clock(sample.time)} UTC`,
      `now on ${logs[log].owner ?? "no node"}`,
    ];
  });
}
