// Checks a link's address and chain once, so that a wrong one is reported once and in plain words.

/** @import { Content } from "./dom.js" */
import { callApi } from "./api.js";
import { createAlert } from "./dom.js";
import { createLoadedView } from "./loading.js";

/** The constants of bech32m, from BIP-350. */
const ALPHABET = "qpzry9x8gf2tvdw0s3jn54khce6mua7l";
const GENERATORS = [0x3b6a57b2, 0x26508e6d, 0x1ea119fa, 0x3d4233dd, 0x2a1462b3];
const VALID_CHECKSUM = 0x2bc830a3;
/** The prefix `bw`, as the checksum covers it. */
const PREFIX_VALUES = [3, 3, 0, 2, 23];

/** A chain is never removed, so this is read again only for a chain beyond it. */
let knownChainCount = 0;

/** @param {string} address */
function isValidAddress(address) {
  const characters = /^bw1([02-9ac-hj-np-z]{38})$/.exec(address.trim().toLowerCase())?.[1];
  if (characters === undefined) return false;
  let checksum = 1;
  for (const value of [
    ...PREFIX_VALUES,
    ...Array.from(characters, (character) => ALPHABET.indexOf(character)),
  ]) {
    const terms = GENERATORS.filter((_, bit) => (checksum >> (25 + bit)) & 1);
    checksum = terms.reduce((sum, term) => sum ^ term, ((checksum & 0x1ffffff) << 5) ^ value);
  }
  return checksum === VALID_CHECKSUM;
}

/**
 * Shows the result of `render` if `address` is valid and `chain` exists.
 * @param {{ address?: string, chain?: number }} subject
 * @param {AbortSignal} signal
 * @param {() => Content[]} render
 */
export function createValidatedView({ address, chain }, signal, render) {
  return createLoadedView(signal, async () => {
    if (address !== undefined && !isValidAddress(address)) {
      return [createAlert(`“${address}” is not a valid address: a character is wrong or missing.`)];
    }
    if (chain === undefined || chain < knownChainCount) return render();
    knownChainCount = (await callApi("GetNetworkInfo", {}, signal)).chainCount;
    if (chain < knownChainCount) return render();
    return [createAlert(`There is no chain ${chain}. The chains are 0 to ${knownChainCount - 1}.`)];
  });
}
