// Asks for an API key when the gateway needs one, and keeps it for this tab.

const STORAGE_KEY = "buttonwood-api-key";

const form = /** @type {HTMLFormElement} */ (document.getElementById("api-key-form"));
const input = /** @type {HTMLInputElement} */ (document.getElementById("api-key"));

/** @returns {Record<string, string>} */
export function getAuthorization() {
  const key = sessionStorage.getItem(STORAGE_KEY);
  return key === null ? {} : { authorization: `Bearer ${key}` };
}

export function showKeyForm() {
  form.hidden = false;
}

form.addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem(STORAGE_KEY, input.value.trim());
  // Nothing that another key has loaded stays on the page.
  location.reload();
});
