// The console only reads. This file signs in, refreshes the panels, and says when they are stale.

import { alarmList, forgetAlarms } from "./alarms.js";
import { Refusal, Silence, abandonCalls, call } from "./api.js";
import { consumers } from "./consumers.js";
import { erasures, forgetErasures, pages } from "./erasures.js";
import { estate, obstacles } from "./estate.js";
import { findings, migration } from "./migration.js";
import { forgetNodes, lastDown, nodes, showHealth } from "./nodes.js";
import { offerProviders, tokenOnReturn } from "./signon.js";
import { byId, clock, element, patch, prose, stream, streams } from "./view.js";

const REFRESH_MS = 2000;
const STALE_MS = 7000;
const TYPING_MS = 250;

/** @typedef {{user: string, grants: string[], node: string, others: {name: string, host: string, port: number}[]}} Identity */

/** All that belongs to one sign-in. An answer counts only while this is the one that asked. */
function newSession() {
  return {
    /** @type {Identity | undefined} */
    identity: undefined,
    heardAt: Date.now(),
    /** A hidden page asks nothing, so only the time since it was last shown counts as silence. */
    shownAt: Date.now(),
    greeting: false,
    listing: false,
    noStream: "Loading…",
    /** What each panel's open request is about. A slow one is not asked again, and delays no other. @type {Map<string, {about: string}>} */
    open: new Map(),
    /** @type {Map<string, number>} */
    drawnAt: new Map(),
  };
}

let session = newSession();

/** @param {() => Promise<Node[]>} build */
const ofStream = (build) => async () => (stream() ? build() : [element("p", "quiet", ...prose(session.noStream))]);

/** @type {Record<string, {grants: string[], build: () => Promise<Node[]>, about?: () => unknown}>} */
const PANELS = {
  alarms: { grants: ["admin", "erase"], build: alarmList },
  estate: { grants: ["admin"], build: estate },
  obstacles: { grants: ["admin"], build: obstacles },
  migration: { grants: ["admin"], build: ofStream(migration), about: stream },
  findings: { grants: ["admin"], build: ofStream(findings), about: stream },
  consumers: { grants: ["admin"], build: ofStream(consumers), about: stream },
  erasures: { grants: ["erase"], build: () => erasures(() => draw("erasures")), about: () => [byId("erasures-filter").value, pages] },
  nodes: { grants: ["admin"], build: () => nodes(session.identity?.node) },
};

const granted = (/** @type {string[]} */ ...grants) => grants.some((grant) => session.identity?.grants.includes(grant));
const section = (/** @type {string} */ name) => /** @type {HTMLElement} */ (byId(name).parentElement);

const unknown = (/** @type {Error} */ error) => element("p", "warn", ...prose(`Unknown. ${error.message}`));

async function listStreams() {
  const asking = session;
  if (asking.listing) return;
  asking.listing = true;
  try {
    /** @type {any[]} */
    const listed = await call("stream/list");
    streams.clear();
    listed.forEach((s) => streams.set(s.name, s));
    const select = /** @type {HTMLSelectElement} */ (document.getElementById("stream"));
    const names = listed.map((s) => s.name).sort((a, b) => Number(/^shredlog-/.test(a)) - Number(/^shredlog-/.test(b)));
    asking.noStream = "There are no streams.";
    if (names.join() !== [...select.options].map((option) => option.value).join()) {
      const chosen = [stream(), sessionStorage.stream, listed.find((s) => s.migrating)?.name, names[0]].find((name) => names.includes(name));
      select.replaceChildren(...names.map((name) => new Option(name, name, false, name === chosen)));
      drawAll();
    }
  } catch (error) {
    asking.noStream = `Unknown, as the streams can't be listed. ${/** @type {Error} */ (error).message}`;
  }
  asking.listing = false;
}

/** @param {string} name */
async function draw(name) {
  const asking = session;
  const panel = PANELS[name];
  const request = { about: JSON.stringify(panel.about?.() ?? null) };
  if (!granted(...panel.grants) || asking.open.get(name)?.about === request.about) return;
  asking.open.set(name, request);
  const content = await panel.build().catch((error) => {
    if (error instanceof Silence) return null;
    if (name === "nodes" && asking === session) showHealth("warn", "The cluster's state is unknown");
    return [unknown(error)];
  });
  if (asking !== session || asking.open.get(name) !== request) return;
  asking.open.delete(name);
  if (content) {
    patch(byId(name), element("div", "", ...content));
    asking.drawnAt.set(name, Date.now());
    showStaleness();
  }
}

function drawAll() {
  Object.keys(PANELS).forEach(draw);
}

/** @param {string[]} names */
function empty(...names) {
  for (const name of names) {
    byId(name).replaceChildren(element("p", "quiet", "Loading…"));
    session.drawnAt.delete(name);
  }
}

