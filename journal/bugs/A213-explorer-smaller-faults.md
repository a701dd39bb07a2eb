# A213: the explorer shows denials as outages, and hides parts of references

**Found by** a tester, a model, in a browser, without a script.

**Symptom.** A refused key, and a received payment's link, showed "Not live". References were cut off, and invisible characters unmarked. A manual transfer past its deadline "waited for a manual claim".

**Cause.** Live views had one kind of error. Wide tables pushed their last column out of view. The wait's text ignored the deadline.

**Fix.** A denial has its own error and text. Tables wrap to fit. Each invisible character shows its code. The deadline is compared with checkpoint time.

**Cost.** One more call for each update of a transfer whose deadline is ahead.

**Test.** `returns.test.ts`, `api-keys.test.ts`, and "a reference stays text on every page", in Chromium.
