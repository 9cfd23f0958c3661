import { holdingErasuresUp } from "./alarms.js";
import { Refusal, call } from "./api.js";
import { byId, count, element, prose, table } from "./view.js";

/** Where each page after the first begins, up to the one shown. @type {number[]} */
export const pages = [];

const time = (/** @type {string} */ iso) => iso.replace("T", " ").slice(0, 19);

/** A refresh keeps an equal button, handler and all, so the key must tell one action from another.
 * @param {string} label @param {unknown} key @param {() => void} action */
function button(label, key, action) {
  const made = element("button", "", label);
  made.dataset.key = `${label} ${key}`;
  made.onclick = action;
  return made;
}

/** @param {any} request @param {boolean} repeat whether it asked for people whom other requests had erased */
function receiptButton(request, repeat) {
  const interim = request.state === "key-destroyed";
  return button(interim ? "Interim receipt" : "Receipt", `${request.first_position} ${repeat && request.ref}`, async () => {
    const token = sessionStorage.token;
    const own = (/** @type {any} */ receipt) => receipt.statement.purpose === request.purpose;
    const wanted = repeat ? { ref: request.ref, interim } : { after: request.first_position - 1, through: request.last_position, interim };
    const { text, signed } = await call("erasure/receipts", wanted).then(
      (issued) => ({ text: JSON.stringify(issued.receipts.find(own), null, 2), signed: true }),
      (error) => ({ text: error.message, signed: false }),
    );
    if (token !== sessionStorage.token) return;
    byId("receipt-text").textContent = text;
    /** @type {HTMLDialogElement} */ (document.getElementById("receipt")).showModal();
    const link = /** @type {HTMLAnchorElement} */ (document.getElementById("receipt-download"));
    URL.revokeObjectURL(link.href);
    link.hidden = !signed;
    link.href = URL.createObjectURL(new Blob([`${text}\n`], { type: "application/json" }));
    link.download = `receipt-${request.first_position}${repeat ? `-repeat-${request.accepted_at.replace(/\D/g, "")}` : ""}${interim ? "-interim" : ""}${request.kept ? "-in-part" : ""}.json`;
  });
}

export function forgetErasures() {
  pages.length = 0;
  const link = /** @type {HTMLAnchorElement} */ (document.getElementById("receipt-download"));
  URL.revokeObjectURL(link.href);
  byId("receipt-text").textContent = "";
  /** @type {HTMLDialogElement} */ (document.getElementById("receipt")).close();
}

/** @param {{purpose: string, until: string, basis?: string, ids?: string}} kept */
const keptLine = ({ purpose, until, basis, ids }) =>
  `Kept for ${purpose} until ${time(until)} UTC${ids ? ` in ${ids} streams` : ""}${basis ? `: ${basis}` : ""}.`;

/** @param {string | undefined} purpose @param {string} state */
const stateCell = (purpose, state) => element("td", `kind ${state === "erased" ? "good" : "warn"}`, purpose ? `${purpose} alone: ${state}` : state);

/** A request, with its own standing or that of one of its people.
 * @param {{request: any, waiting_for: string[], repeat?: boolean, standing?: {state: string, kept?: any[]}}} match */
function row({ request, waiting_for, repeat = false, standing = request }) {
  const reasons = [...(waiting_for.length > 0 && standing.state !== "accepted" ? holdingErasuresUp() : []), ...waiting_for];
  const others = request.kept && !standing.kept ? ["The receipt is in part, as values of others in this request are kept."] : [];
  return [
    request.ref ?? "-",
    count(request.people) + (repeat ? ", asked for before" : ""),
    time(request.accepted_at),
    stateCell(request.purpose, standing.state),
    request.state === "accepted" ? "" : receiptButton(request, repeat),
    element(
      "td",
      "",
      ...[...reasons, ...others].map((reason) => element("div", "", ...prose(reason))),
      ...(standing.kept ?? []).map((/** @type {any} */ kept) => element("div", "", keptLine(kept))),
    ),
  ];
}

/** @param {any} held */
function heldRow(held) {
  return [held.ref ?? "-", held.people ? count(held.people) : "-", "-", stateCell(held.purpose, "held"), "", `the release of legal hold ${held.holds.join(", ")}`];
}

/** On a phone a row is a card, in which each cell shows its own heading.
 * @param {string[]} headings @param {import("./view.js").Content[][]} rows */
function listing(headings, rows) {
  if (rows.length === 0) return [];
  const labelled = rows.map((cells) =>
    cells.map((content, i) => {
      const cell = content instanceof HTMLTableCellElement ? content : element("td", "", content);
      if (headings[i] && cell.textContent) cell.dataset.label = headings[i];
      return cell;
    }),
  );
  return [element("div", "scroll", ...table(headings, labelled, ""))];
}

const requests = (/** @type {import("./view.js").Content[][]} */ rows) => listing(["Reference", "People", "Accepted (UTC)", "State", "", "Waits for"], rows);

