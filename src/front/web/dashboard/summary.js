// The top of the page: is DR current, what would be lost, and what to do.

import { byId, html } from "./dom.js";
import { clock, count, counted, day, exactClock, size, span } from "./words.js";

export function showVerdict(tone, headline, detail) {
  const verdict = byId("verdict");
  verdict.className = `card ${tone}`;
  // Screen readers announce each change here, so the same words are not written again.
  [headline, detail].forEach((text, i) => {
    if (verdict.children[i].textContent !== text) verdict.children[i].textContent = text;
  });
  document.title = `${headline} · ${byId("cluster").textContent || "Harbor"}`;
}

function whyNotCurrent(lag) {
  const counts = { behind: lag.logs_behind, unknown: lag.logs_unknown, seeding: lag.logs_seeding };
  const found = Object.entries(counts).filter(([, logs]) => logs > 0);
  return found.map(([what, logs]) => `${counted(logs, "log")} ${what}`).join(", ");
}

function verdictOf(report) {
  const peers = Object.entries(report.peers);
  const logs = `all ${counted(report.logs.length, "log")}`;
  if (report.role === "deposed") return ["critical", "Deposed", "This cluster is no longer the primary."];
  if (report.source) {
    return report.current
      ? ["good", "DR is current", `Following ${report.source.name ?? "its source"} on ${logs}.`]
      : ["critical", "DR is not current", whyNotCurrent(report.source) ? `${whyNotCurrent(report.source)}.` : report.advice[0]?.problem];
  }
  if (peers.length === 0) return ["warning", "No DR copy", "This cluster has no peer."];
  if (report.current) {
    return ["good", "DR is current", `Shipping ${logs} to ${peers.map(([name]) => name).join(", ")}.`];
  }
  const late = peers.filter(([, peer]) => !peer.current);
  return ["critical", "DR is not current", late.map(([name, peer]) => `${name}: ${whyNotCurrent(peer)}.`).join(" ")];
}

function figure(label, value, detail, tone = "") {
  return html("div", `card figure ${tone}`, html("span", "", label), html("strong", "", value), html("span", "", detail));
}

function lagFigure(copy) {
  if (!copy) return figure("Worst lag", "no peer", "");
  const lag = copy.summary;
  const known = lag.worst_known_lag_ms === null ? "" : `${span(lag.worst_known_lag_ms)} on log ${lag.worst_log}`;
  const detail = lag.worst_lag_ms === null ? known && `at least ${known}` : `log ${lag.worst_log}`;
  return figure("Worst lag", span(lag.worst_lag_ms), detail, lag.current ? "" : "critical");
}

function lossFigure(report, copy) {
  if (!copy) return figure("Would lose now", "everything", "no other cluster has a copy", "critical");
  const through = report.complete_through_ms;
  if (copy.own) {
    const detail = through === null ? "not every log can say" : `UTC, on ${day(through)}`;
    const keys = copy.summary.holds_all_keys === false ? ", for certain prefixes only" : "";
    return figure("Complete through", exactClock(through), detail + keys);
  }
  const { entries_behind: entries, worst_lag_ms: lag } = copy.summary;
  if (copy.summary.holds_all_keys === false) {
    return figure("Would lose now", "some keys", "the peer holds only those with certain prefixes");
  }
  if (entries === null) return figure("Would lose now", "unknown", "not every log has a watermark");
  if (entries === 0) return figure("Would lose now", "nothing", "the peer holds every entry");
  return figure("Would lose now", counted(entries, "entry", "entries"), `from the last ${span(lag)}`);
}

function diskFigure({ storage, advice }) {
  const alarm = advice.find(({ topic }) => topic.startsWith("disk-"));
  if (alarm?.topic === "disk-full") return figure("First disk full in", "now", alarm.problem, "critical");
  if (storage.first_to_fill === null) {
    return figure("Disk free", size(storage.free_bytes), `${size(storage.disk_bytes)} used`);
  }
  const detail = `${storage.first_to_fill}; ${size(storage.disk_bytes)} used in all`;
  return figure("First disk full in", span(1000 * storage.seconds_until_full), detail, alarm?.severity);
}

function failoverFigure({ heir, failover: { mode, max_loss_ms: limit, ready, reason } }) {
  const label = mode === "report-only" ? "Failover (report only)" : "Failover";
  if (mode === "manual") return figure(label, "manual", `an operator must promote ${heir}`);
  if (ready === null) return figure(label, "unknown", "");
  if (!ready) return figure(label, "not ready", reason, "warning");
  return figure(label, "ready", `to ${heir}, losing at most ${span(limit)}`);
}

function adviceItem({ severity, problem, action }) {
  const words = action.split("`").map((part, i) => (i % 2 ? html("code", "", part) : part));
  return html("li", severity, html("span", "severity", severity), html("p", "", html("strong", "", problem), " ", ...words));
}

let shownAdvice = "";

export function showSummary(report, copy) {
  byId("cluster").textContent = report.cluster;
  const badges = [report.role, report.code.name, counted(report.nodes.length, "node")];
  byId("badges").replaceChildren(...badges.map((text) => html("span", "", text)));
  byId("updated").textContent = `${clock(report.time_ms)} UTC`;
  showVerdict(...verdictOf(report));

  const served = `${count(report.logs.filter((log) => log.open).length)} of ${counted(report.logs.length, "log")} served`;
  byId("figures").replaceChildren(
    lagFigure(copy),
    lossFigure(report, copy),
    figure("Entries a second", count(report.entries_per_second), served),
    diskFigure(report),
    ...(report.witness ? [failoverFigure(report.witness)] : []),
  );

  // Left alone while it is the same, so that a command can be selected and copied.
  const advice = JSON.stringify(report.advice);
  if (advice !== shownAdvice) byId("advice").replaceChildren(...report.advice.map(adviceItem));
  shownAdvice = advice;
}
