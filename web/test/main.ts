// Runs the unit tests in this process, and each browser test in a child process of this program.
// Usage: npm test -- [PATTERN], a regular expression for the names of the browser tests to run.
// A child's arguments are the exact name of its test, and the file that defines it.

import { readdirSync } from "node:fs";
import { listBrowserTests, runBrowserTest, spawnBrowserTests } from "./support/fixture";

const [pattern = "", testFile] = process.argv.slice(2);
if (testFile) {
  await import(`./${testFile}`);
  runBrowserTest(pattern);
} else {
  const fileByTest: [string, string][] = [];
  for (const file of readdirSync(new URL(".", import.meta.url))) {
    if (!file.endsWith(".test.ts")) continue;
    await import(`./${file}`);
    for (const name of listBrowserTests().slice(fileByTest.length)) fileByTest.push([name, file]);
  }
  spawnBrowserTests(fileByTest.filter(([name]) => new RegExp(pattern).test(name)));
}
