import { call } from "./api.js";
import { count, element, matches, prose, table } from "./view.js";

const ALARMS_OF_A_KIND = 2;

/** @typedef {{kind: string, message: string, stream?: string, entity_type?: string, consumer?: string}} Alarm */

/** @type {Alarm[]} */
export let alarms = [];

export function forgetAlarms() {
  alarms = [];
}

/** What no list of copies shows that erasures wait for. */
export const holdingErasuresUp = () => [...new Set(alarms.filter((alarm) => /^erasure-held-by-(finding|mismatch)$/.test(alarm.kind)).map((alarm) => alarm.message))];

export async function alarmList() {
  alarms = await call("alarms");
  // A thousand alarms of one kind must not hide one of another, so the rarest kind comes first.
  const wanted = alarms.filter((alarm) => matches("alarms", `${alarm.kind} ${alarm.message}`));
  const kinds = [...new Set(wanted.map((alarm) => alarm.kind))].map((kind) => wanted.filter((alarm) => alarm.kind === kind));
  const rows = kinds
    .sort((a, b) => a.length - b.length)
    .flatMap((all) =>
      all
        .slice(0, kinds.length > 1 ? ALARMS_OF_A_KIND : undefined)
        .map((alarm, i) => [element("td", "bad kind", alarm.kind, all.length > 1 ? ` (${i + 1} of ${count(all.length)})` : ""), element("td", "", ...prose(alarm.message))]),
    );
  return table(["Kind", "Message"], rows, alarms.length > 0 ? "No alarms match." : "No alarms.");
}
