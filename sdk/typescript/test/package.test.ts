// Installs the `npm pack` archive in an empty project, and uses it from Node.js and Chromium.

import assert from "node:assert/strict";
import { appendFile, copyFile, mkdir, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { launchBrowser } from "@buttonwood/test-support/browser";
import { REPOSITORY_DIRECTORY, runProgram, startDevnet } from "@buttonwood/test-support/devnet";
import { build } from "esbuild";
import type * as Consumer from "./consumer.js";
import { readAliceSecretKey, startServer } from "./support.js";

const EXPECTED_RESULT = {
  balance: "125",
  depositAmounts: ["1.25"],
  errorCodes: ["VERIFICATION_FAILED", "WRONG_NETWORK", "UNKNOWN_CHAIN"],
  serviceName: "buttonwood.v1.Buttonwood",
};

const devnet = await startDevnet(2);
after(devnet.stop);
const projectDirectory = join(devnet.temporaryDirectory, "project");
const { networkId, urls } = devnet;
const options = { networkId, urls, secretKey: await readAliceSecretKey(devnet) };

function runInProject(program: string, ...args: string[]) {
  return runProgram(program, args, { cwd: projectDirectory });
}

before(async () => {
  await mkdir(projectDirectory);
  await writeFile(join(projectDirectory, "package.json"), '{ "type": "module" }');
  const packArguments = ["pack", "--silent", "--pack-destination", projectDirectory];
  const packed = await runProgram("npm", packArguments, { cwd: join(import.meta.dirname, "..") });
  await runInProject("npm", "install", "--prefer-offline", `./${packed.stdout.trim()}`);
  await copyFile(join(import.meta.dirname, "consumer.ts"), join(projectDirectory, "consumer.ts"));
  // This also checks the package's type declarations, in a project without Node.js types.
  const compiler = join(REPOSITORY_DIRECTORY, "node_modules/.bin/tsc");
  const compilerOptions = ["--strict", "--module", "nodenext", "--target", "es2023"];
  await runInProject(compiler, ...compilerOptions, "consumer.ts");
});

test("the installed package works in Node.js, and lets the process exit", async () => {
  const script = `
    import { runScenario } from "./consumer.js";
    console.log(JSON.stringify(await runScenario(JSON.parse(process.argv[1]))));`;
  const nodeArguments = ["--input-type=module", "--eval", script, JSON.stringify(options)];
  const { stdout, stderr } = await runInProject(process.execPath, ...nodeArguments);
  assert.deepEqual([JSON.parse(stdout), stderr], [EXPECTED_RESULT, ""]);
});

test("the installed package works in Chromium, from another origin", async (context) => {
  const { outputFiles } = await build({
    absWorkingDir: projectDirectory,
    entryPoints: ["consumer.js"],
    bundle: true,
    minify: true,
    globalName: "consumer",
    write: false,
  });
  const bundle = outputFiles[0]?.text ?? "";
  context.diagnostic(`the bundle has ${bundle.length} bytes`);
  const url = await startServer(context, (_, response) => {
    response.setHeader("content-type", "text/html").end("<!doctype html>");
  });
  const configFile = join(devnet.directory, "nodes/gateway-0/node.toml");
  await appendFile(configFile, `\n[gateway]\nallowed_origins = ["${url}"]\n`);
  await devnet.killNode("gateway-0");
  const browser = await launchBrowser();
  context.after(() => browser.close());
  const page = await browser.newPage();
  await page.goto(url);
  await page.addScriptTag({ content: bundle });
  const result = await page.evaluate(
    (options) => (window as unknown as { consumer: typeof Consumer }).consumer.runScenario(options),
    { ...options, urls: urls.slice(0, 1) },
  );
  assert.deepEqual(result, EXPECTED_RESULT);
});
