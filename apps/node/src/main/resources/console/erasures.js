import { Refusal, call } from "./api.js";
import { byId, count, element, table } from "./view.js";

/** Where each page after the first begins, up to the one shown. @type {number[]} */
export const pages = [];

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
  const interim = request.state !== "erased";
  return button(interim ? "Interim receipt" : "Receipt", `${request.first_position} ${repeat && request.ref}`, async () => {
    const token = sessionStorage.token;
    const wanted = repeat ? { ref: request.ref, interim } : { after: request.first_position - 1, through: request.last_position, interim };
    const { text, signed } = await call("erasure/receipts", wanted).then(
      (issued) => ({ text: JSON.stringify(issued.receipts[0], null, 2), signed: true }),
      (error) => ({ text: error.message, signed: false }),
    );
    if (token !== sessionStorage.token) return;
    byId("receipt-text").textContent = text;
    /** @type {HTMLDialogElement} */ (document.getElementById("receipt")).showModal();
    const link = /** @type {HTMLAnchorElement} */ (document.getElementById("receipt-download"));
    URL.revokeObjectURL(link.href);
    link.hidden = !signed;
    link.href = URL.createObjectURL(new Blob([`${text}\n`], { type: "application/json" }));
    link.download = `receipt-${request.first_position}${repeat ? "-repeat" : ""}${interim ? "-interim" : ""}.json`;
  });
}

export function forgetErasures() {
  pages.length = 0;
  const link = /** @type {HTMLAnchorElement} */ (document.getElementById("receipt-download"));
  URL.revokeObjectURL(link.href);
  byId("receipt-text").textContent = "";
  /** @type {HTMLDialogElement} */ (document.getElementById("receipt")).close();
}

/** @param {{request: any, waiting_for: string[], repeat?: boolean}} match */
function row({ request, waiting_for, repeat = false }) {
  return [
    request.ref ?? "-",
    count(request.people) + (repeat ? ", asked for before" : ""),
    request.accepted_at.replace("T", " ").slice(0, 19),
    element("td", `kind ${request.state === "erased" ? "good" : "warn"}`, request.state),
    request.state === "accepted" ? "" : receiptButton(request, repeat),
    element("td", "", ...waiting_for.map((reason) => element("div", "", reason))),
  ];
}

/** @param {any} held */
function heldRow(held) {
  return [held.ref ?? "-", count(held.people), "-", element("td", "kind warn", "held"), "", `the release of legal hold ${held.holds.join(", ")}`];
}

/** Takes the text for a person's id. It is never repeated on the page. @param {string} id */
async function person(id) {
  const shown = await call("erasure/show", { ids: [id] }).catch((error) =>
    error instanceof Refusal && error.status === 400 ? null : Promise.reject(error),
  );
  const found = shown?.people[0];
  if (!found || (found.state === "none" && !found.held)) return { note: "", matches: [] };
  if (found.state === "none" || found.state === "held") {
    const holds = (await call("hold/show", { ids: [id] })).refs.join(", ");
    const note =
      found.state === "held"
        ? `The erasure of the person with this id is held, and waits for the release of a legal hold: ${holds}.`
        : `The person with this id is under a legal hold, and nobody has asked to erase them. Held by: ${holds}.`;
    return { note, matches: [] };
  }
  const { erasures } = await call("erasure/search", { before: found.position + 1 });
  return { note: `The erasure of the person with this id is at ${found.state}. Its request comes first.`, matches: erasures.slice(0, 1) };
}

/** @param {() => void} redraw */
export async function erasures(redraw) {
  const text = byId("erasures-filter").value.trim();
  const [page, own] = await Promise.all([
    call("erasure/search", { text, before: pages.at(-1) }),
    text && pages.length === 0 ? person(text) : { note: "", matches: [] },
  ]).catch((error) => {
    if (/Group ledger/.test(error.message)) error.message = "The keepers don't answer. Erasures that were accepted will finish when they are back.";
    throw error;
  });
  const others = page.erasures.filter((/** @type {any} */ match) => match.request.first_position !== own.matches[0]?.request.first_position);
  const repeats = page.repeats.map((/** @type {any} */ match) => row({ ...match, repeat: true }));
  const rows = [...own.matches.map(row), ...page.held.map(heldRow), ...repeats, ...others.map(row)];
  const turn = (/** @type {() => unknown} */ change) => () => {
    change();
    redraw();
  };
  const paging = [
    pages.length > 0 ? button("Newer", pages.length, turn(() => pages.pop())) : "",
    page.next ? button("Older", page.next, turn(() => pages.at(-1) !== page.next && pages.push(page.next))) : "",
  ];
  const whenEmpty = page.next ? "No reference matches so far. Older requests remain to be searched." : text ? "No request has such a reference, or a person with this id." : "No erasures.";
  const listed = own.note && rows.length === 0 ? [] : table(["Reference", "People", "Accepted (UTC)", "State", "", "Waits for"], rows, whenEmpty);
  const byReferenceOnly = text && !own.note && rows.length > 0 && pages.length === 0;
  const note = byReferenceOnly ? "Nobody has asked to erase a person with this id. These requests match only by their reference." : own.note;
  return [element("p", "", note), element("div", "scroll", ...listed), element("p", "paging", ...paging)];
}
