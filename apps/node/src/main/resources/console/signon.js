// Signing in through an identity provider: OAuth's code flow with PKCE, which gives an ID token.

import { call } from "./api.js";
import { byId, element } from "./view.js";

/** @typedef {{issuer: string, client_id: string, scopes: string[], token_url: string, authorization_url: string}} SignOn */

const here = location.origin + location.pathname;

const base64url = (/** @type {Uint8Array} */ bytes) => btoa(String.fromCharCode(...bytes)).replace(/\+/g, "-").replace(/\//g, "_").replace(/=/g, "");
const random = () => base64url(crypto.getRandomValues(new Uint8Array(32)));

/** @param {SignOn} provider */
async function leaveFor(provider) {
  const [state, verifier] = [random(), random()];
  sessionStorage.signingIn = JSON.stringify({ provider, state, verifier });
  const challenge = await crypto.subtle.digest("SHA-256", new TextEncoder().encode(verifier));
  const url = new URL(provider.authorization_url);
  Object.entries({
    response_type: "code",
    client_id: provider.client_id,
    redirect_uri: here,
    // A tab keeps no refresh token.
    scope: provider.scopes.filter((scope) => scope !== "offline_access").join(" "),
    state,
    code_challenge: base64url(new Uint8Array(challenge)),
    code_challenge_method: "S256",
  }).forEach(([name, value]) => url.searchParams.set(name, value));
  location.assign(url);
}

/** Shows a button for each of the cluster's providers. */
export async function offerProviders() {
  /** @type {SignOn[]} */
  const providers = await call("sign-on").catch(() => []);
  const buttons = providers
    .filter((provider) => provider.authorization_url)
    .map((provider) => Object.assign(element("button", "", `Sign in with ${new URL(provider.issuer).host}`), { type: "button", onclick: () => leaveFor(provider) }));
  byId("providers").replaceChildren(...buttons);
}

/** The token, if the browser has just come back from a provider. @returns {Promise<string | undefined>} */
export async function tokenOnReturn() {
  const answer = new URLSearchParams(location.search);
  if (!answer.has("state")) return undefined;
  const { provider, state, verifier } = JSON.parse(sessionStorage.signingIn ?? "{}");
  sessionStorage.removeItem("signingIn");
  history.replaceState(null, "", here);
  if (answer.get("state") !== state || (answer.has("iss") && answer.get("iss") !== provider.issuer)) {
    throw new Error("That sign-in did not start in this tab. Sign in again.");
  }
  const reply = answer.has("code") ? await redeem(provider, String(answer.get("code")), verifier) : Object.fromEntries(answer);
  if (!answer.has("code") || !reply.id_token) throw new Error(`${provider.issuer} gave no ID token: ${reply.error_description ?? reply.error ?? "its scopes need openid"}`);
  return reply.id_token;
}

/** @param {SignOn} provider @param {string} code @param {string} verifier */
async function redeem(provider, code, verifier) {
  const body = new URLSearchParams({ grant_type: "authorization_code", client_id: provider.client_id, redirect_uri: here, code, code_verifier: verifier });
  try {
    return await (await fetch(provider.token_url, { method: "POST", body })).json();
  } catch {
    throw new Error(`${provider.token_url} does not answer this page. It must allow requests from ${location.origin}.`);
  }
}
