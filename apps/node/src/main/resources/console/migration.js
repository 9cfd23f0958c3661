import { call } from "./api.js";
import { count, duration, element, stream, table } from "./view.js";

const STEPS = ["readers", "writers", "backfill", "cutover", "retire"];
const RATE_WINDOW_S = 60;
const SETTLED_S = 10;
const LONGEST_STEP_S = 30;

/** When the backfill was first seen, and then each time that its count was seen to change.
 * @type {{at: number, verified: number}[]} */
let steps = [];
let watched = "";

/** The count grows a whole range at a time, so the rate is measured from one change to another. @param {any} status */
function pace(status) {
  const running = status.step === "backfill" && status.state === "running" && !status.partitions_silent;
  const now = performance.now() / 1000;
  const verified = status.events_verified;
  const run = JSON.stringify([status.stream, status.generation, status.max_rate, running]);
  if (run !== watched || verified < steps[steps.length - 1].verified) steps = [{ at: now, verified }];
  watched = run;
  if (!running) return { rate: "-", left: "-" };
  if (verified > steps[steps.length - 1].verified) steps.push({ at: now, verified });
  while (steps.length > 3 && now - steps[1].at > RATE_WINDOW_S) steps.shift();
  const last = steps[steps.length - 1];
  const first = steps[steps.length > 2 ? 1 : 0];
  const measured = (last.verified - first.verified) / (last.at - first.at);
  const slowerThanLimit = steps.length > 2 && last.at - first.at > SETTLED_S && measured < 0.8 * status.max_rate;
  const rate = status.max_rate && !slowerThanLimit ? status.max_rate : measured;
  const stalled = now - last.at > RATE_WINDOW_S;
  if (!rate || stalled) return { rate: "unknown", left: "unknown" };
  const left = (status.events_total - verified) / rate - Math.min(now - last.at, LONGEST_STEP_S);
  return { rate: rate === status.max_rate ? `at most ${count(rate)}` : count(rate), left: duration(Math.max(left, 1)) };
}

export async function migration() {
  const status = await call("migrate/status", { stream: stream() });
  if (status.step === "none") return [element("p", "quiet", "No migration has begun.")];
  const current = STEPS.indexOf(status.step);
  const stages = STEPS.map((step, i) => {
    const state = i < current ? "done" : i === current ? status.state : "";
    const style = { done: "good", paused: "warn", blocked: "bad" }[/** @type {"done"} */ (state)] ?? "";
    const item = element("li", style, `${i + 1}. ${step}${state && `: ${state}`}`);
    if (i === current) item.ariaCurrent = "step";
    return item;
  });
  const bar = document.createElement("progress");
  const known = (/** @type {number} */ n) => (status.partitions_silent ? "unknown" : count(n));
  if (!status.partitions_silent) bar.value = status.events_total > 0 ? status.events_verified / status.events_total : Number(current > 2);
  const { rate, left } = pace(status);
  const figures = Object.entries({
    "events in history": known(status.events_total),
    sealed: known(status.events_sealed),
    verified: known(status.events_verified),
    "events a second": rate,
    "time left": left,
    "consumers moved": `${status.consumers_moved} of ${status.consumers_total}`,
    findings: known(status.findings),
    mismatches: known(status.mismatches),
  }).map(([label, value]) => element("div", "", element("b", "", value), element("span", "quiet", label)));
  const waiting = status.waiting_for.slice(0, 3).join(" ");
  return [element("ol", "steps", ...stages), bar, element("div", "figures", ...figures), element("p", "quiet", waiting)];
}

export async function findings() {
  /** @type {any[]} */
  const groups = await call("findings/list", { stream: stream() });
  const rows = groups.map((g) => [g.entity_type, g.reason, g.path, count(g.events), `${g.partition}: ${g.first_offset}`]);
  return table(["Type", "Reason", "Path", "Events", "First at"], rows, "No findings.");
}
