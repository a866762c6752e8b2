import { drawHeatLegend, drawHeatMap, drawLagChart, drawLinkChart } from "./charts.js";
import { byId, refreshTip } from "./dom.js";
import { copiesOf, History } from "./history.js";
import { showLink, showLogs, showNodes, showRepair, showStripes } from "./panels.js";
import { showSummary, showVerdict } from "./summary.js";

const PERIOD_MS = 1000;
const PATIENCE_MS = 8000;

const histories = new Map();
let report = null;
let failure = null;

function record() {
  for (const copy of copiesOf(report)) {
    if (!histories.has(copy.key)) histories.set(copy.key, new History());
    histories.get(copy.key).add(report, copy);
  }
}

function chooseCopy() {
  const copies = copiesOf(report);
  const chooser = byId("copy");
  const chosen = copies.find((copy) => copy.key === chooser.value) ?? copies[0];
  if (String(copies.map((copy) => copy.key)) !== String([...chooser.options].map((option) => option.value))) {
    chooser.replaceChildren(...copies.map(({ key }) => new Option(key, key, false, key === chosen.key)));
  }
  chooser.hidden = copies.length < 2;
  byId("lag-title").textContent = copies.length === 1 ? `Lag ${chosen.key}` : "Lag";
  return chosen;
}

function showReport() {
  const copy = chooseCopy();
  const history = histories.get(copy?.key) ?? new History();
  showSummary(report, copy);
  showNodes(report);
  showStripes(report);
  showRepair(report);
  showLink(copy);
  drawLagChart(history);
  drawHeatMap(history, report.logs);
  drawLinkChart(history);
  showLogs(report, copy); // Last, since it fills the room that the others leave.
  refreshTip();
}

// An old report stays on the page, greyed, but never as the verdict.
function show() {
  if (report) showReport();
  if (failure) showVerdict("warning", "No report", `${failure} Any node of the cluster can show this page.`);
  document.body.classList.toggle("stale", failure !== null);
}

async function refresh() {
  try {
    // Without the name and password that the page's address may hold, which fetch refuses.
    const address = new URL("api/status", location.origin + location.pathname);
    const reply = await fetch(address, { signal: AbortSignal.timeout(PATIENCE_MS) });
    if (reply.ok) report = await reply.json();
    failure = reply.ok ? null : `This node says: ${(await reply.text()).trim()}.`;
  } catch {
    failure = "This node does not answer.";
  }
  if (!failure) record();
  show();
}

drawHeatLegend();
byId("copy").addEventListener("change", show);
addEventListener("resize", show);
while (true) {
  const period = new Promise((resolve) => setTimeout(resolve, PERIOD_MS));
  // Each report asks every node, so none is fetched for a page that nobody sees.
  if (document.hidden) {
    failure = "Paused while the page is hidden.";
    show();
  } else {
    await refresh();
  }
  await period;
}
