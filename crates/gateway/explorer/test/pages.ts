// Opens and reads the explorer's pages.

import assert from "node:assert/strict";
import type { TestContext } from "node:test";
import type { Devnet } from "@buttonwood/test-support/devnet";
import type { Browser, Locator, Page } from "playwright-core";

const TIMEOUT_MS = 120_000;

/** An opened page fails the test after a script error, a policy violation or a cross-origin request. */
export function createPageOpener(browser: Browser, devnet: Devnet) {
  return async (context: TestContext, fragment = "", width = 1280): Promise<Page> => {
    const page = await browser.newPage({ viewport: { width, height: 800 } });
    const errors: string[] = [];
    page.setDefaultTimeout(TIMEOUT_MS);
    page.on("pageerror", (error) => errors.push(error.message));
    page.on("console", (message) => {
      if (/Content.Security.Policy|Trusted/i.test(message.text())) errors.push(message.text());
    });
    page.on("request", (request) => {
      if (new URL(request.url()).origin !== devnet.urls[0]) errors.push(request.url());
    });
    context.after(async () => {
      await page.close();
      assert.deepEqual(errors, []);
    });
    await page.goto(devnet.explorerUrl + fragment);
    return page;
  };
}

export async function submitSearch(page: Page, query: string): Promise<void> {
  await page.getByRole("searchbox").fill(query);
  await page.keyboard.press("Enter");
}

export function findSection(page: Page, name: string): Locator {
  return page.getByRole("region", { name });
}

export function waitForText(scope: Page | Locator, text: string | RegExp): Promise<void> {
  return scope.getByText(text).first().waitFor();
}

export async function readColumn(section: Locator, columnNumber: number): Promise<string[]> {
  const cells = section.locator(`td:nth-child(${columnNumber})`);
  await cells.first().waitFor();
  return cells.allTextContents();
}
