// A backfill's rate and time left. Its count grows a whole range at a time, which under a low limit is minutes apart.

import { count, duration } from "./view.js";

const RATE_WINDOW_S = 60;
const SETTLED_S = 10;
const LONGEST_STEP_S = 30;

/** When the backfill was first seen, and then each time that its count was seen to change.
 * @type {{at: number, verified: number}[]} */
let steps = [];
let watched = "";

/** How many events a backfill that keeps to its limit has sealed, with those of its unfinished ranges. */
let expected = { at: 0, events: 0 };

/** @param {any} status @param {boolean} gaps whether much of what is left may be gaps, which take no time
 * @returns {{rate: string, left: string, note?: string}} */
export function pace(status, gaps) {
  const running = status.step === "backfill" && status.state === "running" && !status.partitions_silent;
  const now = performance.now() / 1000;
  const verified = status.events_verified;
  const run = JSON.stringify([status.stream, status.generation, status.max_rate, running]);
  if (run !== watched || verified < steps[steps.length - 1].verified) {
    steps = [{ at: now, verified }];
    expected = { at: now, events: verified };
  }
  watched = run;
  if (!running) return { rate: "-", left: "-" };

  const limit = status.max_rate ?? 0;
  const atOnce = status.events_at_once ?? 0;
  const stepSeconds = limit && atOnce / limit;
  const window = RATE_WINDOW_S + 2 * stepSeconds;
  if (verified > steps[steps.length - 1].verified) steps.push({ at: now, verified });
  while (steps.length > 3 && now - steps[1].at > window) steps.shift();
  expected = { at: now, events: Math.max(verified, Math.min(expected.events + limit * (now - expected.at), verified + atOnce)) };

  const last = steps[steps.length - 1];
  const first = steps[steps.length > 2 ? 1 : 0];
  const [events, seconds] = [last.verified - first.verified, last.at - first.at];
  const slowerThanLimit = steps.length > 2 && seconds > SETTLED_S && events + atOnce < 0.8 * limit * seconds;
  const limited = limit > 0 && !slowerThanLimit;
  const rate = limited ? limit : events / seconds;
  const left = limited
    ? (status.events_total - expected.events) / rate
    : (status.events_total - verified) / rate - Math.min(now - last.at, Math.max(LONGEST_STEP_S, stepSeconds));
  if (!rate || now - last.at > window) return { rate: "unknown", left: "unknown" };
  const coarse = limited && stepSeconds > LONGEST_STEP_S;
  return {
    rate: limited ? `at most ${count(rate)}` : count(rate),
    left: left < (coarse ? 1 : -RATE_WINDOW_S) || (coarse && gaps) ? "unknown" : (gaps ? "at most " : "") + duration(Math.max(left, 1)),
    note: stepSeconds > LONGEST_STEP_S ? "The counts rise a whole range at a time, so at this limit they stand still for long." : "",
  };
}
