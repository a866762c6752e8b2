import { bar, byId, html, withTip } from "./dom.js";
import { count, counted, linkRate, size, span } from "./words.js";

const LOG_ROW_HEIGHT = 26;
// With more domains than this, nodes are drawn as bare dots.
const MOST_DOMAIN_BOXES = 72;

function lookOf(node) {
  if (node.state !== "up") return node.state;
  if (node.duty === "draining") return "draining";
  return node.shunned ? "shunned" : "up";
}
const isAway = (node) => node.state !== "up" && node.state !== "evicted";

function nodeTip(node) {
  return [
    `${node.name}: ${lookOf(node)}${node.down_for_ms === null ? "" : ` for ${span(node.down_for_ms)}`}`,
    `domain ${node.domain}`,
    node.problem,
    node.logs !== null && `owns ${counted(node.logs, "log")}`,
    node.disk_bytes !== null && `${size(node.disk_bytes)} used, ${size(node.free_bytes)} free`,
    node.full && "its disk is full",
    node.shunned && `shunned: its ${node.shunned} is slow`,
    node.warming && "warming up",
    node.unwritable && "its disk fails to write",
  ];
}

const nodeDot = (node) => withTip(html("i", `dot ${lookOf(node)}`), () => nodeTip(node));

// A node that is a failure domain of its own.
function nodeTile(node) {
  const fault = node.unwritable ? "unwritable" : node.full && "full";
  const state = fault || lookOf(node);
  const away = node.down_for_ms === null ? "no answer" : `for ${span(node.down_for_ms)}`;
  const facts = node.logs === null ? [away] : [counted(node.logs, "log"), html("span", "", size(node.disk_bytes))];
  const tile = html("div", `domain tile ${fault ? "down" : state} ${state === "up" ? "" : "hurt"}`,
    html("p", "", html("b", "", node.name), html("span", "", state)),
    html("p", "", ...facts));
  return withTip(tile, () => nodeTip(node));
}

function domainBox([name, nodes]) {
  const away = nodes.filter(isAway).length;
  const members = nodes.filter((node) => node.state !== "evicted").length;
  return html("div", away > 0 ? "domain hurt down" : "domain",
    html("p", "", html("b", "", name), html("span", "", `${members - away}/${members}`)),
    html("div", "", ...nodes.map(nodeDot)));
}

export function showNodes({ nodes }) {
  const byName = new Intl.Collator("en", { numeric: true }).compare;
  const domains = [...Map.groupBy(nodes, (node) => node.domain)].sort(([a], [b]) => byName(a, b));
  const many = domains.length > MOST_DOMAIN_BOXES;
  let shown = domains.map(domainBox);
  if (domains.length === nodes.length) shown = nodes.map(nodeTile);
  if (many) shown = domains.flatMap(([, members]) => members.map(nodeDot));
  byId("nodes").className = many ? "many" : "";
  byId("nodes").replaceChildren(...shown);

  const looks = Map.groupBy(nodes, lookOf);
  const legend = ["up", "draining", "shunned", "suspect", "silent", "down", "evicted"].filter((look) => looks.has(look));
  byId("node-legend").replaceChildren(
    ...legend.map((look) => html("span", look, html("i", ""), `${count(looks.get(look).length)} ${look}`)));
}

export function showStripes({ stripes, code: { k, m } }) {
  const total = Object.values(stripes.by_blocks_remaining).reduce((sum, value) => sum + value, 0);
  const row = (label, value, tone) =>
    html("div", `row ${tone} ${value ? "" : "none"}`, html("span", "", label), bar(value / total), html("span", "", count(value)));
  const rows = [];
  for (let blocks = k + m; blocks >= k; blocks--) {
    const value = stripes.by_blocks_remaining[blocks] ?? (stripes.logs_unsurveyed > 0 ? null : 0);
    const tone = blocks === k + m ? "good" : blocks === k ? "critical" : "warning";
    rows.push(row(`${blocks} of ${k + m}`, value, tone));
  }
  rows.push(row("unreadable", stripes.unreadable, "critical"));
  if (stripes.logs_unsurveyed > 0) {
    rows.push(html("p", "", `${counted(stripes.logs_unsurveyed, "log")} not surveyed: these are lower bounds.`));
  }
  byId("stripes").replaceChildren(...rows);
}

function repairWords({ repair, stripes }) {
  if (repair.bytes_left === null) return ["unknown", "Not every log has been surveyed."];
  if (repair.bytes_left === 0 && stripes.degraded > 0) return ["not started", "A short outage starts no rebuild."];
  if (repair.bytes_left === 0) return ["nothing to do", `${size(repair.bytes_rebuilt)} rebuilt since the nodes started.`];
  const left = `${size(repair.bytes_left)} to rebuild`;
  if (repair.seconds_left === null) return ["waiting to start", `${left}. A short outage starts no rebuild.`];
  const more = repair.bytes_waiting ? ` ${size(repair.bytes_waiting)} of it waits for nodes that may return.` : "";
  return [
    `${span(1000 * repair.seconds_left)} left`,
    `${Math.floor(100 * repair.progress)}% done; ${left} at ${size(repair.bytes_per_second)}/s.${more}`,
  ];
}

export function showRepair(report) {
  const [state, detail] = repairWords(report);
  byId("repair-state").textContent = state;
  byId("repair").replaceChildren(bar(report.repair.progress), html("p", "", detail));
}

export function showLink(copy) {
  const { bytes_per_second: rate, limit_bytes_per_second: limit, paused } = copy?.summary ?? {};
  const direction = copy?.own ? "received" : "sent";
  const text = rate == null ? "unknown" : `${linkRate(rate)} ${direction}${limit ? `, limit ${linkRate(limit)}` : ""}`;
  byId("link-rate").textContent = !copy ? "no peer" : paused ? "paused" : text;
}

export function showLogs(report, copy) {
  const lagOf = copy?.lagOf ?? (() => null);
  const rank = (log) => lagOf(log) ?? Number.MAX_SAFE_INTEGER;
  const room = Math.floor(byId("log-room").clientHeight / LOG_ROW_HEIGHT) - 1;
  const rows = report.logs.toSorted((a, b) => rank(b) - rank(a)).slice(0, room).map((log) => {
    const cells = [String(log.id), log.owner ?? "none", count(log.last), span(lagOf(log))];
    const problem = log.stalled_ms ? `unable to commit for ${span(log.stalled_ms)}` : copy?.problemOf(log);
    const row = html("tr", problem ? "critical" : "", ...cells.map((text) => html("td", "", text)));
    return withTip(row, () => problem && [`Log ${log.id}`, problem]);
  });
  byId("logs").replaceChildren(...rows);
}