function showStaleness() {
  const { identity, heardAt, shownAt, drawnAt } = session;
  const old = (/** @type {number} */ at) => Date.now() - at > STALE_MS;
  const silent = identity !== undefined && !document.hidden && old(Math.max(heardAt, shownAt));
  const links = (identity?.others ?? []).filter(({ name }) => !lastDown.has(name)).flatMap(({ name, host, port }) => {
    const href = `${location.protocol}//${host.includes(":") ? `[${host}]` : host}:${port}/`;
    return [" ", Object.assign(element("a", "", name), { href })];
  });
  const banner = [
    `${identity?.node}, which serves this page, has not answered since ${clock(heardAt)}. Everything below is stale. Run `,
    element("code", "", "shredlog cluster status"),
    links.length > 0 ? ", or open the console on:" : ".",
    ...links,
  ];
  patch(byId("stale"), element("div", "", ...(silent ? banner : [])));
  for (const name of Object.keys(PANELS)) {
    const at = drawnAt.get(name);
    if (silent && at === undefined) patch(byId(name), element("div", "", unknown(new Silence())));
    const stale = at !== undefined && (silent || old(at));
    section(name).classList.toggle("stale", stale);
    section(name).dataset.since = stale ? clock(at) : "";
    if (stale && name === "nodes") showHealth("warn", `The cluster's state is unknown since ${clock(at)}`);
  }
}

/** Asks who the user is, which also shows that the node is alive. */
async function greet() {
  const asking = session;
  if (asking.greeting) return;
  asking.greeting = true;
  try {
    asking.identity = await call("session", {}, STALE_MS);
    asking.heardAt = Date.now();
  } catch (error) {
    const refused = error instanceof Refusal && error.status === 401;
    if (asking === session && refused) signOut(error.message);
    else if (asking === session && !asking.identity) byId("sign-in-problem").textContent = /** @type {Error} */ (error).message;
    return;
  } finally {
    asking.greeting = false;
  }
  document.body.classList.add("in");
  byId("user").textContent = asking.identity?.user ?? "";
  byId("sign-in-problem").textContent = "";
  byId("stream-choice").hidden = byId("health").hidden = byId("effects").hidden = !granted("admin");
  for (const [name, panel] of Object.entries(PANELS)) section(name).hidden = !granted(...panel.grants);
  byId("grants").textContent = !granted("admin", "erase")
    ? "This user has neither the admin nor the erase grant, so there is nothing to show."
    : !granted("admin")
      ? "The erase grant shows erasures, and only the alarms that concern them."
      : granted("erase")
        ? ""
        : "Erasures are not shown, as this user lacks the erase grant.";
  showStaleness();
  if (granted("admin")) listStreams();
  drawAll();
}

function refresh() {
  showStaleness();
  if (sessionStorage.token && !document.hidden) greet();
}

/** Leaves nothing of the last user's on the page. */
function forget() {
  abandonCalls();
  session = newSession();
  forgetAlarms();
  forgetNodes();
  streams.clear();
  forgetErasures();
  document.body.classList.remove("in");
  empty(...Object.keys(PANELS));
  showHealth("", "");
  for (const id of ["stream", "user", "grants", "stale"]) byId(id).replaceChildren();
  document.querySelectorAll("input").forEach((input) => (input.value = ""));
}

/** @param {string} why */
function signOut(why) {
  sessionStorage.clear();
  forget();
  byId("sign-in-problem").textContent = why;
  offerProviders();
}

byId("sign-in").onsubmit = (event) => {
  event.preventDefault();
  const token = byId("token").value.trim();
  signOut(token ? "" : "Enter your token. Spaces are no part of it.");
  sessionStorage.token = token;
  refresh();
};
byId("sign-out").onclick = () => signOut("");
byId("stream").onchange = () => {
  sessionStorage.stream = stream();
  empty("migration", "findings", "consumers");
  drawAll();
};
let typing = 0;
byId("erasures-filter").oninput = () => {
  pages.length = 0;
  session.open.delete("erasures");
  empty("erasures");
  clearTimeout(typing);
  typing = setTimeout(() => draw("erasures"), TYPING_MS);
};
for (const panel of ["alarms", "consumers", "nodes"]) {
  const filter = byId(`${panel}-filter`);
  filter.oninput = () => draw(panel);
  byId(panel).onclick = ({ target }) => {
    if (target instanceof HTMLElement && target.dataset.name) {
      filter.value = target.dataset.name;
      draw(panel);
    }
  };
}
document.onvisibilitychange = () => {
  session.shownAt = Date.now();
  refresh();
};
setInterval(refresh, REFRESH_MS);
empty(...Object.keys(PANELS));
try {
  sessionStorage.token = (await tokenOnReturn()) ?? sessionStorage.token ?? "";
} catch (error) {
  signOut(/** @type {Error} */ (error).message);
}
offerProviders();
refresh();
