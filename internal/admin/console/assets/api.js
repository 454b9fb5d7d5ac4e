// Requests to the node that served the page.

export async function fetchJSON(path, timeoutMilliseconds) {
  // fetch refuses a URL with credentials, which a relative one would inherit from the address bar.
  const url = new URL(`api/${path}`, location.origin + location.pathname);
  const response = await fetch(url, { signal: AbortSignal.timeout(timeoutMilliseconds) });
  if (!response.ok) throw new Error((await response.text()).trim());
  return response.json();
}
