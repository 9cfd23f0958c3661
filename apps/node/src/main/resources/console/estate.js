// Which streams still hold plaintext, when it will be gone, and what an erasure would wait for.

import { holdingErasuresUp } from "./alarms.js";
import { call } from "./api.js";
import { count, duration, element, prose, table } from "./view.js";

const size = (/** @type {number} */ bytes) => (bytes < 1e9 ? `${(bytes / 1e6).toFixed(1)} MB` : `${(bytes / 1e9).toFixed(1)} GB`);

/** @type {Record<string, string>} */
const STYLES = { blocked: "bad", paused: "warn" };

export async function estate() {
  const status = await call("migrate/estate");
  /** @type {any[]} */
  const streams = status.streams;
  const holding = (/** @type {string} */ contents) => streams.filter((s) => s.holds === contents);
  const others = ` Sealed: ${count(holding("sealed").length)}. With no personal data: ${count(holding("no-personal-data").length)}.`;
  const urgency = (/** @type {any} */ s) => (s.state === "blocked" ? 2 : Number(s.step !== "none"));
  const plaintext = holding("plaintext").sort((a, b) => urgency(b) - urgency(a));
  if (plaintext.length === 0) return [element("p", "", element("b", "", "No stream holds plaintext."), others)];

  const headline = plaintext.length === 1 ? "1 stream holds plaintext" : `${count(plaintext.length)} streams hold plaintext`;
  const amount = `${plaintext.some((s) => s.bytes === undefined) ? "at least " : ""}${size(status.plaintext_bytes)}`;
  const left = status.seconds_left === undefined ? "at a time that isn't known yet" : `in about ${duration(Math.max(1, status.seconds_left))}`;
  const outlook = [
    status.unscheduled < plaintext.length ? `The migrations under way end ${left}.` : "",
    status.unscheduled > 0 ? `In ${count(status.unscheduled)} it stays until an operator goes on. See \`shredlog migrate run --match\`.` : "",
  ];
  const rows = plaintext.map((s) => [
    s.stream,
    s.bytes === undefined ? "unknown" : size(s.bytes),
    s.events_left === undefined ? "unknown" : count(s.events_left),
    element("td", STYLES[s.state] ?? "", s.step === "none" ? "not begun" : `${s.step}: ${s.state}`, ...prose(s.state === "blocked" ? `. ${s.waiting_for[0]}` : "")),
  ]);
  return [
    element("p", "", element("b", "", `${headline}, ${amount}.`), others),
    element("p", "quiet", ...prose(outlook.join(" ").trim())),
    ...table(["Stream", "Size", "Events left, at most", "Migration"], rows, ""),
  ];
}

export async function obstacles() {
  /** @type {string[]} */
  const lines = [...holdingErasuresUp(), ...(await call("copy/obstacles")).waiting_for];
  return lines.length === 0 ? [element("p", "quiet", "No copy would hold it up.")] : lines.map((line) => element("p", "", ...prose(line)));
}
