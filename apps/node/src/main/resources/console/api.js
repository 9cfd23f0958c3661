const PATIENCE_MS = 30_000;

/** The node gave no answer at all. */
export class Silence extends Error {
  message = "The node that serves this page does not answer.";
}

/** The node answered, and said no. */
export class Refusal extends Error {
  /** @param {number} status @param {string} message */
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

let signedIn = new AbortController();

/** Ends every open request, so that no answer for one user reaches the next. */
export function abandonCalls() {
  signedIn.abort();
  signedIn = new AbortController();
}

/** What a user types goes in the body, never in the URL.
 * @param {string} operation @param {object} request @returns {Promise<any>} */
export async function call(operation, request = {}, patience = PATIENCE_MS) {
  let response, body;
  try {
    response = await fetch(`v1/${operation}`, {
      method: "POST",
      headers: { Authorization: `Bearer ${encodeURI(sessionStorage.token)}` },
      body: JSON.stringify(request),
      signal: AbortSignal.any([signedIn.signal, AbortSignal.timeout(patience)]),
    });
    body = await response.json();
  } catch {
    throw new Silence();
  }
  // The node that was tried last is one of several, and its number means nothing on this page.
  if (!response.ok) throw new Refusal(response.status, body.message.replace(/Node \d+ can't be reached\. /, "").replace(/(^|\. )Node \d+ /g, "$1A node "));
  return body;
}
