// The console only reads. Names come from users, so they reach the page as text nodes, never as HTML.

const STEPS = ["readers", "writers", "backfill", "cutover", "retire"];
const MOST_ROWS = 400;
const RATE_WINDOW_MS = 15_000;

/** @typedef {Node | string} Content */
/** @typedef {{kind: string, message: string, stream?: string, entity_type?: string, consumer?: string}} Alarm */

/** @type {Alarm[]} */
let alarms = [];
/** @type {{at: number, verified: number}[]} */
let samples = [];

const byId = (/** @type {string} */ id) => /** @type {HTMLInputElement} */ (document.getElementById(id));
const count = (/** @type {number} */ n) => Math.round(n).toLocaleString("en");
const stream = () => byId("stream").value;

/** @param {string} tag @param {string} style @param {...Content} content */
function element(tag, style, ...content) {
  const made = document.createElement(tag);
  made.className = style;
  made.append(...content);
  return made;
}

/** @param {number} seconds */
function duration(seconds) {
  if (seconds < 90) return `${seconds.toFixed(seconds < 10 ? 1 : 0)} s`;
  return seconds < 5400 ? `${Math.round(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

/** @param {string[]} headings @param {Content[][]} rows @param {string} whenEmpty */
function table(headings, rows, whenEmpty) {
  if (rows.length === 0) return [element("p", "quiet", whenEmpty)];
  const cell = (/** @type {Content} */ c) => (c instanceof HTMLTableCellElement ? c : element("td", "", c));
  const shown = element(
    "table",
    "",
    element("tr", "", ...headings.map((heading) => element("th", "", heading))),
    ...rows.slice(0, MOST_ROWS).map((row) => element("tr", "", ...row.map(cell))),
  );
  const hidden = rows.length - MOST_ROWS;
  return hidden > 0 ? [shown, element("p", "quiet", `${count(hidden)} more are not shown.`)] : [shown];
}

/** @param {string} operation @param {object} request @returns {Promise<any>} */
async function call(operation, request = {}) {
  const response = await fetch(`v1/${operation}`, {
    method: "POST",
    headers: { Authorization: `Bearer ${sessionStorage.token}` },
    body: JSON.stringify(request),
  });
  const body = await response.json();
  if (response.status === 401) signOut(body.message);
  if (!response.ok) throw new Error(body.message);
  return body;
}

/** @param {any} status */
function pace(status) {
  const now = performance.now();
  samples = [...samples.filter((s) => now - s.at < RATE_WINDOW_MS), { at: now, verified: status.events_verified }];
  const rate = ((status.events_verified - samples[0].verified) * 1000) / (now - samples[0].at);
  return status.step === "backfill" && status.state === "running" && rate > 0
    ? { rate: count(rate), left: duration((status.events_total - status.events_verified) / rate) }
    : { rate: "-", left: "-" };
}

async function migration() {
  const status = await call("migrate/status", { stream: stream() });
  if (status.step === "none") return [element("p", "quiet", "No migration has begun.")];
  const current = STEPS.indexOf(status.step);
  const steps = STEPS.map((step, i) => {
    const state = i < current ? "done" : i === current ? status.state : "";
    const style = { done: "good", paused: "warn", blocked: "bad" }[/** @type {"done"} */ (state)] ?? "";
    const item = element("li", style, `${i + 1}. ${step}${state && `: ${state}`}`);
    if (i === current) item.ariaCurrent = "step";
    return item;
  });
  const bar = document.createElement("progress");
  bar.value = status.events_total > 0 ? status.events_verified / status.events_total : Number(current > 2);
  const { rate, left } = pace(status);
  const figures = Object.entries({
    "events in history": count(status.events_total),
    sealed: count(status.events_sealed),
    verified: count(status.events_verified),
    "events a second": rate,
    "time left": left,
    "consumers moved": `${status.consumers_moved} of ${status.consumers_total}`,
    findings: count(status.findings),
    mismatches: count(status.mismatches),
  }).map(([label, value]) => element("div", "", element("b", "", value), element("span", "quiet", label)));
  const waiting = status.waiting_for.slice(0, 3).join(" ");
  return [element("ol", "steps", ...steps), bar, element("div", "figures", ...figures), element("p", "quiet", waiting)];
}

async function alarmList() {
  alarms = await call("alarms");
  const rows = alarms.map((alarm) => [element("td", "bad", alarm.kind), alarm.message]);
  return table(["Kind", "Message"], rows, "No alarms.");
}

async function findings() {
  /** @type {any[]} */
  const groups = await call("findings/list", { stream: stream() }).catch((e) => (/migration/.test(e.message) ? [] : Promise.reject(e)));
  const rows = groups.map((g) => [g.entity_type, g.reason, g.path, count(g.events), `${g.partition}: ${g.first_offset}`]);
  return table(["Type", "Reason", "Path", "Events", "First at"], rows, "No findings.");
}

/** A consumer's own alarm, or one about the whole type, such as a difference between the streams.
 * @param {string} consumer @param {string} type */
const alarmAt = (consumer, type) =>
  alarms.find((a) => a.stream === stream() && a.entity_type === type && (a.consumer ?? consumer) === consumer);

/** @param {any} consumer @param {string} type @param {any} lag */
function lagCell(consumer, type, lag) {
  if (consumer.types.length > 0 && !consumer.types.includes(type)) return element("td", "", "");
  const alarm = alarmAt(consumer.name, type);
  const behind = lag?.waiting > 0 ? `${count(lag.waiting)} · ${duration(lag.lag_seconds)}` : lag ? "0" : "-";
  const style = alarm ? "bad" : !lag ? "quiet" : lag.waiting > 0 && lag.lag_seconds > 5 ? "warn" : "good";
  const cell = element("td", style, alarm ? `${alarm.kind}: ${behind}` : behind);
  cell.title = alarm?.message ?? `${count(lag?.delivered ?? 0)} delivered`;
  return cell;
}

async function consumers() {
  /** @type {[any[], {consumers: any[]}]} */
  const [known, lags] = await Promise.all([
    call("consumer/list", { stream: stream() }),
    call("consumer/lag", { stream: stream() }),
  ]);
  /** @type {Map<string, any[]>} */
  const lagsOf = new Map(lags.consumers.map((lag) => [lag.consumer, lag.types]));
  const seen = [...lagsOf.values()].flat().map((lag) => lag.entity_type);
  const types = [...new Set([...seen, ...known.flatMap((c) => c.types)])].sort();
  const trouble = (/** @type {any} */ c) =>
    (alarms.some((a) => a.stream === stream() && a.consumer === c.name) ? 2 : 0) +
    Number((lagsOf.get(c.name) ?? []).some((lag) => lag.waiting > 0 && lag.lag_seconds > 5));
  const rows = known
    .filter((c) => c.name.includes(byId("consumer-filter").value))
    .sort((a, b) => trouble(b) - trouble(a) || a.name.localeCompare(b.name, "en", { numeric: true }))
    .map((c) => [
      c.name,
      c.declared ? c.reads : element("td", "warn", "undeclared"),
      c.moved ? "new" : "old",
      ...types.map((type) => lagCell(c, type, lagsOf.get(c.name)?.find((lag) => lag.entity_type === type))),
    ]);
  const key = element("p", "quiet", "Events waiting · age of the oldest. Those in trouble come first.");
  return [key, ...table(["Consumer", "Reads", "Stream", ...types], rows, "No consumers.")];
}

/** @param {any} request */
function receiptButton(request) {
  const button = element("button", "", "Receipt");
  button.onclick = async () => {
    const range = { after: request.first_position - 1, through: request.last_position };
    byId("receipt-text").textContent = await call("erasure/receipts", range).then(
      (issued) => JSON.stringify(issued.receipts[0], null, 2),
      (error) => error.message,
    );
    /** @type {HTMLDialogElement} */ (document.getElementById("receipt")).showModal();
  };
  return button;
}

async function erasures() {
  const ref = byId("erasure-filter").value;
  const { tombstones } = await call("keeper/status");
  /** @type {{erasures: any[]}} */
  const listed = await call("erasure/list", ref ? { ref } : { after: Math.max(0, tombstones - 100) });
  const rows = listed.erasures.reverse().map((request) => [
    request.ref ?? "-",
    count(request.people),
    request.accepted_at.replace("T", " ").slice(0, 19),
    element("td", request.state === "erased" ? "good" : "warn", request.state),
    request.state === "erased" ? receiptButton(request) : "",
  ]);
  const unfinished = listed.erasures.find((request) => request.state !== "erased");
  const waiting = unfinished
    ? (await call("erasure/wait", { position: unfinished.last_position, until: "erased", wait_millis: 0 })).waiting_for
    : [];
  const note = element("p", "quiet", waiting.length > 0 ? `Waiting for: ${waiting.slice(0, 3).join("; ")}` : "");
  return [note, ...table(["Reference", "People", "Accepted (UTC)", "State", ""], rows, "No erasures.")];
}

async function nodes() {
  /** @type {{healthy: boolean, ready: boolean, nodes: any[]}} */
  const status = await call("cluster/status");
  const up = status.nodes.filter((node) => node.state === "up").length;
  byId("health").className = status.healthy ? "good" : status.ready ? "warn" : "bad";
  byId("health").textContent = `${up} of ${status.nodes.length} nodes up${status.ready ? "" : "; a group has no leader"}`;
  const rows = status.nodes
    .filter((node) => `${node.name} ${node.zone}`.includes(byId("node-filter").value))
    .sort((a, b) => Number(a.state === "up") - Number(b.state === "up"))
    .map((node) => [
      node.name,
      element("td", node.state === "up" ? "good" : "bad", node.draining ? `${node.state}, draining` : node.state),
      node.zone,
      node.roles.join(", "),
      `${node.leads} of ${node.replicas}`,
      `${(node.free_bytes / 1e9).toFixed(1)} GB`,
    ]);
  return table(["Node", "State", "Zone", "Roles", "Leads", "Free"], rows, "No nodes match.");
}

async function listStreams() {
  /** @type {any[]} */
  const streams = await call("stream/list");
  const select = /** @type {HTMLSelectElement} */ (document.getElementById("stream"));
  const names = streams.map((s) => s.name).sort((a, b) => Number(/^shredlog-/.test(a)) - Number(/^shredlog-/.test(b)));
  if (names.join() !== [...select.options].map((option) => option.value).join()) {
    const chosen = names.includes(stream()) ? stream() : (streams.find((s) => s.migrating)?.name ?? names[0]);
    select.replaceChildren(...names.map((name) => new Option(name, name, false, name === chosen)));
  }
}

const PANELS = { alarms: alarmList, migration, findings, consumers, erasures, nodes };
const ABOUT_A_STREAM = ["migration", "findings", "consumers"];
/** Panels whose last request is still open; a slow one is not asked again, and delays no other. */
const busy = new Set();

/** @param {string} name @param {() => Promise<Node[]>} build */
async function draw(name, build) {
  if (busy.has(name)) return;
  busy.add(name);
  const content =
    ABOUT_A_STREAM.includes(name) && !stream()
      ? [element("p", "quiet", "There are no streams.")]
      : await build().catch((error) => [element("p", "bad", error.message)]);
  byId(name).replaceChildren(...content);
  busy.delete(name);
}

function drawAll() {
  for (const [name, build] of Object.entries(PANELS)) draw(name, build);
}

async function refresh() {
  document.body.classList.toggle("in", Boolean(sessionStorage.token));
  if (!sessionStorage.token || document.hidden) return;
  // Each panel shows its own failure, so this one needs no message.
  const listed = listStreams().catch(() => {});
  if (!stream()) await listed;
  drawAll();
}

/** @param {string} why */
function signOut(why) {
  sessionStorage.removeItem("token");
  byId("sign-in-problem").textContent = why;
  document.body.classList.remove("in");
}

byId("sign-in").onsubmit = (event) => {
  event.preventDefault();
  sessionStorage.token = byId("token").value.trim();
  byId("token").value = "";
  refresh();
};
byId("sign-out").onclick = () => signOut("");
byId("stream").onchange = () => {
  samples = [];
  drawAll();
};
for (const filter of ["consumer-filter", "erasure-filter", "node-filter"]) byId(filter).oninput = drawAll;
setInterval(refresh, 2000);
refresh();
