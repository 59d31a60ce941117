import assert from "node:assert/strict";
import { existsSync } from "node:fs";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import path from "node:path";

import { startProcess } from "./process.js";
import { waitUntil } from "./wait.js";

export const TRACKMESH_BINARY =
  process.env.TRACKMESH_BINARY ?? path.join(import.meta.dirname, "../../../target/debug/trackmesh");

/** A running `trackmesh up`, with the `session`, `token`, `directors` and `hosts` of cluster.json. */
export class Cluster {
  #directory;
  #process;

  static async start({ hostCount, directorCount = 1, extraArguments = [] }) {
    const cluster = new Cluster();
    cluster.#directory = await mkdtemp(path.join(tmpdir(), "trackmesh-web-"));
    const descriptionPath = path.join(cluster.#directory, "cluster.json");
    try {
      const child = await startProcess(TRACKMESH_BINARY, [
        "up",
        `--hosts=${hostCount}`,
        `--directors=${directorCount}`,
        `--directory=${cluster.#directory}`,
        ...extraArguments,
      ]);
      cluster.#process = child;
      await waitUntil(
        "cluster.json exists",
        () => existsSync(descriptionPath) || child.hasExited(),
      );
      assert(!child.hasExited(), `trackmesh up exited: ${child.getLog()}`);
      return Object.assign(cluster, JSON.parse(await readFile(descriptionPath, "utf8")));
    } catch (error) {
      await cluster.stop();
      throw error;
    }
  }

  async stop() {
    await this.#process?.stop();
    await rm(this.#directory, { recursive: true });
  }

  async printHostLogs() {
    for (const host of this.hosts) console.error(`${host.name}:\n${await readFile(host.log_file)}`);
  }

  getHost(name) {
    return this.hosts.find((host) => host.name === name);
  }

  /** Gets `/v1/sessions/{session}/{resource}`, or posts `body` to it. Fails unless it succeeds. */
  async callSessionApi(resource, body) {
    const url = `${this.directors[0].api_url}/v1/sessions/${this.session}/${resource}`;
    const response = await fetch(url, {
      method: body ? "POST" : "GET",
      // A synchronous tool can block this process until the replica has closed an idle connection.
      headers: { authorization: `Bearer ${this.token}`, connection: "close" },
      body: JSON.stringify(body),
    });
    const reply = await response.json();
    assert(response.ok, `${url}: status=${response.status} body=${JSON.stringify(reply)}`);
    return reply;
  }

  async revokeInvitation(hostName) {
    const url = `${this.directors[0].api_url}/v1/sessions/${this.session}/invitations/${hostName}`;
    const headers = { authorization: `Bearer ${this.token}` };
    const response = await fetch(url, { method: "DELETE", headers });
    assert(response.ok, `${url}: status=${response.status}`);
  }

  submitChange(operations) {
    return this.callSessionApi("changes", { operations, end_edits: true });
  }
}
