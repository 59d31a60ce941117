import { execFile } from "node:child_process";
import { mkdir, mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import path from "node:path";
import { promisify } from "node:util";

import { startProcess } from "../support/process.js";

const runProgram = promisify(execFile);

const COMMAND_TIMEOUT_MS = 120_000;

const TARGET_DIRECTORY =
  process.env.CARGO_TARGET_DIR ?? path.join(import.meta.dirname, "../../../target");
/** `scripts/lint windows` builds the default. */
export const WINDOWS_BINARY =
  process.env.TRACKMESH_WINDOWS_BINARY ??
  path.resolve(TARGET_DIRECTORY, "lint/windows/x86_64-pc-windows-gnu/wine/trackmesh.exe");

/** Without Mono and Gecko, which Wine would download, and without menu entries for the user. */
const DLL_OVERRIDES = "mscoree,mshtml,winemenubuilder.exe=";

/** A new installation of Wine in a temporary directory, with its own server. */
export class WinePrefix {
  #directory;
  #environmentArguments;

  async start() {
    this.#directory = await mkdtemp(path.join(tmpdir(), "trackmesh-wine-"));
    this.driveDirectory = path.join(this.#directory, "prefix/drive_c");
    await mkdir(this.driveDirectory, { recursive: true });
    this.#environmentArguments = [
      `--chdir=${this.driveDirectory}`,
      ...["DISPLAY", "WAYLAND_DISPLAY"].map((name) => `--unset=${name}`),
      ...["HOME", "TMPDIR"].map((name) => `${name}=${this.#directory}`),
      `WINEPREFIX=${path.dirname(this.driveDirectory)}`,
      `WINEDLLOVERRIDES=${DLL_OVERRIDES}`,
      "WINEDEBUG=-all,err+module",
      "LC_ALL=C.UTF-8",
    ];
    // The server outlasts the gaps between programs, and ends by itself if this process is killed.
    await this.#runCommand("wineserver", "-p60");
    // The first program creates the prefix.
    await this.runProgram("cmd", "/c", "exit");
    const library = path.join(this.driveDirectory, "windows/system32/bcryptprimitives.dll");
    const source = path.join(import.meta.dirname, "process-prng.c");
    await runProgram("x86_64-w64-mingw32-gcc", ["-shared", "-o", library, source]);
  }

  /** Ends every process of this prefix. */
  async stop() {
    await this.#runCommand("wineserver", "--kill");
    await this.#runCommand("wineserver", "--wait");
    await rm(this.#directory, { recursive: true });
  }

  /** The output goes to a file, because Wine's background processes would keep a pipe open. */
  async #runCommand(...argv) {
    const script = '"$@" > "$HOME/log" 2>&1 < /dev/null || { cat "$HOME/log" >&2; exit 1; }';
    const options = { timeout: COMMAND_TIMEOUT_MS };
    await runProgram(
      "env",
      [...this.#environmentArguments, "sh", "-c", script, "sh", ...argv],
      options,
    );
  }

  /** Fails unless the program exits with status 0. */
  runProgram(...argv) {
    return this.#runCommand("wine", ...argv);
  }

  startProgram(...argv) {
    return startProcess("env", [...this.#environmentArguments, "wine", ...argv]);
  }
}
