import { alarms } from "./alarms.js";
import { call } from "./api.js";
import { MOST_ROWS, count, duration, element, matches, stream, table, tile } from "./view.js";

/** How one consumer stands with one entity type, and any alarm about the two or about the whole type.
 * @param {any} consumer @param {string} type @param {any} lag @param {import("./alarms.js").Alarm | undefined} alarm
 * @param {boolean} partial whether some partitions gave no answer
 * @param {number} uncounted the consumer's offsets behind, if not all of those events have been counted by type */
function standing(consumer, type, lag, alarm, partial, uncounted) {
  if (consumer.types.length > 0 && !consumer.types.includes(type)) return { style: "", text: "", detail: "filtered out" };
  if (partial) return { style: alarm ? "bad" : "quiet", text: "unknown", detail: alarm?.message ?? "unknown" };
  if (uncounted > 0) {
    const least = lag?.waiting > 0 ? `at least ${count(lag.waiting)} · ${duration(lag.lag_seconds)}` : "unknown";
    const detail = alarm?.message ?? `${count(uncounted)} offsets behind, not all of them counted by type`;
    return { style: alarm ? "bad" : "warn", text: alarm ? `${alarm.kind}: ${least}` : least, detail };
  }
  const behind = lag?.waiting > 0 ? `${count(lag.waiting)} · ${duration(lag.lag_seconds)}` : lag ? "0" : "-";
  const style = alarm ? "bad" : !lag ? "quiet" : lag.waiting > 0 && lag.lag_seconds > 5 ? "warn" : "good";
  const detail = alarm?.message ?? `${count(lag?.waiting ?? 0)} waiting, ${count(lag?.delivered ?? 0)} delivered`;
  return { style, text: alarm ? `${alarm.kind}: ${behind}` : behind, detail };
}

export async function consumers() {
  /** @type {[any[], {consumers: any[], unreachable: number[], unseen: string[]}]} */
  const [known, lags] = await Promise.all([
    call("consumer/list", { stream: stream() }),
    call("consumer/lag", { stream: stream() }),
  ]);
  if (known.length === 0) return [element("p", "quiet", "No consumers.")];
  /** @type {Map<string, any[]>} */
  const lagsOf = new Map(lags.consumers.map((lag) => [lag.consumer, lag.types]));
  const uncountedOf = new Map(lags.consumers.map((lag) => [lag.consumer, lag.counted ? 0 : lag.offsets_behind]));
  const seen = [...lagsOf.values()].flat().map((lag) => lag.entity_type);
  const types = [...new Set([...seen, ...known.flatMap((c) => c.types)])].sort();
  const partial = lags.unreachable.length > 0;
  const place = (/** @type {unknown[]} */ ...names) => JSON.stringify(names);
  // A finding names a type too, but no consumer is the worse for it.
  const felt = alarms.filter((a) => a.stream === stream() && a.kind !== "finding");
  const alarmAt = new Map(felt.map((a) => [place(a.consumer, a.entity_type), a]));
  const all = known
    .map((consumer) => {
      const uncounted = uncountedOf.get(consumer.name) ?? 0;
      const cells = types.map((type) => {
        const lag = lagsOf.get(consumer.name)?.find((l) => l.entity_type === type);
        return standing(consumer, type, lag, alarmAt.get(place(consumer.name, type)) ?? alarmAt.get(place(null, type)), partial, uncounted);
      });
      const having = (/** @type {string} */ style) => cells.filter((cell) => cell.style === style).length;
      return { consumer, cells, uncounted, trouble: having("bad") * (types.length + 1) + Math.max(having("warn"), Math.sign(uncounted)) };
    })
    .sort((a, b) => b.trouble - a.trouble || a.consumer.name.localeCompare(b.consumer.name, "en", { numeric: true }));
  const map = types.flatMap((type, t) => {
    const tiles = all.slice(0, MOST_ROWS).map(({ consumer, cells }) => tile(cells[t].style, consumer.name, cells[t].detail));
    return [element("span", "quiet", type), element("div", "", ...tiles)];
  });
  const rows = all
    .filter(({ consumer }) => matches("consumers", consumer.name))
    .map(({ consumer, cells, uncounted }) => [
      uncounted > 0 ? element("td", "warn", `${consumer.name} (${count(uncounted)} offsets behind)`) : consumer.name,
      consumer.declared ? consumer.reads : element("td", "warn", "undeclared"),
      consumer.moved ? "yes" : "no",
      ...cells.map((cell) => Object.assign(element("td", cell.style, cell.text), { title: cell.detail })),
    ]);
  const troubled = all.filter((row) => row.trouble > 0).length;
  const unseen = lags.unseen.length > 0 ? ` No fetch is on record for ${count(lags.unseen.length)}.` : "";
  const key = partial
    ? `The lag is unknown: no leader answers for ${count(lags.unreachable.length)} of the stream's partitions.`
    : `${count(troubled)} of ${count(all.length)} are behind or have an alarm, and come first.${unseen} Below: events waiting · age of the oldest.`;
  const headings = ["Consumer", "Reads", "Moved", ...types];
  return [element("div", "map", ...map), element("p", partial ? "warn" : "quiet", key), element("div", "scroll", ...table(headings, rows, "No consumers match."))];
}
