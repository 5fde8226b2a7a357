// Sign-in, sign-out and authenticated requests. The tab keeps a session token, and never the secret key.

import { createElement, findElement } from "./dom.js";

const REQUEST_TIMEOUT_MS = 20_000;
const SIGN_OUT_TIMEOUT_MS = 2000;

/** "omit" keeps the browser from showing its own prompt after status 401. */
const sendRequest = (path, authorization, { timeoutMs = REQUEST_TIMEOUT_MS, ...options }) =>
  fetch(`${location.origin}/api/v1/${path}`, { ...options, credentials: "omit", headers: { authorization }, signal: AbortSignal.timeout(timeoutMs) });

export const isSignedIn = () => "token" in sessionStorage;

/** Discards the token, the history and the page's data. A reload keeps the old page for as long as the node does not answer. */
function discardSession() {
  sessionStorage.clear();
  document.title = "tristore";
  document.body.replaceChildren(createElement("p", "signed-out", "Signed out."));
}

function endSession(message) {
  if (!isSignedIn()) return;
  discardSession();
  sessionStorage.message = message;
  location.reload();
}

/** Returns the body of a successful response. options are those of fetch, and timeoutMs. */
export async function fetchText(path, options = {}) {
  const response = await sendRequest(path, `Bearer ${sessionStorage.token}`, options);
  const text = await response.text();
  if (response.ok) return text;
  if (response.status === 401) endSession("The session has ended. Sign in again.");
  const message = response.headers.get("Content-Type") === "application/json" ? JSON.parse(text).error : `status ${response.status}: ${text}`;
  throw Object.assign(new Error(message), { status: response.status });
}

async function signIn(event) {
  event.preventDefault();
  const credentials = new TextEncoder().encode(`${findElement("access-key").value.trim()}:${findElement("secret-key").value.trim()}`);
  try {
    const response = await sendRequest("session", `Basic ${btoa(String.fromCharCode(...credentials))}`, { method: "POST" });
    if (response.status === 401) throw new Error("the access key or the secret key is wrong, or the key is not an administrator's.");
    if (!response.ok) throw new Error(await response.text());
    sessionStorage.token = (await response.json()).token;
    location.reload();
  } catch (error) {
    findElement("sign-in-message").textContent = `Cannot sign in: ${error.message}`;
    findElement("secret-key").select();
  }
}

async function signOut() {
  const authorization = `Bearer ${sessionStorage.token}`;
  discardSession();
  try {
    await sendRequest("session", authorization, { method: "DELETE", timeoutMs: SIGN_OUT_TIMEOUT_MS });
  } catch {
    sessionStorage.message = "The node did not confirm the sign-out. This tab has discarded its session.";
  }
  location.reload();
}

/** Shows the sign-in form or the dashboard. */
export function initializeSession() {
  findElement("sign-in").hidden = isSignedIn();
  for (const element of document.querySelectorAll(".signed-in")) element.hidden = !isSignedIn();
  findElement("sign-in-message").textContent = sessionStorage.message ?? "";
  sessionStorage.removeItem("message");
  findElement("sign-in").addEventListener("submit", signIn);
  findElement("sign-out").addEventListener("click", signOut);
  findElement("access-key").focus();
}
