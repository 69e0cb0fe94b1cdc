// Runs the tests of every file in one process, which bounds how many browsers run at once.
// Usage: npm test -- [PATTERN], a regular expression for the names of the browser tests to run.

import { readdirSync } from "node:fs";
import { runBrowserTests } from "./support/fixture";

for (const name of readdirSync(new URL(".", import.meta.url)))
  if (name.endsWith(".test.ts")) await import(`./${name}`);
runBrowserTests(new RegExp(process.argv[2] ?? ""));