/** What is known of one person, and their own requests. @typedef {{note: string, matches: any[], held: any[]}} Own */

/** @type {Own} */
const NOBODY = { note: "", matches: [], held: [] };

/** @type {Record<string, string>} */
const STANDINGS = {
  accepted: "The erasure of the person with this id is accepted, and their key has yet to be destroyed.",
  "key-destroyed": "The key of the person with this id is destroyed, but plaintext may remain.",
  "erased-in-part": "The person with this id is erased in part.",
  erased: "The person with this id is erased.",
};

/** Takes the text for a person's id. It is never repeated on the page. @param {string} id @returns {Promise<Own>} */
async function person(id) {
  const shown = await call("erasure/show", { ids: [id] }).catch((error) =>
    error instanceof Refusal && error.status === 400 ? null : Promise.reject(error),
  );
  const found = shown?.people[0];
  /** @type {any[]} */
  const lives = found?.lives ?? (found ? [{ ...found, purpose_positions: [] }] : []);
  const own = await presentLife(id, shown, found, lives.at(-1));
  if (lives.length <= 1) return own;
  const earlier = await Promise.all(lives.slice(0, -1).toReversed().map(async (life) => rowsOf(life, await requestsOf(life.position, life.purpose_positions)).matches));
  const present = own === NOBODY ? "Nobody has asked to erase their present life." : `As for their present life: ${own.note}`;
  const kept = lives.slice(0, -1).flatMap((life, n) => (life.kept ?? []).map((/** @type {any} */ one) => `Of life ${n + 1}: ${keptLine(one)}`));
  const spelling = lives.at(-1).ids ? "Another spelling was readmitted, so this one is still erased in streams that match case." : "";
  const note = [`This person was erased and readmitted, and is in life ${lives.length}.`, present, ...kept, spelling].join(" ").trim();
  // A request that asks again, or for a purpose, may be about several lives.
  const all = [...own.matches, ...earlier.flat()];
  const same = (/** @type {any} */ a, /** @type {any} */ b) => a.repeat === b.repeat && sameRequest(a.request, b.request) && a.request.first_position === b.request.first_position;
  return { ...own, note, matches: all.filter((match, n) => all.findIndex((other) => same(match, other)) === n) };
}

/** The requests about a life that has been erased, with that life's own standing.
 * @param {any} life @param {{ofPerson: any, ofPurposes: any[], repeats: any[]}} requests */
function rowsOf(life, { ofPerson, ofPurposes, repeats }) {
  // A purpose counts as kept until it is erased, though its own request may have destroyed its key.
  const ending = ofPurposes.filter(({ request }) => life.kept?.some((/** @type {any} */ kept) => kept.purpose === request.purpose));
  const kept = life.kept?.filter((/** @type {any} */ one) => !ending.some(({ request }) => request.purpose === one.purpose));
  const standing = { state: life.state, kept };
  // A repeat waits for the plaintext of its own day.
  const again = repeats.map((one) => (one.request.purpose || !one.request.state.startsWith("erased") ? one : { ...one, standing }));
  return { kept, ending, matches: [...(ofPerson ? [{ ...ofPerson, standing }] : []), ...ofPurposes, ...again] };
}

/** @param {string} id @param {any} shown @param {any} found @param {any} life @returns {Promise<Own>} */
async function presentLife(id, shown, found, life) {
  if (found?.state === "none" && found.also_means) {
    const meant = await person(found.also_means.id);
    return { ...meant, note: `Nobody has asked to erase an id that is this very text, as typed, but it also names a number or an id without quotes. ${meant.note}` };
  }
  if (!found) return NOBODY;
  const alone = Object.entries(found.purposes ?? {}).map(([purpose, state]) => `${purpose} is ${state}`);
  const isHeld = found.held || found.state === "held";
  if (found.state === "none" && !isHeld && alone.length === 0) return NOBODY;
  const { refs, held } = isHeld ? await heldRequests(id, found.state === "held") : { refs: "", held: [] };
  const asked = await requestsOf(life.position, life.purpose_positions);
  const { ofPerson, ofPurposes, repeats } = asked;
  if (ofPerson) {
    const { kept, ending, matches } = rowsOf(life, asked);
    const hold = isHeld ? `What is kept stays, even past its date, until the release of a legal hold: ${refs}.` : "";
    if (life.state === "erased-in-part") matches[0].waiting_for = shown.waiting_for;
    const ended = ending.map(({ request }) => `Their ${request.purpose} is no longer kept: its erasure is ${request.state}.`);
    return { note: [STANDINGS[life.state], ...(kept ?? []).map(keptLine), ...ended, hold].join(" ").trim(), matches, held };
  }
  const toKeep = shown.kept_at_release ? ` It will then keep their ${shown.kept_at_release.join(", ")}.` : "";
  const note =
    found.state === "held"
      ? `The erasure of the person with this id is held, and waits for the release of a legal hold: ${refs}.${toKeep}`
      : alone.length > 0
        ? `Nobody has asked to erase the person with this id, but only some purposes: ${alone.join(", ")}.${isHeld ? ` Held by: ${refs}.` : ""}`
        : `The person with this id is under a legal hold, and nobody has asked to erase them. Held by: ${refs}.`;
  return { note, matches: [...ofPurposes, ...repeats].map((match) => ({ ...match, standing: { state: found.purposes?.[match.request.purpose] ?? match.request.state } })), held };
}

