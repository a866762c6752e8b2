// Lag and link use since the page was opened. Nodes keep no history.

const SHORTEST_WINDOW_MS = 60_000;
const LONGEST_WINDOW_MS = 600_000;
// A longer wait between two reports is drawn as a gap.
const LONGEST_STEP_MS = 6000;

// The copies that a report speaks of: a standby's own, and each peer's.
export function copiesOf(report) {
  const copies = Object.entries(report.peers).map(([name, peer]) => ({
    key: `to ${name}`,
    summary: peer,
    lagOf: (log) => log.peers[name]?.lag_ms ?? null,
    problemOf: (log) => log.problem ?? log.peers[name]?.problem,
  }));
  if (report.source) {
    copies.unshift({
      key: "of this copy",
      own: true,
      summary: report.source,
      lagOf: (log) => log.staleness_ms,
      problemOf: (log) => log.problem,
    });
  }
  return copies;
}

export class History {
  samples = [];

  add(report, copy) {
    const lags = report.logs.map(copy.lagOf);
    const known = lags.filter((lag) => lag !== null).sort((a, b) => a - b);
    const time = report.time_ms;
    const previous = this.samples.at(-1);
    if (previous?.time === time) return;
    if (previous?.time > time) this.samples = [];
    const joined = previous?.time < time && time - previous.time <= LONGEST_STEP_MS;
    this.samples.push({
      time,
      since: joined ? previous.time : time - 1000,
      joined,
      lags,
      unknown: lags.length - known.length,
      worst: known.at(-1) ?? null,
      median: known[(known.length - 1) >> 1] ?? null,
      link: copy.summary.bytes_per_second,
    });
    this.samples = this.samples.filter((sample) => sample.time > time - LONGEST_WINDOW_MS);
  }

  // Maps times to the pixels from `left` to `right`, and pixels back to samples.
  axis(left, right) {
    const end = this.samples.at(-1)?.time ?? Date.now();
    const length = Math.max(SHORTEST_WINDOW_MS, end - (this.samples[0]?.time ?? end));
    const x = (time) => Math.max(left, right - ((end - time) / length) * (right - left));
    const sampleAt = (at) => this.samples.find(({ since, time }) => x(since) <= at && at <= x(time));
    return { start: end - length, end, x, sampleAt };
  }
}
