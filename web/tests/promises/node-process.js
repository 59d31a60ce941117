import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { closeSync, openSync, readFileSync } from "node:fs";
import { readdir, readFile, readlink } from "node:fs/promises";

import { pollUntil, sendRequest } from "./http.js";

const LOG_TAIL_LINE_COUNT = 20;

/** One director or host of cluster.json. */
export class NodeProcess {
  #child;
  #exit;
  #isExitExpected = false;

  constructor(description) {
    Object.assign(this, description);
  }

  getOption(option) {
    return this.argv[this.argv.indexOf(option) + 1];
  }

  setOption(option, value) {
    this.argv = this.argv.with(this.argv.indexOf(option) + 1, value);
  }

  startProcess() {
    const log = openSync(this.log_file, "a");
    this.#child = spawn(this.argv[0], this.argv.slice(1), { stdio: ["ignore", log, log] });
    this.#exit = once(this.#child, "exit");
    this.#isExitExpected = false;
    closeSync(log);
  }

  /** Fails if the process has ended by itself, which the record would show only as freezes. */
  assertNoUnexpectedExit() {
    const status = this.#child?.exitCode ?? this.#child?.signalCode ?? null;
    if (status === null || this.#isExitExpected) return;
    const lines = readFileSync(this.log_file, "utf8").split("\n").slice(-LOG_TAIL_LINE_COUNT);
    assert.fail(`${this.name} exited unexpectedly: status=${status}\n${lines.join("\n")}`);
  }

  /** Returns the panic messages in the log. In the dev profile, a panic ends only its task. */
  async listPanics() {
    const log = await readFile(this.log_file, "utf8");
    return (log.match(/panicked at .*\n.*/g) ?? []).map((message) => `${this.name} ${message}`);
  }

  sendSignal(signal) {
    this.assertNoUnexpectedExit();
    if (this.#child) this.#child.kill(signal);
    else process.kill(this.pid, signal);
  }

  /** Returns the exit status, or `undefined` for a process that `trackmesh up` started. */
  async waitForExit() {
    this.#isExitExpected = true;
    await pollUntil(`${this.name} exits`, async () => {
      if (this.#child) return this.#child.exitCode !== null || this.#child.signalCode !== null;
      const status = await readFile(`/proc/${this.pid}/status`, "utf8").catch(() => "");
      return !status || /State:\tZ.*Threads:\t1\n/s.test(status);
    });
    return this.#child?.exitCode;
  }

  stopProcess(signal) {
    this.sendSignal(signal);
    return this.waitForExit();
  }

  waitUntilReady() {
    const isReady = async () => (await sendRequest(this, "/readyz")).status === 200;
    return pollUntil(`${this.name} is ready`, isReady);
  }

  /** Returns whether this process has a TCP connection to the port of `node`. No API reports that. */
  async hasConnection(node) {
    const directory = `/proc/${this.#child?.pid ?? this.pid}`;
    const readTarget = (descriptor) => readlink(`${directory}/fd/${descriptor}`).catch(() => "");
    const targets = await Promise.all((await readdir(`${directory}/fd`)).map(readTarget));
    const rows = (await readFile(`${directory}/net/tcp`, "utf8")).split("\n");
    return rows.some((row) => {
      const { 2: remoteAddress, 9: inode } = row.trim().split(/\s+/);
      return (
        targets.includes(`socket:[${inode}]`) &&
        parseInt(remoteAddress.split(":")[1], 16) === Number(new URL(node.api_url).port)
      );
    });
  }

  async killChild() {
    this.#child?.kill("SIGKILL");
    await this.#exit;
  }
}