/** The request that has a position. One at which a keep ran out belongs to none. @param {number} position */
async function requestAt(position) {
  const [nearest] = (await call("erasure/search", { before: position + 1 })).erasures;
  return nearest?.request.last_position >= position ? nearest : undefined;
}

/** The requests that erased someone, or single purposes of theirs, and those that asked again.
 * @param {number} position @param {number[]} ofPurposes @returns {Promise<{ofPerson: any, ofPurposes: any[], repeats: any[]}>} */
async function requestsOf(position, ofPurposes) {
  const positions = [position, ...ofPurposes];
  const [again, ofPerson, ...others] = await Promise.all([call("erasure/search", { before: 1, repeating: positions }), ...positions.map(requestAt)]);
  return {
    ofPerson,
    ofPurposes: others.filter((match) => match?.request.purpose),
    repeats: again.repeats.map((/** @type {any} */ match) => ({ ...match, repeat: true })),
  };
}

/** @param {any} a @param {any} b */
const sameRequest = (a, b) => a.ref === b.ref && a.requested_by === b.requested_by && a.purpose === b.purpose;

/** Someone's holds, and their requests that wait. @param {string} id @param {boolean} asked whether anyone has asked to erase them */
async function heldRequests(id, asked) {
  const { refs, requests: waiting = [] } = await call("hold/show", { ids: [id] });
  /** @type {any[]} */
  const all = waiting.length > 0 ? (await call("erasure/search")).held : [];
  const own = all.filter((one) => waiting.some((/** @type {any} */ request) => sameRequest(one, request)));
  return { refs: refs.join(", "), held: (own.length === 0 && asked ? [{ ref: "unknown" }] : own).map((one) => ({ ...one, holds: refs })) };
}

/** The legal holds whose reference has that text. @param {string} text */
async function holds(text) {
  /** @type {any[]} */
  const all = await call("hold/list");
  const rows = all
    .filter((hold) => hold.ref.toLowerCase().includes(text.toLowerCase()))
    .map((hold) => [hold.ref, count(hold.people), count(hold.erasures_waiting), time(hold.since)]);
  return listing(["Legal hold", "People", "Erasures waiting", "Since (UTC)"], rows);
}

/** @param {() => void} redraw */
export async function erasures(redraw) {
  const text = byId("erasures-filter").value.trim();
  const searching = text !== "" && pages.length === 0;
  const [page, own, matters] = await Promise.all([
    call("erasure/search", { text, before: pages.at(-1) }),
    searching ? person(text) : NOBODY,
    searching ? holds(text) : [],
  ]).catch((error) => {
    if (/Group ledger/.test(error.message)) error.message = "The keepers don't answer. Erasures that were accepted will finish when they are back.";
    throw error;
  });
  const others = [
    ...page.held.filter((/** @type {any} */ held) => !own.held.some((one) => sameRequest(one, held))).map(heldRow),
    ...page.repeats.filter((/** @type {any} */ match) => !own.matches.some((one) => one.repeat && sameRequest(one.request, match.request))).map((/** @type {any} */ match) => row({ ...match, repeat: true })),
    ...page.erasures.filter((/** @type {any} */ match) => !own.matches.some((one) => !one.repeat && one.request.first_position === match.request.first_position)).map(row),
  ];
  const turn = (/** @type {() => unknown} */ change) => () => {
    change();
    redraw();
  };
  const paging = [
    pages.length > 0 ? button("Newer", pages.length, turn(() => pages.pop())) : "",
    page.next ? button("Older", page.next, turn(() => pages.at(-1) !== page.next && pages.push(page.next))) : "",
  ];
  const ifAnId = own.note ? ", and may be other people's." : searching ? ". If you meant a person's id, nobody has asked to erase it." : ".";
  const whenEmpty = page.next ? "No reference matches so far. Older requests remain to be searched." : text ? "No request has such a reference, or a person with this id." : "No erasures.";
  const aboutOthers = others.length === 0 ? (own.note ? "" : whenEmpty) : text && `These requests match only by their reference${ifAnId}`;
  return [
    element("p", "", own.note),
    ...requests([...own.matches.map(row), ...own.held.map(heldRow)]),
    element("p", others.length > 0 ? "" : "quiet", aboutOthers),
    ...requests(others),
    ...matters,
    element("p", "paging", ...paging),
  ];
}
